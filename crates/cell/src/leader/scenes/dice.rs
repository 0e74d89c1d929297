//! What a handler is given by chance, in each way of running it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Origin, Rejection, TIMER_KIND, Timer, Value};
use unzoned_api::{Handlers, Key, Ref, Tx, code, task};

use super::{ask, lead, mail_of, open, send};
use crate::leader::inbox::Inbox;
use crate::leader::testing::{A, B, Bench, Game, OneThread};
use crate::request::Outcome;
use crate::state::books::Alarm;
use crate::wire::errand::Errand;
use crate::wire::mail::{Hint, Location, Read, ReadTicket};
use crate::{Event, SlotMap};

type Noted<T> = Arc<Mutex<Vec<T>>>;

fn in_batches(game: &Arc<dyn Logic>) -> Bench {
    let mut bench = Bench::new(A);
    bench.cx.workers = Some(Box::new(OneThread(game.clone())));
    bench.cx.config.thread_work = Duration::ZERO;
    bench
}

/// A game that notes its seeds, and is refused by the runtime.
fn noting_seeds() -> (Arc<dyn Logic>, Noted<u64>) {
    let seeds = Arc::<Mutex<Vec<u64>>>::default();
    let noted = seeds.clone();
    let game = Game(move |call: &Call, _: &mut dyn Host| {
        noted.lock().push(call.seed.get());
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

fn different_seeds(arguments: &[&[u8]]) -> usize {
    let (game, seeds) = noting_seeds();
    for args in arguments {
        lead(&mut Bench::new(A), &game, 1, |it| send(it, (1, 1, "loot", args)));
    }
    BTreeSet::from_iter(seeds.lock().iter()).len()
}

#[test]
fn a_task_that_is_encoded_afresh_keeps_its_dice() {
    assert_eq!(different_seeds(&[b"", b"\xc0", b"\x80", b"\xde\0\0"]), 1);
    let (x, y) = (&b"\xa1x\x01"[..], &b"\xa1y\xca\x3f\0\0\0"[..]);
    let (long_x, long_y) = (&b"\xd9\x01x\xd1\0\x01"[..], &b"\xa1y\xcb\x3f\xe0\0\0\0\0\0\0"[..]);
    for outside in [&b"\x82"[..], b"\x81\xa2to\x91\x82"] {
        let all = [[outside, x, y], [outside, y, x], [outside, long_y, long_x]].map(|it| it.concat());
        assert_eq!(different_seeds(&all.each_ref().map(Vec::as_slice)), 1);
    }
}

#[test]
fn arguments_that_a_handler_can_tell_apart_have_other_dice() {
    let (deep, deeper) = ([0x91; 60_000], [0x91; 60_001]);
    let all: [&[u8]; 8] = [
        b"\x82\xa1x\x01\xa1y\x02",
        b"\x82\xa1x\x02\xa1y\x01",
        b"\x82\xa1x\x01\xa1x\x02",
        b"\x82\xa1x\x02\xa1x\x01",
        b"\x81\xa1x\x92\x01\x02",
        b"\x81\xa1x\x92\x02\x01",
        &deep,
        &deeper,
    ];
    assert_eq!(different_seeds(&all), all.len());
}

#[test]
fn a_timer_that_is_put_off_keeps_its_dice_and_its_next_run_has_others() {
    let (game, seeds) = noting_seeds();
    lead(&mut Bench::new(A), &game, 1, |Inbox(dispatch)| {
        for due_ms in [1, 1, 2] {
            let (key, (name, args, caller)) = (Key::new(TIMER_KIND, "~0.1"), Default::default());
            let timer =
                Timer { name, args, caller, due_ms, period_ms: Some(1), skips: false, unrun: Vec::new() };
            dispatch.objects.write(dispatch.cx.now.time, key.clone(), Some(timer.to_value()));
            dispatch.enqueue(Errand::Alarm { alarm: Alarm { due_ms, key }, set_by: A, is_early: false }, 0);
            dispatch.work();
        }
    });
    let [first, again, next] = seeds.lock()[..] else { panic!("it runs three times") };
    assert!(first == again && again != next);
}

#[derive(unzoned_api::Object, serde::Serialize, serde::Deserialize, Clone)]
struct Sword;

/// Its home is [`B`].
fn far_sword() -> Ref<Sword> {
    let homes = SlotMap::founded(3);
    (0u64..).map(Ref::<Sword>::named).find(|it| homes.holder(it.key().slot()) == B).unwrap()
}

#[task]
fn loot(tx: &mut Tx) -> unzoned_api::Result<bool> {
    Ok(tx.rng().random_bool(0.5) && tx.try_read(far_sword())?.is_none())
}

#[task]
fn look_and_loot(tx: &mut Tx) -> unzoned_api::Result<bool> {
    Ok(tx.try_read(far_sword())?.is_none() && tx.rng().random_bool(0.5))
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    Nothing,
    /// The players' cell sends no probes, so only their deadline ends the tasks.
    Slow,
    Silent,
    /// And once its request is refused, a player sends `$expired` in its place.
    SilentAndGivenUp,
}

/// Twenty players each send a task until it commits, and [`B`] hears nothing of it for 20 s. Returns who has won, and how many
/// tasks were rejected.
fn play(name: &str, trouble: Trouble) -> (Vec<bool>, u64) {
    let game: Arc<dyn Logic> = Arc::new(Handlers::new().task(loot).task(look_and_loot));
    let (mut home, mut wins) = (Bench::new(A), Vec::new());
    let again = if trouble == Trouble::SilentAndGivenUp { "$expired" } else { name };
    lead(&mut Bench::new(B), &game, 1, |far| {
        far.0.objects.note_absent(far.0.cx.now.time, far_sword().key());
        lead(&mut home, &game, 1, |near| {
            for player in 0..20 {
                let (mut outcomes, mut seq) = (Vec::new(), 1);
                open(near, player, seq);
                ask(near, 0, (player, seq, name, b""));
                let reply = (0..1000).find_map(|round| {
                    for outcome in std::mem::take(&mut outcomes) {
                        match outcome {
                            Outcome::Finished { answer: Ok(reply), .. } => return Some(reply),
                            Outcome::Finished { seq: used_up, .. } if used_up == seq => {
                                seq += 1;
                                ask(near, round, (player, seq, name, b""));
                            }
                            Outcome::Busy { .. } => ask(near, round, (player, seq, again, b"")),
                            _ => {}
                        }
                    }
                    let sent = mail_of(near, &mut outcomes).into_iter();
                    sent.filter(|_| round >= 200 || trouble == Trouble::Nothing)
                        .for_each(|mail| far.handle_mail(mail));
                    mail_of(far, &mut outcomes).into_iter().for_each(|mail| near.handle_mail(mail));
                    for now in [&mut near.0.cx.now, &mut far.0.cx.now] {
                        now.time = now.time + Duration::from_millis(100);
                    }
                    if trouble != Trouble::Slow {
                        near.0.peers.sweep(near.0.cx, near.0.objects);
                    }
                    near.0.sweep();
                    None
                });
                wins.push(reply.expect("it commits in the end")[..] == [0xc3]);
            }
        })
    });
    (wins, home.cx.counters.get(Event::TasksRejected))
}

#[test]
fn the_same_players_win_though_the_prize_is_out_of_reach_for_a_while() {
    let (fair, _) = play("loot", Trouble::Nothing);
    assert!(fair.contains(&true) && fair.contains(&false));
    for trouble in [Trouble::Slow, Trouble::Silent] {
        assert_eq!(play("loot", trouble).0, fair, "they roll afresh");
    }
}

#[test]
fn a_task_that_rolls_only_once_it_has_its_objects_is_rejected_while_they_are_out_of_reach() {
    for trouble in [Trouble::Slow, Trouble::Silent] {
        assert!(play("look_and_loot", trouble).1 > 0);
    }
}

#[test]
fn players_cannot_choose_their_rolls_by_giving_up_those_that_wait() {
    let [fair, chosen] = [Trouble::Nothing, Trouble::SilentAndGivenUp].map(|it| play("loot", it).0);
    assert_eq!(fair, chosen, "they have chosen");
}

/// A game that inserts two swords, and notes their names whenever it has been given the first.
fn forging() -> (Arc<dyn Logic>, Noted<Option<Key>>) {
    let names = Arc::<Mutex<Vec<_>>>::default();
    let noted = names.clone();
    let handlers = Handlers::new().on_new_world(move |tx| {
        let swords = [Ok(tx.insert(Sword)?), tx.insert(Sword)];
        noted.lock().extend(swords.map(|it| Some(it.ok()?.key().clone())));
        Ok(())
    });
    let game = move |call: &Call, host: &mut dyn Host| {
        handlers.run(&Call { origin: Origin::NewWorld, ..*call }, host)
    };
    (Arc::new(Game(game)), names)
}

#[track_caller]
fn assert_all_differ(names: &[Option<Key>]) {
    assert!(
        names.len() >= 2 && BTreeSet::from_iter(names.iter().flatten()).len() == names.len(),
        "{names:?}"
    );
}

#[test]
fn a_task_in_a_batch_is_given_no_name_twice() {
    let (game, names) = forging();
    lead(&mut in_batches(&game), &game, 1, |it| send(it, (1, 1, "forge", b"")));
    assert_all_differ(&names.lock());
}

#[test]
fn a_remote_read_is_given_no_name_twice() {
    let ((game, names), key) = (forging(), Key::from("x/~0.1"));
    let (ticket, (name, args, caller)) = (ReadTicket { session: key.clone(), number: 1 }, Default::default());
    let read = Read { by: B, ticket, key, hops: 0, name, args, caller, origin: Origin::Player, seed: 1 };
    lead(&mut Bench::new(A), &game, 1, |it| it.0.board(crate::leader::batch::Passenger::Read(read)));
    assert_all_differ(&names.lock());
}

#[test]
fn a_task_that_travels_keeps_the_name_that_it_was_given() {
    let (mut home, mut host, names) = (Bench::new(A), Bench::new(B), Arc::<Mutex<Vec<Key>>>::default());
    let boss =
        (0..).map(|n| Key::new("boss", &n.to_string())).find(|it| home.objects.draft.home(it) == B).unwrap();
    let (noted, key) = (names.clone(), boss.clone());
    let game: Arc<dyn Logic> = Arc::new(Game(move |_: &Call, cell: &mut dyn Host| {
        let sword = cell.mint("sword");
        noted.lock().push(sword.clone());
        drop(cell.get(&key, Access::Write));
        Ok(Effects { writes: vec![(sword, Some(Value::new("sharp".into())))], ..Effects::default() })
    }));
    let deliver = |from: &mut Bench, to: &mut Inbox| {
        from.commit();
        from.sent().into_iter().for_each(|(_, mail)| to.handle_mail(mail));
    };
    host.objects.write(host.cx.now.time, boss.clone(), Some(Value::new("heavy".into())));
    let location = Location { owner: B, weight: 1000.0, read_mostly: false };
    host.peers.hint(A, Hint::Location { key: boss, location });
    lead(&mut home, &game, 1, |it| {
        deliver(&mut host, it);
        send(it, (1, 1, "hit", b""));
    });
    lead(&mut host, &game, 1, |it| deliver(&mut home, it));
    lead(&mut home, &game, 1, |it| deliver(&mut host, it));
    assert_eq!(host.cx.counters.get(Event::VisitsServedAtOnce), 1);
    let names = names.lock();
    assert_eq!(names[..], [names[0].clone(), names[0].clone()]);
    assert!(home.objects.get(&names[0], Access::Write).is_some_and(Option::is_some));
}
