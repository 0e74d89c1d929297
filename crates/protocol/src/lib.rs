//! The messages between players and a cluster, in JSON and in MessagePack.
//!
//! `docs/reference/protocol.md` says what they mean. Whichever encoding a client speaks, the arguments and replies
//! in these types are MessagePack bytes, as they are everywhere inside the cluster.

mod delivery;
mod encoding;
mod fields;
mod frame;
pub mod live;
mod message;
pub mod near;
mod payload;
mod skim;
mod trail;

pub use delivery::{Cursors, Delivery, MAX_CHANNELS};
pub use encoding::{Encoding, Malformed};
pub use message::{ClientMessage, Seq, ServerMessage, Task, code};
pub use payload::write_json;
pub use skim::Numbers;
pub use trail::Trail;

/// The largest frame that a client may send.
pub const MAX_FRAME_BYTES: usize = 256 << 10;
/// How many arrays and maps may lie inside each other in a task's arguments, counting the outermost.
pub const MAX_DEPTH: usize = 32;
/// The longest name of a task or a session.
pub const MAX_NAME_BYTES: usize = 128;
/// The longest id that a caller may give a task.
pub const MAX_ID_BYTES: usize = 128;
/// The longest key of an object.
pub const MAX_KEY_BYTES: usize = 512;
/// The longest token.
pub const MAX_TOKEN_BYTES: usize = 8 << 10;
/// How far a client may run ahead of its `ack`.
pub const MAX_UNACKNOWLEDGED: u64 = 1024;
/// An empty MessagePack map: the arguments of a task that has none.
pub const NO_ARGS: bytes::Bytes = bytes::Bytes::from_static(&[0x80]);
/// A task with larger arguments gets `busy` if it is sent before `opened` has come.
pub const MAX_EARLY_TASK_BYTES: usize = 1024;
/// A program that takes a session over from another goes this far above the highest `number` that it knows of. That
/// clears the other's resumes which are still on their way.
pub const TAKEOVER_STEP: u64 = 1 << 20;
/// What a client sends in place of a task that it has given up. No build has such a task.
pub const STAND_IN: &str = "$expired";
