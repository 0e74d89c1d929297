//! A thread that takes one kind of work off a busy replica's own. It exists only while it has some.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::threads::SpawnOwn;

const ENDS_AFTER: Duration = Duration::from_secs(5);
/// With this many items queued, the replica waits.
const MAX_QUEUED: usize = 64;
const STACK_BYTES: usize = 2 << 20;
/// An object of 1 MiB may be a list of a million links, and to drop it takes a frame for each. Only what is touched takes
/// memory, but all of it counts against a limit on the process's data.
const FREEING_STACK_BYTES: usize = 256 << 20;

pub struct Stage<T>(Arc<Shared<T>>);

/// Takes the next item, if one is queued.
pub type More<'a, T> = &'a dyn Fn() -> Option<T>;
type Work<T> = dyn Fn(T, More<T>) + Send + Sync;

struct Shared<T> {
    name: String,
    stack_bytes: usize,
    work: Box<Work<T>>,
    state: Mutex<State<T>>,
    change: Condvar,
}

struct State<T> {
    queue: VecDeque<T>,
    has_thread: bool,
    is_working: bool,
}

impl<T: Send + 'static> Stage<T> {
    pub fn new(name: String, work: impl Fn(T) + Send + Sync + 'static) -> Stage<T> {
        Stage::merging(name, move |item, _| work(item))
    }

    /// For work that can take in later items as it goes.
    pub fn merging(name: String, work: impl Fn(T, More<T>) + Send + Sync + 'static) -> Stage<T> {
        Stage::with_stack(name, STACK_BYTES, Box::new(work))
    }

    /// For dropping a game's objects.
    pub fn freeing(name: String) -> Stage<T> {
        Stage::with_stack(name, FREEING_STACK_BYTES, Box::new(|item, _| drop(item)))
    }

    fn with_stack(name: String, stack_bytes: usize, work: Box<Work<T>>) -> Stage<T> {
        let state = Mutex::new(State { queue: VecDeque::new(), has_thread: false, is_working: false });
        Stage(Arc::new(Shared { name, stack_bytes, work, state, change: Condvar::new() }))
    }

    /// Whether all that was pushed is done.
    pub fn is_idle(&self) -> bool {
        let state = self.0.state.lock();
        state.queue.is_empty() && !state.is_working
    }

    /// Items are worked on in order.
    pub fn push(&self, item: T) {
        let (shared, mut state) = (self.0.clone(), self.0.state.lock());
        self.0.change.wait_while(&mut state, |state| state.queue.len() >= MAX_QUEUED);
        let spawn = || {
            std::thread::Builder::new()
                .name(self.0.name.clone())
                .stack_size(self.0.stack_bytes)
                .spawn_own(move || shared.serve())
        };
        state.has_thread = state.has_thread || spawn().is_ok();
        if !state.has_thread {
            return (self.0.work)(item, &|| None);
        }
        state.queue.push_back(item);
        drop(state);
        self.0.change.notify_all();
    }
}

impl<T> Shared<T> {
    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            self.change.wait_while_for(&mut state, |state| state.queue.is_empty(), ENDS_AFTER);
            let Some(item) = state.queue.pop_front() else { break };
            state.is_working = true;
            MutexGuard::unlocked(&mut state, || {
                self.change.notify_all();
                (self.work)(item, &|| self.pop())
            });
            state.is_working = false;
        }
        state.has_thread = false;
    }

    fn pop(&self) -> Option<T> {
        let item = self.state.lock().queue.pop_front();
        item.inspect(|_| _ = self.change.notify_all())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_items_than_the_queue_holds_are_all_worked_on_in_order() {
        let (sender, done) = std::sync::mpsc::channel();
        let stage = Stage::new("test".into(), move |item| sender.send(item).unwrap());
        (0..10 * MAX_QUEUED).for_each(|item| stage.push(item));
        assert!(done.iter().take(10 * MAX_QUEUED).eq(0..10 * MAX_QUEUED));
    }

    #[test]
    fn work_that_takes_in_later_items_misses_none_and_keeps_their_order() {
        let (sender, done) = std::sync::mpsc::channel();
        let stage = Stage::merging("test".into(), move |first, more| {
            [first].into_iter().chain(std::iter::from_fn(more)).for_each(|item| sender.send(item).unwrap())
        });
        (0..10 * MAX_QUEUED).for_each(|item| stage.push(item));
        assert!(done.iter().take(10 * MAX_QUEUED).eq(0..10 * MAX_QUEUED));
    }

    #[test]
    fn a_long_linked_list_can_be_dropped() {
        struct Link(#[expect(dead_code)] Option<Arc<Link>>);
        let (sender, done) = std::sync::mpsc::channel::<()>();
        let list = (0..500_000).fold(Link(None), |rest, _| Link(Some(Arc::new(rest))));
        // The sender is dropped after the list.
        Stage::freeing("test".into()).push((list, sender));
        assert!(done.recv().is_err());
    }
}
