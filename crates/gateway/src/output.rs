//! What a gateway asks its driver to do.

use unzoned_protocol::ServerMessage;
use unzoned_wire::ToCell;

use crate::Note;

/// The driver's name for a connection. It must not repeat in one gateway's life, nor reach 2^40: use a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// [`Gateway::poll`](crate::Gateway::poll) appends to this, and the driver drains it.
#[derive(Debug, Default)]
pub struct Output {
    pub packets: Vec<ToCell>,
    /// To be carried out in order, and without gaps: a driver that cannot deliver a message must close
    /// the connection.
    pub clients: Vec<(ConnectionId, ToClient)>,
    /// Each for the gateway of this node that has this number. There are none unless [`Config::shards`](crate::Config) is set.
    pub notes: Vec<(u16, Note)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ToClient {
    Message(ServerMessage),
    /// Close the connection, after the messages before this. The gateway has already forgotten it.
    Close,
}

/// What must not be pushed to a client for now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// Those of its watches. It gets the latest afterwards.
    pub values: bool,
    /// It gets those that are still kept, and a gap for the rest.
    pub messages: bool,
}

impl Held {
    pub const ALL: Held = Held { values: true, messages: true };
}
