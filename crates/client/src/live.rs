//! Watching a live query. It is a watch like any other, whose key spells out the query's name and arguments.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::watch::{Handle, Subscription};
use crate::{Call, Client, Error, Reply};

/// What a query replies, as an `R`, watched until this is dropped. It carries on at whatever node the session moves to.
///
/// ```no_run
/// # async fn example(client: unzoned_client::Client) -> Result<(), unzoned_client::Error> {
/// let mut prices = client.live::<Vec<u64>, _>("cheapest", &serde_json::json!({"kind": 7}))?;
/// loop {
///     println!("{:?}", prices.changed().await?);
/// }
/// # }
/// ```
#[derive(Debug)]
pub struct Live<R>(Subscription<Option<Reply>>, PhantomData<fn() -> R>);

/// The key of a live query with these arguments, for [`Client::follow`] and [`Group`](crate::Group).
pub fn live_key(name: &str, args: &(impl Serialize + ?Sized)) -> Result<String, Error> {
    unzoned_protocol::live::key(name, &Call::new(name, args)?.args).map_err(|why| Error::BadCall(why.message))
}

impl<R: DeserializeOwned + Serialize> Live<R> {
    pub(crate) fn start(client: &Client, key: &str) -> Result<Live<R>, Error> {
        Ok(Live(Subscription::start(client, key, Handle::Object)?, PhantomData))
    }

    /// Waits for a reply that this has not returned yet. It is the latest: any that came meanwhile are skipped.
    pub async fn changed(&mut self) -> Result<R, Error> {
        const NIL: Reply = Reply(bytes::Bytes::from_static(&[0xc0]));
        self.0.changed(|reply| reply.clone().unwrap_or(NIL).decode()).await
    }
}
