//! The two objects behind messages. Their kinds start with `@`, which no game's can.
//!
//! A membership is written in both, by one task. A gateway sees each object at its own pace, so each must
//! be able to speak for itself: the channel, for who may hear its latest message, and the inbox, for where
//! an ended membership stopped. An inbox is deleted only with its account, and a channel only as `sweep` does it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::limits::{CHANNEL_WINDOW, INBOX_WINDOW};
use super::log::{Entry, Log};
use crate::schema::Stored;
use crate::{Object, Result};

/// A channel's members, and its latest messages as MessagePack.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Channel {
    /// A [`Roster`], left encoded so that a send only copies it. Empty if there are no members.
    pub members: Bytes,
    /// The messages.
    pub log: Log<Bytes>,
    /// When it last lost its last member. Set while a timer is pending that may delete it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub emptied_ms: Option<u64>,
    /// How long the build that emptied it would keep it. No other deletes it sooner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_until_ms: Option<u64>,
}

/// All that concerns one account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inbox {
    /// Its present memberships.
    pub channels: BTreeMap<SmolStr, Membership>,
    /// Its direct messages, joins and leaves, in one order.
    pub log: Log<Notice>,
}

/// One stay of an account in a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u64, u64)", into = "(u64, u64)")]
pub struct Membership {
    /// The number of the join in the account's inbox, which tells this stay from any other.
    pub joined: u64,
    /// The number of the channel's last message before it.
    pub after: u64,
}

/// An entry of an [`Inbox`]. Its fields have no names, which would take more room than they do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// A message, as MessagePack.
    Direct(Bytes),
    /// A channel, and [`Membership::after`].
    Joined(SmolStr, u64),
    /// A channel, the stay that ended, and the number of the last message that belongs to it.
    Left(SmolStr, Membership, u64),
}

/// A channel's accounts in alphabetical order, each with its [`Membership::joined`].
#[derive(Debug)]
pub struct Roster<S>(Vec<(S, u64)>);

#[diagnostic::do_not_recommend]
impl Object for Channel {
    const KIND: &'static str = "@channel";
}

#[diagnostic::do_not_recommend]
impl Object for Inbox {
    const KIND: &'static str = "@inbox";
}

impl Channel {
    /// From its stored bytes, of which a channel that does not exist has none.
    pub fn decode(stored: &[u8]) -> Result<Channel> {
        decode(Stored::of(stored).body)
    }

    /// Decodes the members. `S` is `&str` to change them, and an owned string to keep them.
    pub fn roster<'a, S: Deserialize<'a>>(&'a self) -> Result<Roster<S>> {
        decode(&self.members).map(Roster)
    }
}

impl Inbox {
    /// From its stored bytes, of which an inbox that does not exist has none.
    pub fn decode(stored: &[u8]) -> Result<Inbox> {
        decode(Stored::of(stored).body)
    }
}

impl<S: AsRef<str> + Serialize> Roster<S> {
    /// Whether this very stay of the account is still going on.
    pub fn has(&self, account: &str, membership: Membership) -> bool {
        self.find(account).is_ok_and(|at| self.0[at].1 == membership.joined)
    }

    pub(super) fn accounts(&self) -> impl ExactSizeIterator<Item = &str> {
        self.0.iter().map(|(account, _)| account.as_ref())
    }

    pub(super) fn insert(&mut self, account: S, joined: u64) {
        match self.find(account.as_ref()) {
            Ok(at) => self.0[at].1 = joined,
            Err(at) => self.0.insert(at, (account, joined)),
        }
    }

    pub(super) fn remove(&mut self, account: &str) {
        if let Ok(at) = self.find(account) {
            self.0.remove(at);
        }
    }

    pub(super) fn encode(&self) -> Bytes {
        if self.0.is_empty() {
            return Bytes::new();
        }
        rmp_serde::to_vec(&self.0).expect("a roster is plain data").into()
    }

    fn find(&self, account: &str) -> Result<usize, usize> {
        self.0.binary_search_by(|(member, _)| member.as_ref().cmp(account))
    }
}

fn decode<'a, T: Deserialize<'a> + Default>(stored: &'a [u8]) -> Result<T> {
    Ok(if stored.is_empty() { T::default() } else { rmp_serde::from_slice(stored)? })
}

impl Entry for Bytes {
    const WINDOW: u64 = CHANNEL_WINDOW;

    fn bytes(&self) -> usize {
        self.len()
    }

    fn unsent() -> Bytes {
        Bytes::new()
    }
}

impl Entry for Notice {
    const WINDOW: u64 = INBOX_WINDOW;

    fn bytes(&self) -> usize {
        if let Notice::Direct(body) = self { body.len() } else { 0 }
    }

    fn unsent() -> Notice {
        Notice::Direct(Bytes::new())
    }
}

impl From<(u64, u64)> for Membership {
    fn from((joined, after): (u64, u64)) -> Membership {
        Membership { joined, after }
    }
}

impl From<Membership> for (u64, u64) {
    fn from(membership: Membership) -> (u64, u64) {
        (membership.joined, membership.after)
    }
}
