//! What cells send each other, and the packet that carries any message. The gateways' messages are in `unzoned-wire`.

pub(crate) mod errand;
pub(crate) mod mail;
pub mod packet;

pub(crate) use unzoned_wire::messages::{path, postmark};
