//! What each channel and inbox really came to hold, replayed from the lists.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;

use super::{Deed, Said, Talk, inbox_list};
use crate::{Key, Mark, Micros, Read};

/// The windows that `docs/reference/protocol.md` states.
const CHANNEL_WINDOW: usize = 1024;
const INBOX_WINDOW: usize = 256;
const WINDOW_BYTES: usize = 64 << 10;
/// The most that MessagePack adds to a text of a message's size.
const HEADER_BYTES: usize = 3;

pub(super) struct Truth<'a> {
    talk: &'a Talk,
    lists: BTreeMap<&'a Key, &'a [Mark]>,
    channels: BTreeMap<&'a Key, Stream>,
    /// For each join and leave, how many messages its channel had had.
    counts: BTreeMap<Said, u64>,
}

/// The entries of a channel or an inbox. The first has the number 1.
#[derive(Default)]
pub(super) struct Stream {
    entries: Vec<Entry>,
    window: usize,
    /// For each time that it lost its last member: how many entries it had, and when it may first be deleted.
    deletions: Vec<(u64, Micros)>,
}

pub(super) struct Entry {
    pub said: Said,
    pub began: Micros,
    /// None for a join or a leave.
    pub bytes: Option<usize>,
}

/// One membership. `joined` and `left` are numbers in the inbox, `after` and `until` in the channel.
pub(super) struct Stay<'a> {
    pub channel: &'a Key,
    pub joined: u64,
    pub left: Option<u64>,
    pub after: u64,
    pub until: u64,
}

impl<'a> Truth<'a> {
    pub fn of(talk: &'a Talk, lists: &'a [Read]) -> Truth<'a> {
        let lists = lists.iter().map(|read| (&read.key, &read.marks[..])).collect();
        let mut truth = Truth { talk, lists, channels: BTreeMap::new(), counts: BTreeMap::new() };
        for name in Vec::from_iter(truth.lists.keys().copied()) {
            let (mut members, mut entries, mut deletions) = (BTreeSet::new(), Vec::new(), Vec::new());
            for (entry, deed) in truth.deeds(name) {
                let count = entries.len() as u64;
                match deed {
                    Deed::Join { channel, account } if channel == name => _ = members.insert(account),
                    Deed::Leave { channel, account } if channel == name => {
                        if members.remove(account) && members.is_empty() {
                            deletions.extend(talk.keeps_empty.map(|kept| (count, entry.began + kept)));
                        }
                    }
                    Deed::Send { channel, .. } if channel == name && !members.is_empty() => {
                        entries.push(entry);
                        continue;
                    }
                    _ => continue,
                }
                truth.counts.insert(entry.said, count);
            }
            truth.channels.insert(name, Stream { entries, window: CHANNEL_WINDOW, deletions });
        }
        truth
    }

    /// The lists must agree with what callers were told, or they are no truth.
    pub fn check_outcomes(&self) -> Result<(), String> {
        let mut found = FxHashSet::default();
        for (&list, &mark) in
            self.lists.iter().flat_map(|(list, marks)| marks.iter().map(move |it| (list, it)))
        {
            if !found.insert((list.clone(), mark)) {
                return Err(format!("task {mark} is twice in {list}"));
            }
        }
        for (&mark, act) in &self.talk.acts {
            let is_wrong =
                |list: &Key| act.committed.is_some_and(|it| it != found.contains(&(list.clone(), mark)));
            if let Some(list) = Deed::lists(&act.deeds).into_iter().find(is_wrong) {
                return Err(format!("{list} disagrees with what task {mark} was told: {act:?}"));
            }
        }
        Ok(())
    }

    pub fn channel(&self, name: &Key) -> Option<&Stream> {
        self.channels.get(name)
    }

    /// An account's inbox, and its memberships in the order of their joins.
    pub fn account(&self, name: &str) -> (Stream, Vec<Stay<'a>>) {
        let (mut entries, mut stays) = (Vec::new(), Vec::<Stay>::new());
        for (entry, deed) in self.deeds(&inbox_list(name)) {
            let (number, count) =
                (entries.len() as u64 + 1, self.counts.get(&entry.said).copied().unwrap_or(0));
            let open =
                |channel| stays.iter().rposition(|stay| stay.channel == channel && stay.left.is_none());
            match deed {
                Deed::Join { channel, account } if account == name && open(channel).is_none() => {
                    let until = self.channel(channel).map_or(0, Stream::last);
                    stays.push(Stay { channel, joined: number, left: None, after: count, until });
                }
                Deed::Leave { channel, account }
                    if account == name
                        && let Some(at) = open(channel) =>
                {
                    (stays[at].left, stays[at].until) = (Some(number), count);
                }
                Deed::SendTo { account, .. } if account == name => {}
                _ => continue,
            }
            entries.push(entry);
        }
        (Stream { entries, window: INBOX_WINDOW, deletions: Vec::new() }, stays)
    }

    /// Every deed of every task in the list, in order.
    fn deeds(&self, list: &Key) -> Vec<(Entry, &'a Deed)> {
        let marks = self.lists.get(list).copied().unwrap_or_default();
        let acts = marks.iter().filter_map(|mark| self.talk.acts.get_key_value(mark));
        let deeds = acts.flat_map(|(&mark, act)| {
            act.deeds.iter().enumerate().map(move |(place, deed)| {
                let bytes = match deed {
                    Deed::Send { bytes, .. } | Deed::SendTo { bytes, .. } => Some(*bytes),
                    Deed::Join { .. } | Deed::Leave { .. } => None,
                };
                (Entry { said: Said(mark, place), began: act.began, bytes }, deed)
            })
        });
        deeds.collect()
    }
}

impl Stream {
    pub fn last(&self) -> u64 {
        self.entries.len() as u64
    }

    pub fn get(&self, number: u64) -> Option<&Entry> {
        self.entries.get(number.checked_sub(1)? as usize)
    }

    /// Whether the entry could have been pushed out of the window by then, or deleted with its channel.
    pub fn may_have_dropped(&self, number: u64, at: Micros) -> bool {
        let from = self.entries.iter().skip(number.saturating_sub(1) as usize);
        let since = Vec::from_iter(from.take_while(|entry| entry.began <= at).take(self.window + 1));
        let bytes =
            since.iter().filter_map(|entry| Some(entry.said.text(0).len().max(entry.bytes?) + HEADER_BYTES));
        let is_deleted = self.deletions.iter().any(|&(count, from)| number <= count && from <= at);
        is_deleted || since.len() > self.window || bytes.sum::<usize>() > WINDOW_BYTES
    }
}
