//! Real node processes, given what they should never be given.

mod bad_input;
mod disks;
mod game;
mod hoarders;
mod hooks;
mod login;
mod proof;
mod resumed;
mod runaways;
mod sessions;
mod stuck;
mod world;
