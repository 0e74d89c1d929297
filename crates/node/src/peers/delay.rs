//! A simulated network's delay: holds what has arrived from each node for a while, and keeps its order.
//!
//! It has a thread of its own, because tokio's timers have steps of 1 ms, which is as long as the delays that
//! matter. Sockets are written and read as without it, and any number of packets can be under way at once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use unzoned_api::host::SaltedMap;
use unzoned_cell::NodeId;

use crate::threads::SpawnOwn;

pub struct DelayLine<T> {
    one_way: RangeInclusive<Duration>,
    held: Mutex<Held<T>>,
    /// Something is due before all that the thread knew of.
    sooner: Condvar,
}

impl<T: Send + 'static> DelayLine<T> {
    /// `release` is called on the line's thread, which never ends.
    pub fn start(
        one_way: RangeInclusive<Duration>,
        release: impl Fn(NodeId, T) + Send + 'static,
    ) -> std::io::Result<Arc<DelayLine<T>>> {
        let line = Arc::new(DelayLine { one_way, held: Mutex::new(Held::new()), sooner: Condvar::new() });
        let ours = line.clone();
        std::thread::Builder::new().name("peers-delay".into()).spawn_own(move || ours.run(release))?;
        Ok(line)
    }

    /// When something that arrives now is due. Ask once for all that came in one read, as a network would delay
    /// it: with a draw for each packet, most would wait for the slowest.
    pub fn draw(&self) -> Instant {
        Instant::now() + rand::random_range(self.one_way.clone())
    }

    pub fn hold(&self, from: NodeId, due: Instant, item: T) {
        if self.held.lock().push(from, due, item) {
            self.sooner.notify_one();
        }
    }

    fn run(&self, release: impl Fn(NodeId, T)) {
        // Linux otherwise lets each wait run 50 µs over.
        #[cfg(target_os = "linux")]
        let _best_effort = rustix::thread::set_current_timer_slack(Some(std::num::NonZero::<u64>::MIN));
        crate::priority::wake_promptly();
        let (mut held, mut due) = (self.held.lock(), Vec::new());
        loop {
            let now = Instant::now();
            due.extend(std::iter::from_fn(|| held.pop(now)));
            if !due.is_empty() {
                MutexGuard::unlocked(&mut held, || {
                    due.drain(..).for_each(|(from, item)| release(from, item))
                });
            } else if let Some(next) = held.next_due() {
                self.sooner.wait_until(&mut held, next);
            } else {
                self.sooner.wait(&mut held);
            }
        }
    }
}

struct Held<T> {
    /// By when they are due, and then by when they came.
    items: BTreeMap<(Instant, u64), (NodeId, T)>,
    pushed: u64,
    last_due: SaltedMap<NodeId, Instant>,
}

impl<T> Held<T> {
    fn new() -> Held<T> {
        Held { items: BTreeMap::new(), pushed: 0, last_due: SaltedMap::default() }
    }

    /// True if it is the next to be due.
    fn push(&mut self, from: NodeId, due: Instant, item: T) -> bool {
        let due = *self.last_due.entry(from).and_modify(|last| *last = due.max(*last)).or_insert(due);
        let is_next = self.next_due().is_none_or(|next| due < next);
        self.pushed += 1;
        self.items.insert((due, self.pushed), (from, item));
        is_next
    }

    fn next_due(&self) -> Option<Instant> {
        self.items.first_key_value().map(|(&(due, _), _)| due)
    }

    fn pop(&mut self, now: Instant) -> Option<(NodeId, T)> {
        self.items.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_packet_holds_up_its_own_link_and_no_other() {
        let (mut held, start) = (Held::new(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        let [a, b] = [NodeId(1), NodeId(2)];
        let is_next = [(a, 5, "slow"), (a, 2, "behind it"), (b, 3, "elsewhere")]
            .map(|(from, ms, name)| held.push(from, at(ms), name));
        assert_eq!(is_next, [true, false, true]);
        let mut released = |ms| Vec::from_iter(std::iter::from_fn(|| held.pop(at(ms))).map(|(_, name)| name));
        assert!(released(2).is_empty());
        assert_eq!(released(4), ["elsewhere"]);
        assert_eq!(released(5), ["slow", "behind it"]);
    }

    #[test]
    fn everything_comes_out_in_order_and_nothing_before_it_is_due() {
        let (sender, released) = std::sync::mpsc::channel();
        let release = move |_, item| sender.send((item, Instant::now())).unwrap();
        let line = DelayLine::start(Duration::from_micros(300)..=Duration::from_millis(2), release).unwrap();
        for number in 0..10_000 {
            let due = line.draw();
            line.hold(NodeId(1), due, (number, due));
        }
        for (expected, ((number, due), at)) in (0..10_000).zip(released) {
            assert!(number == expected && at >= due, "{number} came in the place of {expected}, or early");
        }
    }
}
