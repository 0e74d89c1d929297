//! The features that every game has. Each registers its own tasks and settings. Others come with what a game adds.

use super::Handlers;
use crate::{accounts, channels, events, mend, outside, watch, which_world};

impl Handlers {
    /// A game with no tasks.
    pub fn new() -> Handlers {
        let mut handlers = Handlers::bare();
        for register in [
            watch::register,
            accounts::register,
            events::register,
            outside::register,
            channels::register,
            mend::register,
            which_world::register,
        ] {
            register(&mut handlers);
        }
        handlers
    }
}

impl Default for Handlers {
    fn default() -> Handlers {
        Handlers::new()
    }
}
