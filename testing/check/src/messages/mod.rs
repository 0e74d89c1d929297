//! Channels and direct messages: each listener gets what was committed for it, in order and once, or a gap
//! that the window explains.
//!
//! The runtime's own numbers are not trusted. Each task appends its mark to a list for every channel and
//! inbox that it uses, and those lists, read at the end, say what should have been delivered.

mod ear;
mod truth;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};
use unzoned_api::Tx;

use self::ear::Ear;
use self::truth::Truth;
use crate::{Anomaly, Concern, Key, Mark, Micros, Read};

/// All that was said and heard.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Talk {
    pub acts: BTreeMap<Mark, Act>,
    pub listeners: Vec<Listener>,
    /// If the game deletes a channel that has no members: how long it must at least have had none.
    pub keeps_empty: Option<Micros>,
}

/// One task.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Act {
    /// It cannot have taken effect before this.
    pub began: Micros,
    pub deeds: Vec<Deed>,
    /// What its caller was told, if anything.
    pub committed: Option<bool>,
}

/// `bytes` is the length of the message's text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deed {
    Join { channel: Key, account: SmolStr },
    Leave { channel: Key, account: SmolStr },
    Send { channel: Key, bytes: usize },
    SendTo { account: SmolStr, bytes: usize },
}

/// Names a message: its task, and the place of its deed there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Said(pub Mark, pub usize);

/// One chain of cursors, across all of its connections and sessions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listener {
    pub account: SmolStr,
    /// It gave no cursors at first, and so must be told where it starts.
    pub from_now: bool,
    pub heard: Vec<(Micros, Push)>,
}

/// A frame of `docs/reference/protocol.md`. No `channel` means the inbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Push {
    Listening { inbox: u64, channels: BTreeMap<Key, u64> },
    Message { channel: Option<Key>, number: u64, said: Said },
    Gap { channel: Option<Key>, number: u64, missed: u64 },
    Joined { channel: Key, number: u64, after: u64 },
    Left { channel: Key, number: u64 },
}

/// `lists` are whole, and were read by one task that was sent after all of this was heard.
pub fn check(talk: &Talk, lists: &[Read]) -> Result<(), Anomaly> {
    let truth = Truth::of(talk, lists);
    truth.check_outcomes().or_else(|evidence| Concern::Messages.broken(evidence))?;
    for (number, listener) in talk.listeners.iter().enumerate() {
        let mut ear = Ear::new(&truth, listener);
        for (at, push) in &listener.heard {
            if let Err(why) = ear.judge(*at, push) {
                let account = &listener.account;
                return Concern::Messages.broken(format!(
                    "listener {number}, of `{account}`, got {push:?} at {at} µs, but {why}"
                ));
            }
        }
    }
    Ok(())
}

/// Something in `lists` that a listener has yet to get. Once faults have ended, this must come to be `None`.
pub fn awaited(talk: &Talk, lists: &[Read]) -> Option<String> {
    let truth = Truth::of(talk, lists);
    talk.listeners.iter().enumerate().find_map(|(number, listener)| {
        let mut ear = Ear::new(&truth, listener);
        listener.heard.iter().for_each(|(_, push)| ear.follow(push));
        Some(format!("listener {number}, of `{}`, has not had {}", listener.account, ear.awaited()?))
    })
}

impl Talk {
    /// Every list that a task may have appended to.
    pub fn lists(&self) -> Vec<Key> {
        let deeds = self.acts.values().flat_map(|act| &act.deeds);
        Deed::lists(deeds)
    }
}

impl Deed {
    /// Does the deeds of the task with this mark.
    pub fn perform(tx: &Tx, mark: Mark, deeds: &[Deed]) -> unzoned_api::Result<()> {
        deeds.iter().enumerate().try_for_each(|(place, deed)| match deed {
            Deed::Join { channel, account } => tx.join(channel, account).map(drop),
            Deed::Leave { channel, account } => tx.leave(channel, account).map(drop),
            Deed::Send { channel, bytes } => tx.send(channel, &Said(mark, place).text(*bytes)),
            Deed::SendTo { account, bytes } => tx.send_to(account, &Said(mark, place).text(*bytes)),
        })
    }

    /// The lists that a task with these deeds must append its mark to, once each.
    pub fn lists<'a>(deeds: impl IntoIterator<Item = &'a Deed>) -> Vec<Key> {
        let lists = deeds.into_iter().flat_map(|deed| match deed {
            Deed::Join { channel, account } | Deed::Leave { channel, account } => {
                vec![channel.clone(), inbox_list(account)]
            }
            Deed::Send { channel, .. } => vec![channel.clone()],
            Deed::SendTo { account, .. } => vec![inbox_list(account)],
        });
        Vec::from_iter(std::collections::BTreeSet::from_iter(lists))
    }
}

impl Said {
    /// The text of the message, padded to `bytes`.
    pub fn text(self, bytes: usize) -> String {
        format!("{:-<bytes$}", format!("{}.{}", self.0, self.1))
    }

    pub fn from_text(text: &str) -> Option<Said> {
        let (mark, place) = text.trim_end_matches('-').split_once('.')?;
        Some(Said(mark.parse().ok()?, place.parse().ok()?))
    }
}

fn inbox_list(account: &str) -> Key {
    format_smolstr!("inbox-{account}")
}
