//! How much channels and inboxes hold.

/// The largest encoded message.
pub const MAX_MESSAGE_BYTES: usize = 16 << 10;
/// A channel or an inbox keeps no more than this many bytes of messages.
pub const WINDOW_BYTES: usize = 64 << 10;
/// The most messages that a channel keeps.
pub const CHANNEL_WINDOW: u64 = 1024;
/// The most direct messages, joins and leaves that an inbox keeps.
pub const INBOX_WINDOW: u64 = 256;
/// The most channels that one account can be in.
pub const MAX_CHANNELS: usize = 64;
/// The most members of one channel. Each join and leave rewrites the list of them.
pub const MAX_MEMBERS: usize = 10_000;
/// The longest name of a channel.
pub const MAX_CHANNEL_BYTES: usize = 128;
/// What is left of the largest object, once a full window is in it.
pub(super) const MAX_ROSTER_BYTES: usize = 900 << 10;
