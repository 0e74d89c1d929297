//! Tells the node's own threads from those that a game has started. Only a panic on one of its own stops the node, so
//! start every thread and every runtime through this file.

use std::cell::Cell;
use std::thread::{Builder, JoinHandle};

use tokio::runtime::Runtime;

thread_local! {
    static IS_OWN: Cell<bool> = const { Cell::new(false) };
}

/// Makes this thread one of the node's own.
pub fn adopt() {
    IS_OWN.set(true);
}

pub fn is_own() -> bool {
    IS_OWN.get()
}

pub trait SpawnOwn {
    fn spawn_own(self, work: impl FnOnce() + Send + 'static) -> std::io::Result<JoinHandle<()>>;
}

impl SpawnOwn for Builder {
    fn spawn_own(self, work: impl FnOnce() + Send + 'static) -> std::io::Result<JoinHandle<()>> {
        self.spawn(|| {
            adopt();
            work()
        })
    }
}

/// It runs on the thread that drives it, and starts others only for work that blocks.
pub fn runtime() -> std::io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.on_thread_start(adopt).on_thread_park(crate::moderation::rest_if_thick).enable_all().build()
}
