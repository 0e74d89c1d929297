//! Real node processes, given what they should never be given.

mod abandoned;
mod bad_input;
mod clocks;
mod closing;
mod damage;
mod dice;
mod discretion;
mod disks;
mod game;
mod hoarders;
mod hooks;
mod logging;
mod login;
mod losses;
mod proof;
mod resumed;
mod runaways;
mod sessions;
mod stuck;
mod world;
