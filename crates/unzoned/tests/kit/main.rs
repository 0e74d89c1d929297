//! The test kit, as `docs/testing.md` specifies it.

mod clock;
mod objects;
mod players;
mod rehearsal;
