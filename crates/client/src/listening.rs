//! A session's part in channels and direct messages: it keeps the cursors, and gives them to each new node.

use serde::de::DeserializeOwned;
use unzoned_protocol::{ClientMessage, Cursors, Delivery};

use crate::{Error, Reply};

/// Where a client starts to listen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Since {
    /// From about now. All that is sent after [`Delivery::Listening`] has come is delivered.
    Now,
    /// From where an earlier client of the account had got. The default cursors ask for all that is kept.
    Cursors(Cursors),
}

impl Since {
    pub(crate) fn request(&self) -> ClientMessage {
        match self {
            Since::Now => ClientMessage::Listen { cursors: None },
            Since::Cursors(cursors) => ClientMessage::Listen { cursors: Some(cursors.clone()) },
        }
    }

    /// Moves past a delivery. Keep a copy up to date with this, to start a later client where this one ends.
    pub fn advance(&mut self, delivery: &Delivery) {
        match (&mut *self, delivery) {
            (Since::Cursors(cursors), _) => cursors.advance(delivery),
            (Since::Now, Delivery::Listening { cursors }) => *self = Since::Cursors(cursors.clone()),
            (Since::Now, _) => {}
        }
    }
}

/// Reads the `body` of a [`Delivery::Message`].
pub fn decode_body<T: DeserializeOwned>(body: &bytes::Bytes) -> Result<T, Error> {
    Reply(body.clone()).decode()
}
