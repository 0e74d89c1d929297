//! Follows one listener through all that it got, and says what should have come instead.

use std::collections::BTreeMap;

use super::truth::{Stay, Stream, Truth};
use super::{Listener, Push, Said};
use crate::{Key, Micros};

type Verdict = Result<(), String>;

pub(super) struct Ear<'a> {
    truth: &'a Truth<'a>,
    inbox: Stream,
    stays: Vec<Stay<'a>>,
    has_started: bool,
    /// Its cursor in the inbox.
    position: u64,
    channels: BTreeMap<Key, Cursor>,
}

#[derive(Clone, Copy)]
struct Cursor {
    /// The position in the inbox at which the listener learned of the membership.
    since: u64,
    number: u64,
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl<'a> Ear<'a> {
    pub fn new(truth: &'a Truth<'a>, listener: &Listener) -> Ear<'a> {
        let (inbox, stays) = truth.account(&listener.account);
        Ear { truth, inbox, stays, has_started: !listener.from_now, position: 0, channels: BTreeMap::new() }
    }

    /// Moves the cursors, as a client would.
    pub fn follow(&mut self, push: &Push) {
        match push {
            Push::Listening { inbox, channels } => {
                let cursor =
                    |(channel, &number): (&Key, _)| (channel.clone(), Cursor { since: *inbox, number });
                (self.has_started, self.position) = (true, *inbox);
                self.channels = channels.iter().map(cursor).collect();
            }
            Push::Message { channel, number, .. } | Push::Gap { channel, number, .. } => match channel {
                Some(channel) => {
                    self.channels.get_mut(channel).into_iter().for_each(|it| it.number = *number)
                }
                None => self.position = *number,
            },
            Push::Joined { channel, number, after } => {
                self.position = *number;
                self.channels.insert(channel.clone(), Cursor { since: *number, number: *after });
            }
            Push::Left { channel, number } => {
                self.position = *number;
                self.channels.remove(channel);
            }
        }
    }

    /// Checks that this may come next, and follows it.
    pub fn judge(&mut self, at: Micros, push: &Push) -> Verdict {
        let is_start = matches!(push, Push::Listening { .. });
        require(is_start != self.has_started, || {
            "`listening` comes first, once, and only if asked for".into()
        })?;
        match push {
            Push::Listening { .. } => {
                self.follow(push);
                return self.judge_start(at);
            }
            Push::Message { channel, number, said } => {
                self.judge_message(channel.as_ref(), *number, *said)?
            }
            Push::Gap { channel, number, missed } => {
                let stream = self.goes_on(channel.as_ref(), *number, *missed)?;
                require(stream.may_have_dropped(*number, at), || "that was still within the window".into())?;
            }
            Push::Joined { channel, number, after } => self.judge_joined(channel, *number, *after)?,
            Push::Left { channel, number } => self.judge_left(channel, *number)?,
        }
        self.follow(push);
        Ok(())
    }

    pub fn awaited(&self) -> Option<String> {
        if !self.has_started {
            return Some("`listening`".into());
        }
        if self.position != self.inbox.last() {
            return (self.position < self.inbox.last())
                .then(|| format!("entry {} of its inbox", self.position + 1));
        }
        let is_behind =
            |stay: &&Stay| self.channels.get(stay.channel).is_none_or(|it| it.number < stay.until);
        let behind = self.stays_at(self.position).find(is_behind);
        let behind = behind.map(|stay| format!("message {} of {}", stay.until, stay.channel));
        behind.or(self.knows_its_channels().err().map(|why| format!("its channels put right: {why}")))
    }

    fn judge_start(&self, at: Micros) -> Verdict {
        self.knows_its_channels()?;
        let existed = |stream: Option<&Stream>, number| {
            number == 0 || stream.and_then(|it| it.get(number)).is_some_and(|entry| entry.began <= at)
        };
        let mut channels = self.channels.iter();
        let is_past = channels.all(|(name, cursor)| existed(self.truth.channel(name), cursor.number));
        require(is_past && existed(Some(&self.inbox), self.position), || {
            "that skips what was sent later".into()
        })
    }

    fn judge_message(&self, channel: Option<&Key>, number: u64, said: Said) -> Verdict {
        let entry = self.goes_on(channel, number, 1)?.get(number).filter(|entry| entry.bytes.is_some());
        let expected = entry.map(|entry| entry.said);
        require(expected == Some(said), || format!("what was committed there is {expected:?}"))?;
        if channel.is_none() { self.knows_its_channels() } else { Ok(()) }
    }

    /// A `joined` or `left` with the number of the last entry puts the channels right after a gap.
    fn judge_joined(&self, channel: &Key, number: u64, after: u64) -> Verdict {
        require(!self.channels.contains_key(channel), || "it had not been told that it left".into())?;
        let stay = self.stay(channel, number).filter(|stay| stay.after == after);
        let stay = stay.ok_or("it had no such membership")?;
        if number != self.position {
            self.goes_on(None, number, 1)?;
            self.knows_its_channels()?;
            require(stay.joined == number, || format!("that join is entry {}", stay.joined))?;
        }
        Ok(())
    }

    fn judge_left(&self, channel: &Key, number: u64) -> Verdict {
        let cursor = self.channels.get(channel).ok_or("it had not been told that it joined")?;
        if number == self.position {
            let has_ended = self.stay(channel, number).is_none_or(|stay| stay.joined > cursor.since);
            return require(has_ended, || "that membership had not ended".into());
        }
        self.goes_on(None, number, 1)?;
        self.knows_its_channels()?;
        let stay = self.stay(channel, self.position).filter(|stay| stay.left == Some(number));
        let until = stay.ok_or("that entry is no such leave")?.until;
        require(cursor.number >= until, || format!("it has had only {} of {until} messages", cursor.number))
    }

    /// The stream, if its next `count` entries end at `number` and are all meant for this listener.
    fn goes_on(&self, channel: Option<&Key>, number: u64, count: u64) -> Result<&Stream, String> {
        let (stream, cursor, after, until) = match channel {
            None => (&self.inbox, self.position, 0, self.inbox.last()),
            Some(channel) => {
                let cursor = self.channels.get(channel).ok_or("it had not been told that it joined")?;
                let stay = self.stay(channel, self.position).ok_or("it was not a member")?;
                let stream = self.truth.channel(channel).ok_or("nothing was committed there")?;
                (stream, cursor.number, stay.after, stay.until)
            }
        };
        require(count > 0 && cursor + count == number, || format!("the last that it had was {cursor}"))?;
        require(after <= cursor && number <= until, || {
            format!("only what follows {after}, up to {until}, was committed for it")
        })?;
        Ok(stream)
    }

    fn knows_its_channels(&self) -> Verdict {
        let mut real = Vec::from_iter(self.stays_at(self.position).map(|stay| stay.channel));
        real.sort();
        require(self.channels.keys().eq(real.iter().copied()), || {
            format!("it takes itself to be in {:?}, and is in {real:?}", self.channels.keys())
        })
    }

    fn stay(&self, channel: &Key, position: u64) -> Option<&Stay<'a>> {
        self.stays_at(position).find(|stay| stay.channel == channel)
    }

    fn stays_at(&self, position: u64) -> impl Iterator<Item = &Stay<'a>> {
        let is_on =
            move |stay: &&Stay| stay.joined <= position && stay.left.is_none_or(|left| left > position);
        self.stays.iter().rev().filter(is_on)
    }
}
