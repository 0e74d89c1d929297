//! The closed door: who may talk to a node's peer port and admin port, and how the node proves itself.
//! Players are let in by [`crate::login`]. `docs/operate/security.md` is the operator's view.

mod admin_client;
mod admin_port;
mod certificate;
pub mod credentials;
mod exposure;
pub mod files;
mod guard;
mod lobby;
mod renewed;
pub mod tls;
mod verifiers;

pub use admin_client::{AdminAccess, AdminClient, AdminError};
pub use admin_port::AdminPort;
pub use certificate::{Certificate, cluster_host};
pub use exposure::Port;
pub(crate) use exposure::check as check_exposure;
pub use lobby::{Known, Lobby};
pub use renewed::{Renewed, Texts};
#[cfg(test)]
pub use tls::{authorities, client};
pub use tls::{chain_and_key, explain, is_next, provider};
