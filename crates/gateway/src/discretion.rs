//! Keeps from players what a game never meant to tell them, such as a panic's text. They get a reference, and the log
//! gets the words.
//!
//! This is done last of all, to what is about to be sent. So it covers tasks, watches, logins and answers that were
//! stored long ago, while cells, the console and operators keep the detail.

use std::time::Duration;

use unzoned_api::host::{SaltedSet, is_private};
use unzoned_protocol::ServerMessage;
use unzoned_wire::Time;
use xxhash_rust::xxh3::xxh3_64;

/// Each reference is logged once in this time, so that a player cannot flood the log.
const PERIOD: Duration = Duration::from_secs(60);
/// So are only this many, since a player may be able to choose some of the words.
const MAX_LOGGED: usize = 1000;

#[derive(Default)]
pub(crate) struct Discretion {
    logged: SaltedSet<u32>,
    forget_at: Time,
}

impl Discretion {
    pub fn screen(&mut self, now: Time, message: &mut ServerMessage, is_for_operator: impl FnOnce() -> bool) {
        let (ServerMessage::Rejected { code, message, .. }
        | ServerMessage::WatchEnded { code, message, .. }
        | ServerMessage::Error { code, message }) = message
        else {
            return;
        };
        if !is_private(code, message) || is_for_operator() {
            return;
        }
        // It follows from the words alone, since every node must give a task the same answer.
        let number = xxh3_64(message.as_bytes()) as u32;
        let reference = format!("{number:08x}");
        if now >= self.forget_at {
            (self.logged, self.forget_at) = (SaltedSet::default(), now + PERIOD);
        }
        if self.logged.len() < MAX_LOGGED && self.logged.insert(number) {
            tracing::warn!(%reference, %code, detail = ?message, "a player was given a reference");
        }
        *message =
            format!("the game could not do that; its log has the reason, under the reference {reference}");
    }
}
