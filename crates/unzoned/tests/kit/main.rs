//! The test kit, as `docs/testing.md` specifies it.

mod accounts;
mod clock;
mod elsewhere;
mod messages;
mod objects;
mod players;
mod rehearsal;
mod spaces;
mod stuck;
mod watching;
