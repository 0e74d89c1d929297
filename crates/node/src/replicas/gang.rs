//! Threads that sleep until one other thread calls them to help with its work.
//!
//! Unlike a general pool's, they never yield their cores while they look for work. Linux then puts a thread behind
//! whatever else wants that core, for longer than a whole batch takes. See journal/175-the-scheduler.md.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The others are about to finish, and a thread that sleeps takes longer than that to wake.
const SPINS_FOR: Duration = Duration::from_micros(300);
/// In a virtual machine, to wake a thread on an idle core takes as long as several tasks. So each wakes only a few.
const WAKES_EACH: usize = 3;

type Work<'a> = &'a (dyn Fn(usize) + Sync);

#[derive(Default)]
pub struct Gang(Contract);

/// The members leave once any of these is dropped.
#[derive(Default)]
pub struct Contract(Arc<Hall>);

#[derive(Default)]
struct Hall {
    call: Mutex<Call>,
    called: Condvar,
    /// How many are in the work. It changes only under the lock.
    working: AtomicUsize,
    finished: Condvar,
}

#[derive(Default)]
struct Call {
    work: Option<Work<'static>>,
    /// How many more may join, and how many of those nobody has woken.
    places: usize,
    unwoken: usize,
    is_over: bool,
}

impl Gang {
    /// What a new member's thread should run. It gives its number to all work.
    pub fn member(&self, number: usize) -> impl FnOnce() + Send + 'static {
        let hall = self.0.0.clone();
        move || hall.serve(number)
    }

    pub fn contract(&self) -> Contract {
        Contract(self.0.0.clone())
    }

    /// Runs `own`, and meanwhile has up to so many members call `work`. It waits only for those that have begun.
    pub fn run(&mut self, members: usize, work: Work, own: impl FnOnce()) {
        // SAFETY: only the lifetime changes. A member uses the work only while it counts as working, and `Ending` takes the
        // work away and waits for those, even in a panic. `&mut self` keeps any other call out meanwhile.
        let work = unsafe { std::mem::transmute::<Work, Work<'static>>(work) };
        let Gang(Contract(hall)) = self;
        let _ending = Ending(hall);
        let mut call = hall.lock();
        *call = Call { work: Some(work), places: members, unwoken: members, ..*call };
        hall.wake_some(call);
        own();
    }
}

impl Drop for Contract {
    fn drop(&mut self) {
        self.0.lock().is_over = true;
        self.0.called.notify_all();
    }
}

impl Hall {
    fn lock(&self) -> MutexGuard<'_, Call> {
        self.call.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wake_some(&self, mut call: MutexGuard<Call>) {
        let some = call.unwoken.min(WAKES_EACH);
        call.unwoken -= some;
        drop(call);
        (0..some).for_each(|_| self.called.notify_one());
    }

    fn serve(&self, number: usize) {
        loop {
            let call = self.called.wait_while(self.lock(), |call| call.places == 0 && !call.is_over);
            let mut call = call.unwrap_or_else(PoisonError::into_inner);
            let Some(work) = call.work.filter(|_| !call.is_over) else { return };
            call.places -= 1;
            self.working.fetch_add(1, Relaxed);
            self.wake_some(call);
            work(number);
            let call = self.lock();
            if self.working.fetch_sub(1, Relaxed) == 1 && call.work.is_none() {
                self.finished.notify_one();
            }
        }
    }
}

struct Ending<'a>(&'a Hall);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        let (Ending(hall), began) = (self, Instant::now());
        let is_busy = || hall.working.load(Relaxed) > 0;
        let mut call = hall.lock();
        *call = Call { is_over: call.is_over, ..Call::default() };
        drop(call);
        while is_busy() && began.elapsed() < SPINS_FOR {
            std::hint::spin_loop();
        }
        drop(hall.finished.wait_while(hall.lock(), |_| is_busy()));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use super::*;

    #[test]
    fn all_who_are_called_come_and_a_run_ends_only_after_their_work() {
        let mut gang = Gang::default();
        let threads = Vec::from_iter((0..11).map(|number| thread::spawn(gang.member(number))));
        for members in (0..500).map(|round| round % 12) {
            let (all_in, done) = (Barrier::new(members + 1), AtomicUsize::new(0));
            let work = |_| {
                all_in.wait();
                thread::yield_now();
                done.fetch_add(1, Relaxed);
            };
            gang.run(members, &work, || _ = all_in.wait());
            assert_eq!(done.into_inner(), members);
        }
        drop(gang);
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    }

    #[test]
    fn members_can_be_sent_away_though_their_gang_is_never_dropped() {
        let gang = Gang::default();
        let member = thread::spawn(gang.member(0));
        drop(gang.contract());
        member.join().unwrap();
    }

    #[test]
    fn a_gang_that_was_sent_away_is_not_called_back_by_the_beginning_or_the_end_of_a_run() {
        let mut gang = Gang::default();
        drop(gang.contract());
        gang.run(1, &|_| {}, || {});
        assert!(gang.0.0.lock().is_over);
        gang.member(0)();
    }

    #[test]
    fn a_member_that_comes_too_late_is_not_waited_for_and_finds_no_work() {
        let mut gang = Gang::default();
        let late = gang.member(0);
        gang.run(1, &|_| panic!("the run is over"), || {});
        let late = thread::spawn(late);
        drop(gang);
        late.join().unwrap();
    }
}
