//! A leader's threads, as coroutines. The seed decides which of them goes on, before and after each handler and each turn.
//!
//! So lanes take their turns in any order, and one may run its handlers while another is in the middle of its turn.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use unzoned_api::host::Logic;
use unzoned_cell::Workers;

use crate::dice::Dice;
use crate::effort;

/// As much as a test's own thread has.
const STACK_BYTES: usize = 2 << 20;
/// The most chances to give way that a thread passes up in a row. That many let it finish several lanes.
const LONGEST_RUN: u64 = 64;

type Work<'a> = &'a (dyn Fn() + 'a);

thread_local! {
    /// That of the coroutine that is running, if any.
    static YIELDER: Cell<Option<*const Yielder<(), ()>>> = const { Cell::new(None) };
    static STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// In a lane, lets any other thread go on for a while. Elsewhere it does nothing.
pub(crate) fn give_way() {
    if let Some(yielder) = YIELDER.take() {
        // SAFETY: it is set only while its coroutine runs, and lives on that one's stack.
        unsafe { &*yielder }.suspend(());
        YIELDER.set(Some(yielder));
    }
}

pub(crate) struct Interleaved {
    logic: Arc<dyn Logic>,
    threads: usize,
    /// Their own, so that the order of lanes draws nothing from the world's.
    dice: RefCell<Dice>,
    asked: Cell<u64>,
    /// At every so many questions there is only one thread, so that batches are called off.
    lapses_every: u64,
}

impl Interleaved {
    /// If work takes time, the threads share one core. The leader counts on more from each, so it is given only two.
    pub fn new(logic: Arc<dyn Logic>, seed: u64, work_takes_time: bool) -> Interleaved {
        let mut dice = Dice::new(seed);
        let threads = if work_takes_time { 2 } else { dice.pick(&[2, 3, 8]) };
        Interleaved { logic, threads, dice: dice.into(), asked: Cell::new(0), lapses_every: 3 + seed % 61 }
    }
}

impl Workers for Interleaved {
    fn threads(&self) -> usize {
        self.asked.set(self.asked.get() + 1);
        if self.asked.get().is_multiple_of(self.lapses_every) { 1 } else { self.threads }
    }

    fn run(&self, threads: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        match threads {
            1 => work(&*self.logic),
            _ => interleave(&mut self.dice.borrow_mut(), threads, &|| work(&*self.logic)),
        }
    }

    fn gives_way(&self) -> Option<fn()> {
        Some(give_way)
    }
}

/// Each thread's clock shows only its own work, and afterwards the caller's shows that of all.
fn interleave(dice: &mut Dice, threads: usize, work: Work) {
    // SAFETY: only the lifetime changes. The coroutines end here: by returning, or in a panic by being dropped, which unwinds them.
    let work = unsafe { std::mem::transmute::<Work, Work<'static>>(work) };
    let (began, mut spent) = (effort::clock(), std::time::Duration::ZERO);
    let mut running = Vec::from_iter((0..threads).map(|_| (spawn(work), began)));
    while !running.is_empty() {
        let (nth, steps) = (dice.below(running.len()), dice.scale(1..=LONGEST_RUN));
        let (thread, clock) = &mut running[nth];
        effort::set_clock(*clock);
        let has_ended = (0..steps).any(|_| thread.resume(()) == CoroutineResult::Return(()));
        *clock = effort::clock();
        if has_ended {
            let (thread, ended) = running.swap_remove(nth);
            spent += ended - began;
            STACKS.with_borrow_mut(|stacks| stacks.push(thread.into_stack()));
        }
    }
    effort::set_clock(began + spent);
}

fn spawn(work: Work<'static>) -> Coroutine<(), (), ()> {
    struct Ending;
    impl Drop for Ending {
        fn drop(&mut self) {
            YIELDER.set(None);
        }
    }
    let new = || DefaultStack::new(STACK_BYTES).expect("there is memory for a stack");
    Coroutine::with_stack(STACKS.with_borrow_mut(Vec::pop).unwrap_or_else(new), move |yielder, ()| {
        let _ending = Ending;
        YIELDER.set(Some(yielder));
        work();
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Each thread takes a number, and notes it at each of its steps.
    fn order_of(seed: u64, threads: usize, steps: usize) -> Vec<usize> {
        let (begun, order) = (Cell::new(0), RefCell::new(Vec::new()));
        interleave(&mut Dice::new(seed), threads, &|| {
            let number = begun.replace(begun.get() + 1);
            for _ in 0..steps {
                give_way();
                order.borrow_mut().push(number);
            }
        });
        order.into_inner()
    }

    #[test]
    fn every_order_of_the_threads_steps_comes_up() {
        let orders = |threads, steps| BTreeSet::from_iter((0..50_000).map(|it| order_of(it, threads, steps)));
        assert_eq!((orders(3, 1).len(), orders(2, 2).len()), (6, 6));
    }

    #[test]
    fn the_seed_alone_decides_the_order() {
        (0..20).for_each(|seed| assert_eq!(order_of(seed, 4, 50), order_of(seed, 4, 50)));
    }

    #[test]
    fn a_panic_on_one_thread_reaches_the_caller_and_ends_the_others() {
        let (steps, alive) = (Cell::new(0), Arc::new(()));
        let work = || {
            let _alive = alive.clone();
            loop {
                assert!(steps.replace(steps.get() + 1) < 500, "a broken invariant");
                give_way();
            }
        };
        let failure = crate::trace::catch(|| interleave(&mut Dice::new(0), 3, &work)).unwrap_err();
        assert!(failure.contains("a broken invariant"), "{failure}");
        assert_eq!((Arc::strong_count(&alive), YIELDER.get()), (1, None));
    }
}
