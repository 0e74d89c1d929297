//! Particular executions, staged by hand. Each ends with the same progress checks, audit and history check as
//! a random seed.

mod backups;
mod branches;
mod broken_drafts;
mod catching_up;
mod collections;
mod copying;
mod disks;
mod dormant;
mod draining;
mod forks;
mod given_twice;
mod growing;
mod hooks;
mod instants;
mod large_worlds;
mod late_founding;
mod lone_voter;
mod lost_disks;
mod moves;
mod near;
mod observing;
mod old_maps;
mod one_death;
mod outages;
mod overlapping;
#[cfg(debug_assertions)]
mod packing;
mod planted;
mod quiescence;
mod reseating;
mod restarts;
mod resumes;
mod retries;
mod returns;
mod rollbacks;
mod shop;
mod single_rules;
mod slots;
mod stage;
mod stand_ins;
mod successors;
mod surges;
mod unasked;
mod unruly;
mod wipes;
