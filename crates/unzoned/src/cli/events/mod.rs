//! `events`: gives a topic's events to a file or a program, and moves a reader's cursors past what that has taken.

mod sink;

use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::try_join_all;
use serde_json::value::RawValue;
use unzoned_api::events::{Batch, Event, PARTS, READ, Read};
use unzoned_client::{Client, Error};

use self::sink::Sink;
use super::login::Login;

/// After a round that has left no events waiting.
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
    /// A program to run for each batch, with the lines as its input. By exiting with 0 it says that it has stored them.
    /// Without one, the output must be a file
    #[arg(last = true, value_name = "CONSUMER")]
    consumer: Vec<OsString>,
}

impl Events {
    pub fn run(self) -> anyhow::Result<()> {
        let Events { login, reader, once, topic, consumer } = self;
        let (login, sink) = (login.of_operator(), Arc::new(Sink::new(consumer)?));
        let follow_all = async |client: &Client| {
            let reads =
                (0..PARTS).map(|part| Read { topic: topic.clone(), reader: reader.clone(), part, done: 0 });
            tokio::select! {
                ended = follow(client, reads.collect(), &sink, once) => ended,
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

/// In rounds. Each reads all parts, which also moves their cursors past what the sink has taken of the round before.
async fn follow(client: &Client, mut reads: Vec<Read>, sink: &Arc<Sink>, once: bool) -> anyhow::Result<()> {
    let fetch = async |read| match client.call::<Batch<rmpv::Value>, Read>(READ, &read).await {
        Err(Error::Rejected(why)) if why.code == "unavailable" && !once => {
            Ok(Batch { events: Vec::new(), more: 0 })
        }
        batch => batch,
    };
    while !reads.is_empty() {
        let (batches, mut lines) = (try_join_all(reads.iter().cloned().map(fetch)).await?, Vec::new());
        batches.iter().flat_map(|batch| &batch.events).try_for_each(|event| write_line(event, &mut lines))?;
        if !lines.is_empty() {
            // The connection must stay alive meanwhile.
            let sink = sink.clone();
            let taken = tokio::task::spawn_blocking(move || sink.give(&lines)).await?;
            taken.context("the last events may not have been stored, so they stay unread")?;
        }
        let go_on = |(read, batch): (Read, &Batch<_>)| match batch.events.last() {
            Some(last) => Some(Read { done: last.number, ..read }),
            None => (!once).then_some(read),
        };
        reads = reads.into_iter().zip(&batches).filter_map(go_on).collect();
        if !once && batches.iter().all(|batch| batch.more == 0) {
            tokio::time::sleep(PAUSE).await;
        }
    }
    Ok(())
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
