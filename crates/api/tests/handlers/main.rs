//! The handler API as `docs/handlers.md` specifies it, tested through `Logic` over a world in memory.

mod arguments;
mod attempts;
mod changing_types;
mod channels;
mod collections;
mod dated_ids;
mod dropped_fields;
mod exactness;
mod format7_duties;
mod heroes;
mod id_clock;
mod limits;
mod models;
mod objects;
mod reading_back;
mod rebuilds;
mod references;
mod registry;
mod removed_keys;
mod renames;
mod revisions;
mod schemas;
mod timers;
mod untagged;
mod views;
mod world;
