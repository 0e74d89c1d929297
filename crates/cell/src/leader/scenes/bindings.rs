//! Tasks that draw, and then cannot finish: [they are bound](crate::leader::run::binding), up to a limit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::Rng;
use unzoned_api::host::{
    Access, Call, Effects, Host, Logic, Origin, Rejection, USAGE_KIND, Value, key_of_id,
};
use unzoned_api::{Handlers, Key, Tx, code};

use super::{GATEWAY, ask, lead, mail_of, open, session_of};
use crate::leader::batch::Passenger;
use crate::leader::inbox::Inbox;
use crate::leader::testing::{A, B, Bench, Game, x};
use crate::request::{Connection, Identity, Outcome, Request, Seq, TaskRef, Work};
use crate::state::books::Tenure;
use crate::state::session::Session;
use crate::wire::errand::Errand;
use crate::wire::mail::{Hint, Location, Read, ReadTicket, Unnumbered};
use crate::{Event, Fullness, SlotMap};

/// Its home is this cell.
fn object_in(cell: crate::CellId, kind: &str) -> Key {
    let homes = SlotMap::founded(3);
    (0..).map(|n| Key::new(kind, &n.to_string())).find(|it| homes.holder(it.slot()) == cell).unwrap()
}

/// Every task replies with its roll. `hit` adds that to the boss, and `visit` needs the inn before it draws.
/// `fine` is a `hit` that is rejected in the end, and `stab` one that asks for the boss before it draws.
fn play(call: &Call, host: &mut dyn Host) -> Result<Effects, Rejection> {
    let missing = |_| Rejection::new(code::REJECTED, "missing");
    if call.name == "visit" {
        host.get(&object_in(B, "inn"), Access::Write).map_err(missing)?;
    }
    if call.name == "stab" {
        host.get(&object_in(B, "boss"), Access::Write).map_err(missing)?;
    }
    let roll = match call.name {
        "walk" => 0,
        "pay" => call.seed.get(),
        _ => call.seed.draw(),
    };
    let mut effects = Effects { reply: roll.to_le_bytes().to_vec().into(), ..Effects::default() };
    if ["hit", "visit", "pay", "fine", "stab"].contains(&call.name) {
        let boss = if call.name == "visit" { object_in(A, "boss") } else { object_in(B, "boss") };
        let before = host.get(&boss, Access::Write).map_err(missing)?;
        let after = [before.as_ref().map_or(&[][..], |it| it.bytes()), &effects.reply].concat();
        effects.writes.push((boss, Some(Value::new(after.into()))));
    }
    if call.name == "fine" { Err(Rejection::new(code::REJECTED, "fined")) } else { Ok(effects) }
}

/// The players' cell, and the boss's.
struct Pair<'p, 'a, 'b> {
    near: &'p mut Inbox<'a>,
    far: &'p mut Inbox<'b>,
    /// How many handlers have run.
    runs: &'p AtomicUsize,
}

fn with_pair(max_waiting: usize, scene: impl FnOnce(&mut Pair)) {
    let (runs, mut home) = (Arc::<AtomicUsize>::default(), Bench::new(A));
    let counted = runs.clone();
    let game: Arc<dyn Logic> = Arc::new(Game(move |call: &Call, host: &mut dyn Host| {
        counted.fetch_add(1, Relaxed);
        play(call, host)
    }));
    home.cx.config.max_waiting = max_waiting;
    lead(&mut Bench::new(B), &game, 1, |far| {
        far.0.objects.note_absent(far.0.cx.now.time, &object_in(B, "boss"));
        lead(&mut home, &game, 1, |near| scene(&mut Pair { near, far, runs: &runs }))
    });
}

impl Pair<'_, '_, '_> {
    /// Lets so many tenths of a second pass. Unless they `are_linked`, the players' cell is not heard.
    fn pass(&mut self, tenths: usize, are_linked: bool) -> Vec<Outcome> {
        let (Pair { near, far, .. }, mut outcomes) = (self, Vec::new());
        for _ in 0..tenths {
            let sent = mail_of(near, &mut outcomes).into_iter();
            sent.filter(|_| are_linked).for_each(|mail| far.handle_mail(mail));
            mail_of(far, &mut outcomes).into_iter().for_each(|mail| near.handle_mail(mail));
            for now in [&mut near.0.cx.now, &mut far.0.cx.now] {
                (now.time, now.wall_us) = (now.time + Duration::from_millis(100), now.wall_us + 100_000);
            }
            near.0.peers.sweep(near.0.cx, near.0.objects);
            near.0.sweep();
            near.0.ring(true);
            far.0.sweep();
            far.0.ring(true);
        }
        outcomes
    }

    /// A new player sends its first task.
    fn join(&mut self, player: u64, name: &str) {
        open(self.near, player, 1);
        ask(self.near, 1, (player, 1, name, b""));
    }

    /// The same with an id. All players have one account.
    fn join_with_id(&mut self, player: u64, name: &str, id: &str) {
        let identity = Identity { account: usage().name().into(), operator: false };
        let session = Session::new(identity, Connection { gateway: GATEWAY, number: player }, 0, 1);
        self.near.0.objects.write(self.near.0.cx.now.time, session_of(player), Some(session.to_value()));
        let tasks = [TaskRef { seq: 1, name, args: b"\x80", id: Some(id) }.into()].into();
        self.request(player, Work::Tasks { session: session_of(player), epoch: 1, ack: 0, tasks, spared: 0 });
    }

    /// Nothing here reads a disk, so the players' cell must be told that an object of its own is not there.
    fn note_absent(&mut self, key: &Key) {
        self.near.0.objects.note_absent(self.near.0.cx.now.time, key);
    }

    fn request(&mut self, connection: u64, work: Work) {
        let connection = Connection { gateway: GATEWAY, number: connection };
        self.near.0.enqueue(Errand::Request(Request { connection, ticket: 1, born_us: 1, work }), 1);
    }

    fn set_fullness(&mut self, fullness: Fullness) {
        self.near.0.cx.set_fullness(fullness);
        self.far.0.cx.set_fullness(fullness);
    }

    fn value(&self, key: &Key) -> Option<Value> {
        [&self.near.0, &self.far.0].into_iter().find_map(|it| it.objects.get(key, Access::Read))?.clone()
    }

    fn is_bound(&self, player: u64) -> bool {
        self.value(&session_of(player))
            .and_then(|it| Session::from_value(&it))
            .is_some_and(|it| it.bound().is_some())
    }

    /// The rolls that have taken effect.
    fn damage(&self, cell: crate::CellId) -> Vec<u8> {
        self.value(&object_in(cell, "boss")).map_or(Vec::new(), |it| it.bytes().to_vec())
    }
}

fn replies(outcomes: &[Outcome]) -> Vec<Vec<u8>> {
    let reply = |outcome: &Outcome| match outcome {
        Outcome::Finished { answer, .. } => Some(answer.as_ref().expect("none is rejected").to_vec()),
        _ => None,
    };
    outcomes.iter().filter_map(reply).collect()
}

fn refuses(outcomes: &[Outcome], seq: Seq) -> usize {
    outcomes.iter().filter(|it| matches!(it, Outcome::Busy { seq: from } if *from <= seq)).count()
}

/// What the first player's first task draws, if nothing is in its way.
fn first_roll(name: &str) -> Vec<u8> {
    let mut roll = Vec::new();
    with_pair(64, |pair| {
        pair.far.0.objects.note_absent(pair.far.0.cx.now.time, &object_in(B, "inn"));
        pair.near.0.objects.note_absent(pair.near.0.cx.now.time, &object_in(A, "boss"));
        pair.join(1, name);
        roll = replies(&pair.pass(10, true)).remove(0);
    });
    roll
}

#[test]
fn an_overload_of_bound_tasks_has_the_rest_of_their_name_refused_before_they_run() {
    with_pair(64, |pair| {
        let mut outcomes = Vec::new();
        for player in 0..80 {
            pair.join(player, "hit");
            outcomes.extend(pair.pass((player % 16 == 15).into(), false));
        }
        assert_eq!((0..80).filter(|&it| pair.is_bound(it)).count(), 64);
        assert_eq!((pair.runs.load(Relaxed), refuses(&outcomes, 1)), (64, 16));
        pair.join(80, "walk");
        assert_eq!(replies(&pair.pass(1, false)).len(), 1);

        pair.pass(300, true);
        assert_eq!(pair.damage(B).len(), 64 * 8);
        (64..80).for_each(|player| ask(pair.near, 2, (player, 1, "hit", b"")));
        assert_eq!(replies(&pair.pass(20, true)).len(), 16);
    });
}

#[test]
fn a_dead_cell_holds_up_only_a_few_winners_and_the_rest_of_their_name_are_unavailable() {
    with_pair(256, |pair| {
        let mut rejected = 0;
        for player in 0..40 {
            pair.join(player, "hit");
            let outcomes = pair.pass(20, false);
            assert_eq!(refuses(&outcomes, 1), 0);
            let is_rejection = |it: &&Outcome| matches!(it, Outcome::Finished { answer: Err(why), .. } if why.code == code::UNAVAILABLE);
            rejected += outcomes.iter().filter(is_rejection).count();
        }
        // Four are overdue, and two more came meanwhile.
        assert_eq!(((0..40).filter(|&it| pair.is_bound(it)).count(), rejected), (6, 34));
        pair.join(40, "walk");
        assert_eq!(replies(&pair.pass(1, false)).len(), 1);

        assert_eq!(replies(&pair.pass(400, true)).len(), 6);
        ask(pair.near, 2, (39, 2, "hit", b""));
        assert_eq!(replies(&pair.pass(10, true)).len(), 1);
    });
}

/// A task is bound, and stays so while `request` is tried for longer than any deadline. Returns what is said once the boss is back.
fn outlasts(request: impl Fn(&mut Pair)) -> Vec<Outcome> {
    let mut said = Vec::new();
    with_pair(64, |pair| {
        pair.join(1, "hit");
        pair.pass(1, false);
        for _ in 0..12 {
            request(pair);
            let outcomes = pair.pass(10, false);
            let is_idle = |it: &Outcome| matches!(it, Outcome::Alive | Outcome::Busy { seq: 0 | 2 });
            assert!(pair.is_bound(1) && outcomes.iter().all(is_idle), "{outcomes:?}");
        }
        said = pair.pass(5, true);
        request(pair);
        said.extend(pair.pass(400, true));
        assert_eq!(pair.damage(B), first_roll("hit"));
    });
    assert!(!replies(&said).is_empty() && replies(&said).iter().all(|it| *it == first_roll("hit")));
    said
}

#[test]
fn a_bound_task_runs_in_the_place_of_the_one_that_would_give_it_up() {
    outlasts(|pair| ask(pair.near, 2, (1, 1, "$expired", b"")));
}

#[test]
fn a_resume_is_answered_only_once_the_bound_task_has_run() {
    let identity = || Identity { account: "7".into(), operator: false };
    let said = outlasts(|pair| {
        pair.request(2, Work::Resume { identity: identity(), session: session_of(1), number: 1 })
    });
    assert!(said.iter().any(|it| matches!(it, Outcome::Opened { next: 2, .. })), "{said:?}");
}

#[test]
fn a_logout_is_answered_only_once_the_bound_task_has_run() {
    let said = outlasts(|pair| pair.request(1, Work::Logout { session: session_of(1), epoch: 1 }));
    assert!(said.contains(&Outcome::LoggedOut), "{said:?}");
}

#[test]
fn a_drop_is_answered_only_once_the_bound_task_has_run() {
    assert!(
        outlasts(|pair| pair.request(1, Work::Drop { session: session_of(1) })).contains(&Outcome::Dropped)
    );
}

#[test]
fn a_bound_task_runs_though_nobody_asks_for_it_again() {
    outlasts(|_| {});
}

#[test]
fn a_bound_task_moves_with_its_session_and_runs_there() {
    with_pair(64, |pair| {
        pair.join(1, "hit");
        pair.pass(200, false);
        pair.near.0.objects.lend(pair.near.0.cx, &session_of(1), B, true);
        assert_eq!(replies(&pair.pass(400, true)), [first_roll("hit")]);
        assert_eq!(pair.far.0.objects.tenure(&session_of(1)), Tenure::Owned);
        assert_eq!(pair.damage(B), first_roll("hit"));
    });
}

#[test]
fn a_refusal_of_a_request_spares_its_bound_task_and_no_other() {
    with_pair(64, |pair| {
        open(pair.near, 1, 1);
        let task = |seq, name| TaskRef { seq, name, args: b"", id: None }.into();
        let tasks = [task(1, "walk"), task(2, "hit"), task(3, "walk")].into();
        pair.request(1, Work::Tasks { session: session_of(1), epoch: 1, ack: 0, tasks, spared: 0 });
        let outcomes = pair.pass(100, false);
        assert_eq!([2, 3].map(|seq| refuses(&outcomes, seq)), [0, 1]);
    });
}

#[test]
fn a_task_that_draws_on_a_visit_is_bound_there_and_its_session_comes_home_so() {
    with_pair(64, |pair| {
        let (now, inn) = (pair.far.0.cx.now.time, object_in(B, "inn"));
        pair.far.0.objects.write(now, inn.clone(), Some(Value::new("full".into())));
        let location = Location { owner: B, weight: 1000.0, read_mostly: false };
        pair.far.0.peers.hint(A, Hint::Location { key: inn, location });
        pair.pass(1, true);
        // Nothing here reads a disk, so the boss does not come.
        pair.join(1, "visit");
        pair.pass(1, true);
        assert!(pair.is_bound(1) && pair.near.0.objects.get(&session_of(1), Access::Read).is_none());
        for _ in 0..120 {
            assert_eq!(refuses(&pair.pass(1, true), 1), 0);
        }
        assert!(pair.near.0.cx.counters.get(Event::TasksTravelled) > 0 && pair.is_bound(1));

        pair.near.0.objects.write(pair.near.0.cx.now.time, object_in(A, "boss"), Some(Value::new("".into())));
        ask(pair.near, 2, (1, 1, "$expired", b""));
        let said = replies(&pair.pass(400, true));
        assert_eq!([&said[0], &pair.damage(A)], [&first_roll("visit"); 2]);
    });
}

#[test]
fn a_remote_read_that_draws_is_declined_whatever_it_has_drawn() {
    let answers = ["walk", "roll"].map(|name| {
        let ticket = ReadTicket { session: session_of(1), number: 1 };
        let ((args, caller), name) = (Default::default(), name.into());
        let read =
            Read { by: B, ticket, key: x(), hops: 0, name, args, caller, origin: Origin::Player, seed: 1 };
        let mut sent = Vec::new();
        lead(&mut Bench::owner(""), &(Arc::new(Game(play)) as Arc<dyn Logic>), 1, |it| {
            it.0.board(Passenger::Read(read));
            sent = mail_of(it, &mut Vec::new());
        });
        sent.iter().flat_map(|mail| &mail.unnumbered).any(|it| matches!(it, Unnumbered::ReadAnswer(..)))
    });
    assert_eq!(answers, [true, false]);
}

#[test]
fn a_task_that_only_makes_an_idempotency_key_of_its_seed_is_not_bound() {
    with_pair(64, |pair| {
        pair.join(1, "pay");
        pair.pass(1, false);
        assert!(!pair.is_bound(1));
    });
}

#[test]
fn a_full_cell_refuses_every_task_that_draws_and_binds_none() {
    with_pair(64, |pair| {
        pair.near.0.cx.set_fullness(Fullness::Full);
        let refusals = BTreeMap::from_iter((1..).zip(["walk", "roll", "hit"]).map(|(player, name)| {
            pair.join(player, name);
            (name, (refuses(&pair.pass(1, true), 1), pair.is_bound(player)))
        }));
        assert_eq!(refusals, [("walk", (0, false)), ("roll", (1, false)), ("hit", (1, false))].into());
    });
}

#[test]
fn a_task_that_was_bound_before_its_cell_was_full_waits_for_room() {
    with_pair(64, |pair| {
        pair.join(1, "hit");
        pair.pass(1, false);
        pair.set_fullness(Fullness::Full);
        let outcomes = pair.pass(100, true);
        assert_eq!((refuses(&outcomes, 1), replies(&outcomes).len(), pair.is_bound(1)), (0, 0, true));
        pair.set_fullness(Fullness::Roomy);
        assert_eq!(replies(&pair.pass(400, true)), [first_roll("hit")]);
    });
}

/// An id whose object has its home in the players' cell, and that object.
fn near_id(after: &str) -> (String, Key) {
    let ids = (0..).map(|n| format!("{after}{n}")).map(|id| (key_of_id(usage().name(), false, &id), id));
    ids.map(|(key, id)| (id, key)).find(|(_, key)| SlotMap::founded(3).holder(key.slot()) == A).unwrap()
}

/// That of the account which uses ids.
fn usage() -> Key {
    object_in(A, USAGE_KIND)
}

/// The players' cell has all that a task with this id needs of the runtime.
fn id_at_hand(pair: &mut Pair, name: &str) -> String {
    let (id, key) = near_id(name);
    pair.note_absent(&key);
    if pair.value(&usage()).is_none() {
        pair.note_absent(&usage());
    }
    id
}

#[test]
fn a_second_session_cannot_use_the_id_of_a_bound_task() {
    for rival in ["walk", "roll", "hit"] {
        with_pair(64, |pair| {
            let (id, other) = (id_at_hand(pair, "a"), id_at_hand(pair, "b"));
            pair.join_with_id(1, "hit", &id);
            pair.pass(1, false);
            assert!(pair.is_bound(1));
            for _ in 0..3 {
                pair.join_with_id(2, rival, &id);
                let outcomes = pair.pass(60, false);
                let has_committed = |it: &Outcome| matches!(it, Outcome::Finished { answer: Ok(_), .. });
                assert!(!outcomes.iter().any(has_committed) && !pair.is_bound(2), "{rival}: {outcomes:?}");
            }
            pair.join_with_id(3, "walk", &other);
            assert_eq!(replies(&pair.pass(100, false)).len(), 1);

            pair.pass(400, true);
            pair.join_with_id(4, rival, &id);
            assert_eq!(replies(&pair.pass(20, true)), [pair.damage(B)]);
            assert_eq!(pair.damage(B).len(), 8);
        });
    }
}

/// A known bug: `journal/bugs/quota-cancels-a-bound-task.md`.
#[test]
#[should_panic(expected = "the bound task was dropped")]
fn known_bug_a_bound_task_runs_though_another_session_uses_up_the_days_ids() {
    with_pair(64, |pair| {
        pair.near.0.cx.config.account_ids_per_day = 1;
        let (id, other) = (id_at_hand(pair, "a"), id_at_hand(pair, "b"));
        pair.join_with_id(1, "hit", &id);
        pair.pass(1, false);
        assert!(pair.is_bound(1));
        pair.join_with_id(2, "walk", &other);
        pair.pass(10, false);
        pair.pass(400, true);
        assert!(!pair.is_bound(1));
        assert_eq!(pair.damage(B).len(), 8, "the bound task was dropped");
    });
}

#[test]
fn an_id_is_free_again_once_its_bound_task_is_rejected_or_its_session_has_gone() {
    for is_deleted in [false, true] {
        with_pair(64, |pair| {
            let id = id_at_hand(pair, "a");
            pair.join_with_id(1, "fine", &id);
            pair.pass(100, false);
            assert!(pair.is_bound(1) && pair.value(&usage()).is_some());
            if is_deleted {
                pair.near.0.objects.write(pair.near.0.cx.now.time, session_of(1), None);
            }
            pair.pass(400, true);
            assert_eq!(pair.value(&usage()).is_some(), is_deleted);
            pair.join_with_id(2, "walk", &id);
            assert_eq!(replies(&pair.pass(20, true)), [[0; 8]]);
        });
    }
}

#[test]
fn a_task_that_lacks_its_id_or_its_accounts_usage_is_unavailable_whatever_it_would_draw() {
    for (name, lacks_id) in [("roll", true), ("hit", true), ("roll", false), ("hit", false)] {
        with_pair(64, |pair| {
            let (id, key) = near_id("a");
            // The other one is never read from the disk.
            pair.note_absent(&if lacks_id { usage() } else { key });
            pair.join_with_id(1, name, &id);
            pair.pass(1, true);
            let boss = pair.near.0.objects.get(&object_in(B, "boss"), Access::Read).is_some();
            assert!(!pair.is_bound(1) && !boss, "{name}, {lacks_id}");
            let outcomes = pair.pass(100, true);
            let is_rejection = |it: &Outcome| matches!(it, Outcome::Finished { answer: Err(why), .. } if why.code == code::UNAVAILABLE);
            assert!(outcomes.iter().any(is_rejection), "{name}, {lacks_id}: {outcomes:?}");
        });
    }
}

#[test]
fn a_task_that_asks_for_a_full_cells_object_before_it_draws_is_refused_and_one_that_asks_later_waits() {
    for (name, is_bound) in [("stab", false), ("hit", true)] {
        with_pair(64, |pair| {
            pair.far.0.cx.set_fullness(Fullness::Full);
            pair.pass(20, true);
            pair.join(1, name);
            let outcomes = pair.pass(100, true);
            assert_eq!(
                (refuses(&outcomes, 1), pair.is_bound(1)),
                (usize::from(!is_bound), is_bound),
                "{name}"
            );
            assert!(pair.damage(B).is_empty());
            pair.set_fullness(Fullness::Roomy);
            pair.pass(400, true);
            ask(pair.near, 2, (1, 1, name, b""));
            pair.pass(20, true);
            assert_eq!(pair.damage(B), first_roll(name));
        });
    }
}

#[unzoned_api::task]
fn careful(tx: &mut Tx) -> unzoned_api::Result<bool> {
    Ok(tx.rng().random_bool(0.5))
}

#[test]
#[should_panic(expected = "it is bound for the list of its account's ids")]
fn known_bug_a_task_with_an_id_that_needs_nothing_after_its_draw_is_not_bound_where_accounts_are_tracked() {
    let is_bound = |game: Handlers| {
        let (game, mut is_bound): (Arc<dyn Logic>, _) = (Arc::new(game.task(careful)), false);
        lead(&mut Bench::new(B), &game, 1, |far| {
            lead(&mut Bench::new(A), &game, 1, |near| {
                let pair = &mut Pair { near, far, runs: &AtomicUsize::new(0) };
                let id = id_at_hand(pair, "a");
                pair.join_with_id(1, "careful", &id);
                let answers = replies(&pair.pass(1, false)).len();
                is_bound = pair.is_bound(1);
                assert_eq!(answers, usize::from(!is_bound));
            })
        });
        is_bound
    };
    assert!(!is_bound(Handlers::new()));
    assert!(!is_bound(Handlers::new().track_accounts()), "it is bound for the list of its account's ids");
}
