//! The objects that a lane's runs have used, and what they have written. Other lanes read this once the lane has had its turn.

use unzoned_api::Key;
use unzoned_api::host::Value;

use crate::leader::objects::{Place, Snapshot};
use crate::state::session::Session;

#[derive(Default)]
pub(crate) struct Uses {
    /// Each run has a stretch, in which no object comes twice. Its session or timer is the first.
    pub all: Vec<Use>,
    pub sessions: Vec<Session>,
}

pub(crate) struct Use {
    pub row: Row,
    /// Once that is in the cache, this may be the old value, for the lane's next thread to free.
    pub written: Written,
    /// About the size of what is written.
    pub bytes: u32,
    /// No earlier run of the batch has written the object.
    pub is_first: bool,
}

#[derive(PartialEq, Eq)]
pub(crate) enum Row {
    At(Place),
    /// A name that was minted in this batch, and has no place yet.
    Born(Key),
}

#[derive(Default)]
pub(crate) enum Written {
    #[default]
    Nothing,
    /// `None` deletes the object.
    Value(Option<Value>),
    /// One of [`Uses::sessions`]. It is encoded after the lane's turn, when no other lane waits for that.
    Session(usize),
}

impl Use {
    #[inline]
    pub fn of(row: Row) -> Use {
        Use { row, written: Written::Nothing, bytes: 0, is_first: false }
    }

    #[inline]
    pub fn writes(&self) -> bool {
        !matches!(self.written, Written::Nothing)
    }

    #[inline]
    pub fn place(&self) -> Option<Place> {
        if let Row::At(place) = self.row { Some(place) } else { None }
    }

    #[inline]
    pub fn key<'a>(&'a self, objects: Snapshot<'a>) -> &'a Key {
        match &self.row {
            &Row::At(place) => objects.at(place).key,
            Row::Born(key) => key,
        }
    }
}

impl Uses {
    /// What that use has written, if anything.
    #[inline]
    pub fn value(&self, at: usize) -> Option<Option<Value>> {
        match &self.all[at].written {
            Written::Nothing => None,
            Written::Value(value) => Some(value.clone()),
            &Written::Session(nth) => Some(Some(self.sessions[nth].to_value())),
        }
    }

    /// The same for a use that has written, which then holds nothing.
    #[inline]
    pub fn take(&mut self, at: usize) -> Option<Value> {
        match std::mem::take(&mut self.all[at].written) {
            Written::Nothing => unreachable!("only writes are taken"),
            Written::Value(value) => value,
            Written::Session(nth) => Some(self.sessions[nth].to_value()),
        }
    }

    pub fn clear(&mut self) {
        let values = || {
            self.all
                .iter()
                .filter_map(|it| if let Written::Value(value) = &it.written { value.as_ref() } else { None })
        };
        values().for_each(Value::prefetch);
        values().for_each(Value::prefetch_contents);
        self.all.clear();
        self.sessions.clear();
    }
}
