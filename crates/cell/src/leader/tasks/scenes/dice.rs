//! What a handler is given by chance, in each way of running it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use unzoned_api::host::{Call, Host, Logic, Rejection, TIMER_KIND, Timer};
use unzoned_api::{Key, code};

use super::{lead, send};
use crate::leader::inbox::Inbox;
use crate::leader::testing::{A, Bench, Game};
use crate::state::books::Alarm;
use crate::wire::errand::Errand;
use crate::{Event, Workers};

struct OneThread(Arc<dyn Logic>);

impl Workers for OneThread {
    fn threads(&self) -> usize {
        2
    }

    fn run(&self, _: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        work(&*self.0)
    }
}

fn in_batches(game: &Arc<dyn Logic>) -> Bench {
    let mut bench = Bench::new(A);
    bench.cx.workers = Some(Box::new(OneThread(game.clone())));
    bench.cx.config.thread_work = Duration::ZERO;
    bench
}

/// A game that notes its seeds, and is refused by the runtime.
fn noting_seeds() -> (Arc<dyn Logic>, Arc<Mutex<Vec<u64>>>) {
    let seeds = Arc::<Mutex<Vec<u64>>>::default();
    let noted = seeds.clone();
    let game = Game(move |call: &Call, _: &mut dyn Host| {
        noted.lock().push(call.seed);
        Err(Rejection::new(code::OUTDATED, ""))
    });
    (Arc::new(game), seeds)
}

#[test]
fn a_task_has_the_same_dice_under_any_leader_alone_or_in_a_batch() {
    let (game, seeds) = noting_seeds();
    let mut benches = [Bench::new(A), Bench::new(A), in_batches(&game)];
    for (leader, bench) in (0..).zip(&mut benches) {
        lead(bench, &game, leader, |it| send(it, (1, 5, "loot", b"chest")));
    }
    assert_eq!(benches[2].cx.counters.get(Event::TasksInParallel), 1);
    let seeds = seeds.lock();
    assert_eq!(*seeds, [seeds[0]; 3]);
}

#[test]
fn no_other_task_and_no_other_world_has_a_tasks_dice() {
    let (game, seeds) = noting_seeds();
    let cases: [(u128, (_, _, _, &[u8])); 7] = [
        (0, (1, 1, "loot", b"chest")),
        (1, (1, 1, "loot", b"chest")),
        (0, (2, 1, "loot", b"chest")),
        (0, (1, 2, "loot", b"chest")),
        (0, (1, 1, "peek", b"chest")),
        (0, (1, 1, "loot", b"vault")),
        (0, (1, 1, "lootc", b"hest")),
    ];
    for (secret, task) in cases {
        let mut bench = Bench::new(A);
        bench.cx.config.secret = secret;
        lead(&mut bench, &game, 1, |it| send(it, task));
    }
    assert_eq!(BTreeSet::from_iter(seeds.lock().iter()).len(), cases.len());
}

#[test]
fn a_timer_that_is_put_off_keeps_its_dice_and_its_next_run_has_others() {
    let (game, seeds) = noting_seeds();
    lead(&mut Bench::new(A), &game, 1, |Inbox(dispatch)| {
        for due_ms in [1, 1, 2] {
            let (key, (name, args, caller)) = (Key::new(TIMER_KIND, "~0.1"), Default::default());
            let timer = Timer { name, args, caller, due_ms, period_ms: Some(1), skips: false };
            dispatch.objects.write(dispatch.cx.now.time, key.clone(), Some(timer.to_value()));
            dispatch.enqueue(Errand::Alarm { alarm: Alarm { due_ms, key }, set_by: A }, 0);
            dispatch.work();
        }
    });
    let [first, again, next] = seeds.lock()[..] else { panic!("it runs three times") };
    assert!(first == again && again != next);
}
