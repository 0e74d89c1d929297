//! Channels and direct messages: what a handler can say to players.
//!
//! A message is only a write to an ordinary object, a [`Channel`] or an account's [`Inbox`], and gateways
//! deliver what they find committed there. So messages are atomic with their task, ordered and durable for
//! the reasons that every write is. Games use the methods of [`Tx`], and never the types here.

mod limits;
mod log;
mod stored;
mod sweep;
mod unsend;

use bytes::Bytes;
use serde::Serialize;
use smol_str::SmolStr;
pub use unzoned_base::Starts;

use self::limits::MAX_ROSTER_BYTES;
pub use self::limits::{
    CHANNEL_WINDOW, INBOX_WINDOW, MAX_CHANNEL_BYTES, MAX_CHANNELS, MAX_MEMBERS, MAX_MESSAGE_BYTES,
    WINDOW_BYTES,
};
pub use self::log::{Entry, Log, Window};
pub use self::stored::{Channel, Inbox, Membership, Notice, Roster};
pub(crate) use self::unsend::{MEND_PLACES, PLACES_KIND};
use crate::builtin::OnCancel::Refused;
use crate::builtin::Start::Scheduled;
pub use crate::numbering::{Lineage, Missed, was_taken_back};
use crate::{Handlers, Name, Ref, Result, Tx, code, encoding, reject};

/// Channels and direct messages. Nothing is delivered unless this task commits. Channels and accounts are
/// named by strings or integers, and a channel needs no creating.
impl Tx<'_> {
    /// Makes the account a member, who gets every message that is sent from now until it leaves. Says
    /// whether it was not one already. Fails with `too_large` if the channel is full, or the account is in
    /// too many.
    ///
    /// ```
    /// # use unzoned_api::prelude::*;
    /// #[task]
    /// fn enter(tx: &mut Tx, tavern: u32) -> Result<()> {
    ///     let channel = format!("tavern/{tavern}");
    ///     tx.send(&channel, &format!("{} comes in", tx.caller()))?;
    ///     tx.join(&channel, tx.caller())?;
    ///     tx.send_to(tx.caller(), "Welcome!")
    /// }
    /// ```
    pub fn join(&self, channel: impl Name, account: impl Name) -> Result<bool> {
        let (channel, inbox) = (channel_named(channel)?, inbox_of(account)?);
        self.prefetch([inbox.for_write(), channel.for_write()])?;
        let (name, account, start) = (channel.name(), inbox.name(), self.handlers.start());
        let joined = match self.try_read(&inbox)? {
            Some(old) if old.channels.contains_key(name) => return Ok(false),
            Some(old) if old.channels.len() >= MAX_CHANNELS => {
                return Err(reject!(
                    code = code::TOO_LARGE,
                    "`{account}` cannot join `{name}`, being in {MAX_CHANNELS} channels already: leave one"
                ));
            }
            old => {
                old.map_or(Log::<Notice>::default().last_in_world(start), |old| old.log.last_in_world(start))
                    + 1
            }
        };
        let old = match self.try_read(&channel)? {
            Some(old) => Channel::clone(&old),
            None => self.new_channel(name)?,
        };
        let mut roster = old.roster()?;
        roster.insert(account, joined);
        let members = roster.encode();
        if roster.accounts().len() > MAX_MEMBERS || members.len() > MAX_ROSTER_BYTES {
            return Err(reject!(
                code = code::TOO_LARGE,
                "`{account}` cannot join `{name}`, which is full: spread its members over several channels"
            ));
        }
        let (mut stored, mut inbox) = (self.write_or_create(&channel)?, self.write_or_create(&inbox)?);
        *stored = Channel { members, ..old };
        stored.log.enter_world(start);
        let after = stored.log.last();
        inbox.channels.insert(name.into(), Membership { joined, after });
        inbox.log.push(start, Notice::Joined(name.into(), after), None)?;
        Ok(true)
    }

    /// Ends the account's membership. It still gets what was sent before. Says whether it was a member.
    pub fn leave(&self, channel: impl Name, account: impl Name) -> Result<bool> {
        let (channel, inbox) = (channel_named(channel)?, inbox_of(account)?);
        self.prefetch([inbox.for_write(), channel.for_write()])?;
        let name = channel.name();
        let Some(membership) = self.try_read(&inbox)?.and_then(|old| old.channels.get(name).copied()) else {
            return Ok(false);
        };
        let mut stored = self.write(&channel)?;
        let mut roster = stored.roster::<&str>()?;
        roster.remove(inbox.name());
        let members = roster.encode();
        if members.is_empty() {
            self.note_emptied(name, &mut stored)?;
        }
        stored.members = members;
        let mut inbox = self.write(&inbox)?;
        inbox.channels.remove(name);
        inbox.log.push(
            self.handlers.start(),
            Notice::Left(name.into(), membership, stored.log.last()),
            None,
        )?;
        Ok(true)
    }

    /// Sends anything that serde can write to the channel's present members. The caller need not be one.
    /// Fails with `too_large` above 16 KiB.
    pub fn send(&self, channel: impl Name, message: &(impl Serialize + ?Sized)) -> Result<()> {
        let (channel, body) = (channel_named(channel)?, encode(message)?);
        if let Some(mut stored) = self.try_write(&channel)?.filter(|stored| !stored.members.is_empty()) {
            let sender = self.track_sender(channel.key())?;
            stored.log.push(self.handlers.start(), body, sender)?;
        }
        Ok(())
    }

    /// Sends a direct message to one account, whether or not it is connected. Nothing checks that the
    /// account exists, and its inbox is stored for good, so check a name that a player gave.
    pub fn send_to(&self, account: impl Name, message: &(impl Serialize + ?Sized)) -> Result<()> {
        let (inbox, body) = (inbox_of(account)?, encode(message)?);
        let sender = self.track_sender(inbox.key())?;
        self.write_or_create(&inbox)?.log.push(self.handlers.start(), Notice::Direct(body), sender)
    }

    /// The accounts in the channel, in alphabetical order.
    pub fn members(&self, channel: impl Name) -> Result<Vec<String>> {
        let Some(channel) = self.try_read(channel_named(channel)?)? else { return Ok(Vec::new()) };
        Ok(channel.roster::<&str>()?.accounts().map(Into::into).collect())
    }

    /// The channels that the account is in, in alphabetical order.
    pub fn channels_of(&self, account: impl Name) -> Result<Vec<String>> {
        let Some(inbox) = self.try_read(inbox_of(account)?)? else { return Ok(Vec::new()) };
        Ok(inbox.channels.keys().map(SmolStr::to_string).collect())
    }

    /// Frees the space of the messages that the channel keeps, and deletes it if it has no members. Whoever
    /// has not had them gets a gap, so schedule this for a while after the last one.
    pub fn forget_messages(&self, channel: impl Name) -> Result<()> {
        let channel = channel_named(channel)?;
        let Some(mut stored) = self.try_write(&channel)? else { return Ok(()) };
        if stored.members.is_empty() {
            drop(stored);
            return self.delete_channel(&channel);
        }
        stored.log.clear();
        Ok(())
    }

    /// Frees the space of what the account's inbox keeps. Its memberships go on, and if it has not had all,
    /// it gets a gap.
    pub fn forget_inbox(&self, account: impl Name) -> Result<()> {
        if let Some(mut inbox) = self.try_write(inbox_of(account)?)? {
            inbox.log.clear();
        }
        Ok(())
    }
}

fn channel_named(name: impl Name) -> Result<Ref<Channel>> {
    let channel = Ref::<Channel>::named(name);
    match channel.name().len() {
        1..=MAX_CHANNEL_BYTES => Ok(channel),
        length => Err(reject!(
            code = code::BAD_NAME,
            "a channel's name must have 1 to {MAX_CHANNEL_BYTES} bytes, and this one has {length}"
        )),
    }
}

fn inbox_of(account: impl Name) -> Result<Ref<Inbox>> {
    let inbox = Ref::<Inbox>::named(account);
    crate::tx::check_name(inbox.key())?;
    Some(inbox).filter(|inbox| !inbox.name().is_empty()).ok_or(reject!(
        code = code::BAD_NAME,
        "an account's name cannot be empty; `tx.caller()` is, in a task that no player started"
    ))
}

fn encode(message: &(impl Serialize + ?Sized)) -> Result<Bytes> {
    encoding::encode(&message, "the message", MAX_MESSAGE_BYTES)
}

pub(crate) fn register(handlers: &mut Handlers) {
    handlers.add_builtins(&[
        (MEND_PLACES, Scheduled(Refused), |it| {
            it.run(|tx, (account, after): (String, _)| unsend::mend_places(tx, &account, after))
        }),
        (sweep::SWEEP, Scheduled(Refused), |it| it.run_bare(|tx| tx.sweep(str::from_utf8(tx.call.args)?))),
    ]);
}
