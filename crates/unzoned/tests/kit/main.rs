//! The test kit, as `docs/game/testing.md` specifies it.

mod accounts;
mod clock;
mod duties;
mod elsewhere;
mod erasure;
mod events;
mod following;
mod ids;
mod indexes;
mod live;
mod mend;
mod messages;
mod names;
mod objects;
mod outside;
mod players;
mod quotas;
mod ranks;
mod read_ids;
mod rehearsal;
mod spaces;
mod spared;
mod stuck;
mod sweeps;
mod terms;
mod watching;
