//! Whole clusters on one thread, from a seed.
//!
//! The replicas, gateways, clients, planner and handlers are the production code. The network, disks, clocks
//! and etcd are simulated, and every choice comes from the seed, so a run can be replayed exactly.
//! [`run`] plays a whole seed. A [`World`] can also be driven by hand, to stage one particular execution.
//! `testing/sim/README.md` is the guide.

mod backups;
pub mod blast;
mod burdens;
mod clock;
mod cluster;
mod collections;
mod coverage;
mod dice;
mod disaster;
mod disk;
mod effort;
mod env;
mod etcd;
mod fairness;
mod farewells;
mod faults;
mod folders;
mod following;
mod forks;
mod gambling;
mod game;
mod guests;
mod hooks;
mod jobs;
mod lines;
mod links;
mod moving;
mod near;
mod nemesis;
mod network;
mod node;
mod outrunning;
mod packing;
mod permits;
mod pieces;
mod player;
mod process;
mod record;
mod recording;
mod refusals;
mod reseating;
mod reshaping;
mod resumption;
mod rollbacks;
pub mod scale;
mod scripts;
mod seed;
mod setup;
mod society;
mod space;
mod stand_ins;
mod storms;
mod strains;
mod supervisor;
pub mod surge;
mod sweep;
mod talk;
mod tools;
pub mod trace;
mod traffic;
mod trap;
mod trial;
mod unruly;
mod watching;
mod workers;
mod workload;
mod world;

pub use backups::Chores;
pub use cluster::Cluster;
pub use coverage::Coverage;
pub use dice::Dice;
pub use disk::Latency;
pub use effort::Costs;
pub use env::{MS, Micros, SECOND};
pub use faults::{Damage, Fault};
pub use folders::{
    back_up_beside_a_follower, follow_into_a_bad_folder, follow_on_a_bad_sector, keep_less_on_a_full_disk,
};
pub use following::follow_a_storm;
pub use nemesis::{Menace, Temper};
pub use network::{Cut, ETCD, Weather};
pub use player::Habits;
pub use reshaping::Departure;
pub use rollbacks::MachineCopy;
pub use scripts::{Errand, Tally};
pub use seed::{Mode, Seed};
pub use setup::Setup;
pub use society::Society;
pub use strains::{Hang, Strains};
pub use sweep::{LEFT_TO_SCENARIOS, sweep};
pub use talk::Chatter;
pub use trial::{Outcome, run};
pub use unruly::Unruly;
pub use workload::{Kind, Workload};
pub use world::World;
