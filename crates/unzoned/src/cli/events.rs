//! `events`: prints a topic's events from a reader's cursor on, and moves the cursor past what it has printed.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::try_join_all;
use serde_json::value::RawValue;
use unzoned_api::events::{Batch, Event, PARTS, READ, Read};
use unzoned_client::{Client, Error};

use super::login::Login;

/// After a part had nothing new.
const PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub(super) struct Events {
    #[command(flatten)]
    login: Login,
    /// One of the readers that the game declares for the topic
    #[arg(long)]
    reader: String,
    /// Stop when there are no more, and do not wait for new ones
    #[arg(long)]
    once: bool,
    /// As the game declares it
    topic: String,
}

impl Events {
    pub fn run(self) -> anyhow::Result<()> {
        let Events { login, reader, once, topic } = self;
        let login = login.of_operator();
        let follow_all = async |client: &Client| {
            let reads =
                (0..PARTS).map(|part| Read { topic: topic.clone(), reader: reader.clone(), part, done: 0 });
            tokio::select! {
                ended = try_join_all(reads.map(|read| follow(client, read, once))) => ended.map(drop),
                _ = tokio::signal::ctrl_c() => Ok(()),
            }
        };
        // A read that is sent again is refused if an erasure has withdrawn its batch.
        let in_one_session = async |client: &Client| match follow_all(client).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => Ok(false),
            ended => ended.map(|()| true),
        };
        while !login.play(in_one_session)? {}
        Ok(())
    }
}

async fn follow(client: &Client, mut read: Read, once: bool) -> anyhow::Result<()> {
    loop {
        let events = match client.call::<Batch<rmpv::Value>, _>(READ, &read).await {
            Ok(batch) if batch.events.is_empty() && once => return Ok(()),
            Err(Error::Rejected(why)) if why.code == "unavailable" && !once => Vec::new(),
            batch => batch?.events,
        };
        let mut lines = Vec::new();
        events.iter().try_for_each(|event| write_line(event, &mut lines))?;
        print(&lines).context("cannot print events, so they stay unread")?;
        match events.last() {
            Some(last) => read.done = last.number,
            None => tokio::time::sleep(PAUSE).await,
        }
    }
}

/// Only the body is sent as bytes, if JSON cannot say it.
fn write_line(event: &Event<rmpv::Value>, lines: &mut Vec<u8>) -> anyhow::Result<()> {
    let (&Event { part, number, at_ms, .. }, mut body) = (event, Vec::new());
    unzoned_protocol::write_json(&rmp_serde::to_vec_named(&event.body)?, &mut body);
    let body = RawValue::from_string(String::from_utf8(body)?)?;
    serde_json::to_writer(&mut *lines, &Event { part, number, key: event.key.clone(), at_ms, body })?;
    lines.push(b'\n');
    Ok(())
}

/// The cursor moves next, and then a file has the only copy. So that must survive a power cut.
fn print(lines: &[u8]) -> io::Result<()> {
    let mut out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    out.write_all(lines)?;
    if !lines.is_empty() && out.metadata()?.is_file() { out.sync_data() } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use rmpv::Value;

    use super::*;

    #[test]
    fn a_body_that_json_cannot_say_leaves_the_rest_of_its_line_readable() {
        let mut lines = Vec::new();
        for key in [Value::from("a"), Value::Nil] {
            let body = Value::Map(vec![(key, 7.into())]);
            write_line(&Event { part: 1, number: 2, key: "k".into(), at_ms: 3, body }, &mut lines).unwrap();
        }
        let line = |body| format!("{{\"part\":1,\"number\":2,\"key\":\"k\",\"at_ms\":3,\"body\":{body}}}\n");
        assert_eq!(
            String::from_utf8(lines).unwrap(),
            line(r#"{"a":7}"#) + &line(r#"{"$msgpack":[129,192,7]}"#)
        );
    }
}
