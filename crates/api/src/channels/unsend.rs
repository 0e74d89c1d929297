//! Taking back all that an account's tasks have sent, when it is erased.
//!
//! Each message is marked with its sender, and the account has a list of where it has sent any. A message that is taken
//! back keeps its number and loses its body, and a listener gets a gap for it.
//!
//! A list that names an inbox is a trace of that inbox's owner. So two accounts are on each other's lists, or on neither.

use super::log::Sender;
use super::stored::{Channel, Inbox};
use crate::boundary::Access;
use crate::collections::{MAX_PAGE_ENTRIES, SortedMap};
use crate::tx::check_name;
use crate::{Key, Need, Object, Ref, Result, Tx};

pub(crate) const PLACES_KIND: &str = "@sent";
pub(crate) const MEND_PLACES: &str = "$mend_places";

/// The keys of channels and inboxes.
fn places_of(account: &str) -> SortedMap<String, ()> {
    SortedMap::of_kind(PLACES_KIND, account)
}

fn inbox_of(account: &str) -> String {
    Key::new(Inbox::KIND, account).to_string()
}

impl Tx<'_> {
    /// The caller is about to send to this channel or inbox. Returns its mark, if the game tracks accounts.
    pub(super) fn track_sender(&self, place: &Key) -> Result<Option<Sender>> {
        if !self.tracks(self.caller()) {
            return Ok(None);
        }
        let is_new = places_of(self.caller()).insert(self, &place.to_string(), ())?.is_none();
        if is_new && place.kind() == Inbox::KIND {
            let theirs = places_of(place.name());
            let fetched =
                self.prefetch([Need { key: place, access: Access::Write }, theirs.root_for_write()]);
            self.must_finish(fetched.and_then(|()| theirs.insert(self, &inbox_of(self.caller()), ())))?;
        }
        Ok(Some(Sender::of(self.caller())))
    }

    /// Takes back what the account has sent to `most` places, and says whether those were the last.
    pub(crate) fn unsend(&self, account: &str, most: usize) -> Result<bool> {
        let places = places_of(account);
        let page = places.range(..).page(self, most)?;
        // Format 7 listed a name before it was checked.
        let (keys, impossible): (Vec<_>, Vec<_>) =
            page.entries.iter().map(|(key, ())| Key::from(&**key)).partition(|key| check_name(key).is_ok());
        for key in impossible {
            places.discard(self, &key.as_str().into())?;
        }
        self.prefetch(keys.iter().map(|key| Need { key, access: Access::Write }))?;
        for key in keys {
            places.discard(self, &key.as_str().into())?;
            if key.kind() == Inbox::KIND {
                places_of(key.name()).discard(self, &inbox_of(account))?;
                self.try_write(Ref::<Inbox>::from_key(key))?
                    .map_or(Ok(()), |mut it| it.log.unsend(account))?;
            } else {
                self.try_write(Ref::<Channel>::from_key(key))?
                    .map_or(Ok(()), |mut it| it.log.unsend(account))?;
            }
        }
        places.is_empty(self)
    }

    /// Takes back the messages of a channel or an inbox that name no sender.
    pub(crate) fn unsend_unsigned(&self, place: &Key) -> Result<()> {
        if place.kind() == Inbox::KIND {
            self.try_write(Ref::<Inbox>::from_key(place.clone()))?
                .map_or(Ok(()), |mut it| it.log.unsend_unsigned())
        } else {
            self.try_write(Ref::<Channel>::from_key(place.clone()))?
                .map_or(Ok(()), |mut it| it.log.unsend_unsigned())
        }
    }
}

/// The handler of [`MEND_PLACES`]. Earlier releases left erased accounts as bounds in the list's tree. An update raises the
/// bound before its leaf, even if it changes nothing.
pub(crate) fn mend_places(tx: &Tx<'_>, account: &str, after: Option<String>) -> Result<()> {
    let places = places_of(account);
    let page = places.range(..).after(after).page(tx, MAX_PAGE_ENTRIES)?;
    places.prefetch(tx, page.entries.iter().map(|(place, ())| place))?;
    page.entries.iter().try_for_each(|(place, ())| places.update(tx, place, |_| ()))?;
    page.next.map_or(Ok(()), |next| tx.schedule_builtin(MEND_PLACES, &(account, next), "", 0).map(drop))
}
