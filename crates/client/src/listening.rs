//! A session's part in channels and direct messages: it keeps the cursors, and gives them to each new node.

use serde::Serialize;
use serde::de::DeserializeOwned;
use unzoned_protocol::{ClientMessage, Cursors, Delivery, Trail};

use crate::{Error, Reply};

/// Where a client starts to listen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Since {
    /// From about now. All that is sent after [`Delivery::Listening`] has come is delivered.
    Now,
    /// From where an earlier client of the account had got. The default cursors ask for all that is kept.
    Cursors(Cursors),
    /// The same, with what it takes to go on exactly if a restored world is given up for another backup. To keep one of
    /// these, start with the defaults.
    Trail(Cursors, Trail),
}

impl Since {
    fn cursors(&self) -> Option<&Cursors> {
        match self {
            Since::Now => None,
            Since::Cursors(cursors) | Since::Trail(cursors, _) => Some(cursors),
        }
    }

    /// Moves past a delivery. Keep a copy up to date with this, to start a later client where this one ends.
    pub fn advance(&mut self, delivery: &Delivery) {
        match (&mut *self, delivery) {
            (Since::Cursors(cursors), _) => cursors.advance(delivery),
            (Since::Trail(cursors, trail), _) => {
                trail.note(cursors, delivery);
                cursors.advance(delivery);
            }
            (Since::Now, Delivery::Listening { cursors }) => *self = Since::Cursors(cursors.clone()),
            (Since::Now, _) => {}
        }
    }
}

/// A session keeps a trail for its own connections, though it was given none.
#[derive(Debug)]
pub(crate) struct Listening {
    since: Since,
    trail: Trail,
}

impl Listening {
    pub fn new(since: Since) -> Listening {
        let trail = if let Since::Trail(_, trail) = &since { trail.clone() } else { Trail::default() };
        Listening { since, trail }
    }

    pub fn since(&self) -> &Since {
        &self.since
    }

    pub fn request(&self) -> ClientMessage {
        ClientMessage::Listen { cursors: self.since.cursors().cloned(), trail: self.trail.clone() }
    }

    pub fn advance(&mut self, delivery: &Delivery) {
        self.since.cursors().into_iter().for_each(|cursors| self.trail.note(cursors, delivery));
        self.since.advance(delivery);
    }
}

/// Reads the `body` of a [`Delivery::Message`].
pub fn decode_body<T: DeserializeOwned + Serialize>(body: &bytes::Bytes) -> Result<T, Error> {
    Reply(body.clone()).decode()
}
