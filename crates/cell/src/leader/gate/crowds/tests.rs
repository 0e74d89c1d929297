//! One cell under a storm of three times what its hot object can take. Only handlers take time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Patience, Rejection, Value};

use crate::leader::placement::Placement;
use crate::leader::rights::Demands;
use crate::leader::scheduler::Dispatch;
use crate::leader::scheduler::Scheduler;
use crate::leader::testing::{A, B, Bench};
use crate::packet::Body;
use crate::request::{Connection, Header, Identity, Outcome, Requests, TaskRef};
use crate::state::books::Letter;
use crate::state::session::Session;
use crate::wire::errand::{Errand, Need};
use crate::wire::mail::{Hint, Load, Location, Mail, Unnumbered, Visit};
use crate::{Event, GatewayId, NodeId, Time};

const GATEWAY: GatewayId = GatewayId { node: NodeId(1), shard: 0 };
const HOT: &str = "counter/~0.hot";
const FAR: &str = "counter/~2000.hot";

thread_local! {
    static CLOCK: Cell<Time> = const { Cell::new(Time(10_000_000)) };
}

/// A task writes the object that its arguments spell. That takes a millisecond if it is the hot one.
struct Game {
    shows_references: bool,
}

fn key_in(args: &[u8]) -> Key {
    str::from_utf8(args).unwrap().into()
}

impl Logic for Game {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        let key = key_in(call.args);
        host.get(&key, Access::Write).map_err(|_| Rejection::new("missing", ""))?;
        CLOCK.set(CLOCK.get() + Duration::from_micros(if key.as_str() == HOT { 1000 } else { 10 }));
        Ok(Effects {
            writes: vec![(key, Some(Value::new("hit".into())))],
            reply: "".into(),
            alarms: Vec::new(),
        })
    }

    fn references(&self, _: &str, _: &[u8]) -> Vec<Key> {
        Vec::new()
    }

    fn peek_references(&self, _: &str, args: &[u8], keys: &mut Vec<Key>) -> bool {
        keys.extend(self.shows_references.then(|| key_in(args)));
        self.shows_references
    }

    fn has_task(&self, _: &str) -> bool {
        true
    }

    fn patience(&self) -> Option<Patience> {
        None
    }
}

struct Stage {
    bench: Bench,
    jobs: Scheduler,
    placement: Placement,
    swept_at: Time,
}

impl Stage {
    fn new(game: Game, players: u64) -> Stage {
        let mut bench = Bench::new(A);
        let Bench { cx, objects, .. } = &mut bench;
        cx.work_clock = || CLOCK.get();
        cx.stopwatch = crate::leader::Stopwatch::new(cx.work_clock);
        objects.write(cx.now.time, HOT.into(), Some(Value::new("new".into())));
        for number in 0..players {
            let identity = Identity { account: "7".into(), operator: false };
            let session = Session::new(identity, Connection { gateway: GATEWAY, number }, 0, 1).to_value();
            objects.write(cx.now.time, format!("$s/~0.{number}")[..].into(), Some(session));
            objects.write(
                cx.now.time,
                format!("counter/~0.{number}")[..].into(),
                Some(Value::new("new".into())),
            );
        }
        let jobs = Scheduler::new(cx, &objects.draft, Arc::new(game), 1);
        Stage { bench, jobs, placement: Placement::default(), swept_at: CLOCK.get() }
    }

    fn with(&mut self, act: impl FnOnce(&mut Dispatch)) {
        let Stage { bench: Bench { cx, objects, peers }, jobs, placement, .. } = self;
        act(&mut Dispatch { cx, objects, peers, placement, broker: &mut Default::default(), jobs });
    }

    fn send(&mut self, connection: u64, seq: u64, name: &str, key: &str) {
        let (mut requests, session) = (Requests::new(GATEWAY), &format!("$s/~0.{connection}"));
        let born_us = self.bench.cx.now.wall_us - 1000 + seq;
        let header = Header { connection, ticket: 1, born_us, session, epoch: 1, ack: 0 };
        requests.push_tasks(header, [TaskRef { seq, name, args: key.as_bytes(), id: None }]);
        self.with(|dispatch| dispatch.handle_requests(requests));
    }

    /// Works for a slice of time, and returns each answer with its player.
    fn work(&mut self) -> Vec<(u64, Outcome)> {
        if CLOCK.get() - self.swept_at >= Duration::from_millis(25) {
            self.swept_at = CLOCK.get();
            self.with(|dispatch| dispatch.sweep());
        }
        self.with(|dispatch| dispatch.work());
        CLOCK.set(CLOCK.get() + Duration::from_micros(10));
        self.bench.cx.now.time = CLOCK.get();
        self.bench.commit();
        self.bench.peers.send(&mut self.bench.cx, Default::default(), Default::default());
        let responses = self.bench.cx.output.packets.drain(..).flat_map(|packet| match packet.body {
            Body::Gateway { responses, .. } => responses.owned().collect(),
            _ => Vec::new(),
        });
        responses.map(|response| (response.connection, response.outcome)).collect()
    }
}

/// For two seconds, 600 players hit the hot object 3,000 times a second, and 100 others send a task of this name 1,000 times.
/// Checks those from `from_ms` on.
#[track_caller]
fn check_storm(game: Game, bystanders_task: &str, from_ms: u64) {
    let (mut stage, began) = (Stage::new(game, 700), CLOCK.get());
    let (mut next, mut finished, mut sent_at) = (vec![1; 700], vec![0; 700], BTreeMap::new());
    let (mut hits, mut longest) = (0, 0);
    for ms in 0..2000 {
        for player in [3 * ms % 600, (3 * ms + 1) % 600, (3 * ms + 2) % 600, 600 + ms % 100] {
            let seq = next[player as usize];
            match player < 600 {
                true => stage.send(player, seq, "hit", HOT),
                false => stage.send(player, seq, bystanders_task, &format!("counter/~0.{player}")),
            }
            sent_at.insert((player, seq), ms);
            next[player as usize] += 1;
        }
        while CLOCK.get() - began <= Duration::from_millis(ms) {
            for (player, outcome) in stage.work() {
                let (Outcome::Finished { seq, .. } | Outcome::Busy { seq }) = outcome else {
                    panic!("{outcome:?}")
                };
                let (at, is_checked) = (player as usize, player >= 600 && sent_at[&(player, seq)] >= from_ms);
                if let Outcome::Busy { .. } = outcome {
                    assert!(!is_checked, "a bystander was refused at {ms} ms");
                    next[at] = next[at].min(seq).max(finished[at] + 1);
                    continue;
                }
                assert!(seq <= finished[at] + 1, "task {seq} of player {player} has overtaken another");
                hits += u64::from(player < 600 && seq > finished[at]);
                finished[at] = finished[at].max(seq);
                longest = longest.max(if is_checked { ms - sent_at[&(player, seq)] } else { 0 });
            }
        }
    }
    assert!((1..=30).contains(&longest), "a bystander waited {longest} ms");
    assert!(hits > 1900, "only {hits} hits were made");
}

#[test]
fn a_storm_on_an_object_that_its_tasks_name_holds_up_nobody_else() {
    check_storm(Game { shows_references: true }, "hit", 0);
}

#[test]
fn a_storm_of_tasks_that_always_write_one_object_holds_up_nobody_else() {
    check_storm(Game { shows_references: false }, "sail", 0);
}

#[test]
fn a_storm_on_an_object_that_only_handlers_can_find_holds_up_nobody_else_once_each_of_its_players_has_been_seen()
 {
    check_storm(Game { shows_references: false }, "hit", 1500);
}

#[test]
fn an_object_whose_tasks_are_few_and_slow_is_hot_to_other_cells_too() {
    let mut stage = Stage::new(Game { shows_references: true }, 100);
    for player in 0..100 {
        stage.send(player, 1, "hit", HOT);
        stage.work();
        CLOCK.set(CLOCK.get() + Duration::from_millis(7));
    }
    let weight = stage.bench.objects.weight(CLOCK.get(), &HOT.into());
    assert!(weight >= crate::leader::objects::heat::HOT, "it weighs {weight}");
}

#[test]
fn a_storm_of_visitors_has_no_bystander_refused() {
    let (mut stage, began) = (Stage::new(Game { shows_references: true }, 2000), CLOCK.get());
    let mut finished = [0, 0];
    for ms in 0..500 {
        for number in 3 * ms..3 * ms + 3 {
            let session = Key::from(&*format!("$s/~0.{number}"));
            let needs = vec![Need::sure(&session, Access::Write), Need::sure(&HOT.into(), Access::Write)];
            let (mut requests, born_us) = (Requests::new(GATEWAY), number);
            let header = Header {
                connection: number,
                ticket: 1,
                born_us,
                session: session.as_str(),
                epoch: 1,
                ack: 0,
            };
            requests.push_tasks(header, [TaskRef { seq: 1, name: "hit", args: HOT.as_bytes(), id: None }]);
            let errand = Errand::Request(requests.owned().next().unwrap());
            let ((minted, path, retries, loans), drawn_by) = (Default::default(), (HOT.into(), 100.0));
            let visit = Visit { errand, born_us, needs, travels: 1, minted, path, retries, drawn_by, loans };
            stage.with(|dispatch| dispatch.handle_visit(B, visit, None));
        }
        stage.send(1500 + ms, 1, "hit", &format!("counter/~0.{}", 1500 + ms));
        while CLOCK.get() - began <= Duration::from_millis(ms) {
            for (player, outcome) in stage.work() {
                let has_finished = matches!(outcome, Outcome::Finished { .. });
                assert!(has_finished || player < 1500, "a bystander was refused at {ms} ms");
                finished[usize::from(player >= 1500)] += u64::from(has_finished);
            }
        }
    }
    assert!(finished.iter().all(|&count| count > 400), "{finished:?} visitors and bystanders were served");
}

#[test]
fn only_tasks_with_credit_set_out_for_another_cells_hot_object_and_the_rest_hold_nothing() {
    let mut stage = Stage::new(Game { shows_references: true }, 200);
    let mut host = Bench::new(B);
    host.peers.send_receipt(A);
    let mut mail: Mail = host.sent().remove(0).1;
    mail.load.credits = 32;
    stage.bench.peers.note_mail(CLOCK.get(), &mail);
    stage.placement.locations.note(FAR.into(), Location { owner: B, weight: 1000.0, read_mostly: false });
    (0..200).for_each(|player| stage.send(player, 1, "hit", FAR));
    assert_eq!(stage.work(), []);
    assert_eq!(
        (stage.bench.cx.counters.get(Event::TasksTravelled), stage.jobs.waiting.pinned_keys().count()),
        (32, 0)
    );

    stage.bench.pass(800);
    mail.asks.read = Some(0);
    stage.bench.peers.note_mail(stage.bench.cx.now.time, &mail);
    stage.with(|dispatch| dispatch.sweep());
    assert_eq!(stage.work(), Vec::from_iter((32..200).map(|player| (player, Outcome::Busy { seq: 1 }))));
}

/// Two raiders have set out for another cell's hot object, and a third is in line. Also returns that cell's last mail.
fn one_in_line() -> (Stage, Mail) {
    let (mut stage, mut host) = (Stage::new(Game { shows_references: true }, 4), Bench::new(B));
    host.peers.send_receipt(A);
    let mut mail = host.sent().remove(0).1;
    stage.bench.peers.note_mail(CLOCK.get(), &mail);
    stage.placement.locations.note(FAR.into(), Location { owner: B, weight: 1000.0, read_mostly: false });
    (0..3).for_each(|player| stage.send(player, 1, "hit", FAR));
    stage.work();
    assert_eq!(stage.jobs.waiting.aside(), 1);
    mail.asks.read = Some(0);
    (stage, mail)
}

/// See journal/bugs/credits-cap-a-far-cell.md.
#[test]
fn a_credit_that_comes_back_is_not_taken_by_a_job_that_is_looked_at_before_the_line() {
    let (mut stage, mut mail) = one_in_line();
    mail.asks.read = Some(1);
    stage.bench.peers.note_mail(CLOCK.get(), &mail);
    assert!(stage.bench.peers.has_credit(B));
    stage.with(|dispatch| {
        let mut job = dispatch.job(Errand::Begin, 1);
        job.needs = vec![Need::sure(&FAR.into(), Access::Write)];
        dispatch.wait(Box::new(job))
    });
    assert_eq!(stage.jobs.waiting.aside(), 2);
}

#[test]
fn a_line_rides_out_a_burst_but_not_a_storm_or_a_cell_that_is_behind_in_spite_of_its_credits() {
    let is_refused = |(waited_ms, load)| {
        let (mut stage, mail) = one_in_line();
        stage.bench.pass(waited_ms);
        stage.bench.peers.note_mail(stage.bench.cx.now.time, &Mail { load, ..mail });
        stage.with(|dispatch| dispatch.sweep());
        stage.work() == [(2, Outcome::Busy { seq: 1 })]
    };
    let stalled = Load { mail_lag: Duration::from_millis(150), ..Load::default() };
    let (storm, behind) =
        (Load { is_in_storm: true, ..Load::default() }, Load { is_drowning: true, ..stalled });
    let cases = [(700, stalled), (190, storm), (210, storm), (0, behind)];
    assert_eq!(cases.map(is_refused), [false, false, true, true]);
}

#[test]
fn a_cell_in_a_storm_runs_a_visitors_hits_and_sends_its_other_tasks_home_untried_with_the_session() {
    let (mut stage, mut home) = (Stage::new(Game { shows_references: true }, 20), Bench::new(B));
    for player in 0..20 {
        stage.send(player, 1, "hit", HOT);
        stage.work();
    }
    let (session, identity) = (Key::from("$s/~2000.1"), Identity { account: "7".into(), operator: false });
    let stored = Session::new(identity, Connection { gateway: GATEWAY, number: 99 }, 0, 1);
    home.objects.write(home.cx.now.time, session.clone(), Some(stored.to_value()));
    home.objects.lend_together(&mut home.cx, vec![session.clone()], A);
    home.commit();
    let parcel = home.sent().remove(0).1.parcels.remove(0);
    let Letter::Loans(loans) = parcel.letter else { panic!("it goes as luggage") };

    let mut requests = Requests::new(GATEWAY);
    let header =
        Header { connection: 99, ticket: 1, born_us: 1, session: session.as_str(), epoch: 1, ack: 0 };
    let tasks = [(1, "hit", HOT), (2, "hit", HOT), (3, "sail", FAR), (4, "hit", HOT)];
    requests.push_tasks(
        header,
        tasks.map(|(seq, name, key)| TaskRef { seq, name, args: key.as_bytes(), id: None }),
    );
    let errand = Errand::Request(requests.owned().next().unwrap());
    stage.with(|dispatch| {
        let luggage = dispatch.objects.take_luggage(dispatch.cx, B, loans, parcel.cargo);
        let ((needs, minted, path, retries, loans), drawn_by) = (Default::default(), (HOT.into(), 100.0));
        let visit = Visit { errand, born_us: 1, needs, travels: 1, minted, path, retries, drawn_by, loans };
        // Time stands still, or it would yield after each hit.
        dispatch.cx.stopwatch = Default::default();
        dispatch.handle_visit(B, visit, luggage);
        dispatch.work();
    });
    stage.bench.commit();
    let (_, mail) = stage.bench.sent().remove(0);
    let next = mail.unnumbered.iter().find_map(|it| match it {
        Unnumbered::Hint(Hint::Forward(forward)) => Some(forward.errand.next_task()?.seq),
        _ => None,
    });
    assert_eq!((next, mail.parcels.len()), (Some(3), 1));
    assert_eq!(stage.bench.cx.counters.get(Event::AttemptsAbandoned), 0);
}

/// See journal/bugs/raiders-take-every-place-in-line.md.
#[test]
fn raiders_who_have_taken_every_place_in_line_for_a_cell_have_nobody_else_refused_who_needs_it() {
    let mut stage = Stage::new(Game { shows_references: true }, 21);
    stage.bench.cx.config.max_waiting = 8;
    let mut host = Bench::new(B);
    host.peers.send_receipt(A);
    stage.bench.peers.note_mail(CLOCK.get(), &host.sent().remove(0).1);
    stage.placement.locations.note(FAR.into(), Location { owner: B, weight: 1000.0, read_mostly: false });
    let refuses = |player| {
        stage.send(player, 1, "hit", if player < 20 { FAR } else { "counter/~2000.cold" });
        !stage.work().is_empty()
    };
    assert_eq!(Vec::from_iter((0..21).map(refuses))[19..], [true, false]);
}

#[test]
fn a_timer_waits_for_credit_only_until_it_is_ten_seconds_late() {
    let mut stage = Stage::new(Game { shows_references: true }, 0);
    let mut host = Bench::new(B);
    host.peers.send_receipt(A);
    stage.bench.peers.note_mail(CLOCK.get(), &host.sent().remove(0).1);
    (0..2).for_each(|_| stage.bench.peers.take_credit(B));
    stage.bench.cx.now.wall_us = 60_000_000;
    let aside = [49_000, 51_000].map(|due_ms| {
        let alarm = crate::state::books::Alarm { due_ms, key: Key::new("timer", &format!("~0.{due_ms}")) };
        stage.with(|dispatch| {
            let mut job = dispatch.job(Errand::Alarm { alarm, set_by: A, is_early: false }, 1000 * due_ms);
            job.needs = vec![Need::sure(&FAR.into(), Access::Write)];
            dispatch.wait(Box::new(job))
        });
        stage.jobs.waiting.aside()
    });
    assert_eq!(aside, [0, 1]);
}

/// See journal/bugs/queued-watch-passes-for-silence.md.
#[test]
fn a_watch_that_is_asked_for_again_while_it_waits_is_told_busy_and_keeps_its_place() {
    use crate::request::{Request, Work};

    let mut stage = Stage::new(Game { shows_references: true }, 1);
    let refusals = [(); 2].map(|()| {
        let work = Work::Watch { session: "$s/~0.0".into(), key: HOT.into() };
        let request =
            Request { connection: Connection { gateway: GATEWAY, number: 0 }, ticket: 1, born_us: 1, work };
        stage.with(|dispatch| {
            _ = dispatch.queue_if_watch(Box::new(dispatch.job(Errand::Request(request), 1)))
        });
        stage.bench.cx.counters.get(Event::RequestsRefused)
    });
    assert_eq!(refusals, [0, 1]);
    assert!(stage.jobs.rulings.next_at().is_some());
}
