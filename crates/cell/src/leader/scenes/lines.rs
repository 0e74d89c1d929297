//! Each task adds one to a counter, and creates the object with that number, whose absence only the disk can show.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Missing, Rejection, TIMER_KIND, Timer, Value};

use super::{lead, send_born, turn};
use crate::Event;
use crate::disk::DiskRequest;
use crate::leader::inbox::Inbox;
use crate::leader::scheduler::Dispatch;
use crate::leader::testing::{A, Bench, Game, x};
use crate::packet::Body;
use crate::request::{Outcome, Response};
use crate::state::books::Alarm;
use crate::wire::errand::Errand;

fn number_a_lot(host: &mut dyn Host) -> Result<Effects, Missing> {
    let counter = host.get(&x(), Access::Write)?.unwrap();
    let number = str::from_utf8(counter.bytes()).unwrap().parse::<u64>().unwrap() + 1;
    let (lot, value) =
        (Key::new("lot", &format!("~0.{number}")), Some(Value::new(number.to_string().into())));
    host.get(&lot, Access::Write)?;
    Ok(Effects { writes: vec![(x(), value.clone()), (lot, value)], ..Effects::default() })
}

fn numbering() -> Arc<dyn Logic> {
    Arc::new(Game(|_: &Call, host: &mut dyn Host| {
        number_a_lot(host).map_err(|_| Rejection::new("missing", ""))
    }))
}

fn work_until_idle(leader: &mut Inbox) -> Vec<Body> {
    let mut sent = turn(leader);
    while leader.0.jobs.has_work(&leader.0.objects.draft) {
        sent.extend(turn(leader));
    }
    sent
}

/// The disk takes 5 ms.
fn answer_reads(cell: &mut Dispatch) {
    cell.cx.now.time = cell.cx.now.time + Duration::from_millis(5);
    cell.cx.now.wall_us += 5000;
    for request in cell.cx.output.disk.drain(..) {
        let DiskRequest::Load { ticket, key } = request else { continue };
        cell.objects.handle_loaded(ticket, &key, None).unwrap();
        cell.jobs.waiting.wake_all(cell.cx.now.time, &key);
    }
}

/// Each player sends one task, and sends it again after `busy`.
fn check_storm(players: u64, born_us: fn(u64) -> u64) {
    lead(&mut Bench::owner("0"), &numbering(), 1, |leader| {
        let (mut unsent, mut sendings, mut committed) = (Vec::from_iter(0..players), 0, 0);
        for ms in (0..10 * players).step_by(5) {
            if ms % 200 == 0 {
                for player in unsent.drain(..) {
                    sendings += 1;
                    send_born(leader, 9_990_000 + 1000 * ms + born_us(player), (player, 1, "list", b""));
                }
            }
            if ms % 25 == 0 {
                leader.0.sweep();
            }
            for body in work_until_idle(leader) {
                let Body::Gateway { responses, .. } = body else { continue };
                for Response { connection, outcome, .. } in responses.owned() {
                    match outcome {
                        Outcome::Finished { answer: Ok(_), .. } => committed += 1,
                        Outcome::Busy { .. } => unsent.push(connection),
                        other => assert_eq!(other, Outcome::Alive),
                    }
                }
            }
            let cell = &mut leader.0;
            let abandoned = cell.cx.counters.get(Event::AttemptsAbandoned);
            assert!(abandoned < 8 * sendings, "{abandoned} attempts were abandoned for {committed} commits");
            answer_reads(cell);
        }
        assert_eq!(committed, players);
    });
}

#[test]
fn tasks_that_create_numbered_objects_all_commit_after_a_few_attempts_each() {
    check_storm(1500, |player| player);
}

#[test]
fn tasks_that_create_numbered_objects_take_turns_though_all_were_sent_in_one_instant() {
    check_storm(300, |_| 0);
}

#[test]
fn timers_keep_their_places_in_a_line_that_is_too_long_for_requests_and_take_none_from_players() {
    const TIMERS: u64 = 100;
    let mut bench = Bench::owner("0");
    bench.cx.config.max_waiting = TIMERS as usize;
    lead(&mut bench, &numbering(), 1, |leader| {
        for number in 0..TIMERS {
            let (cell, key) = (&mut leader.0, Key::new(TIMER_KIND, &format!("~0.{number}")));
            let (name, args, caller) = Default::default();
            let timer = Timer {
                name,
                args,
                caller,
                due_ms: number,
                period_ms: None,
                skips: false,
                unrun: Vec::new(),
            };
            cell.objects.write(cell.cx.now.time, key.clone(), Some(timer.to_value()));
            cell.enqueue(
                Errand::Alarm { alarm: Alarm { due_ms: number, key }, set_by: A, is_early: false },
                number,
            );
        }
        for read in 0..3 * TIMERS {
            work_until_idle(leader);
            let cell = &mut leader.0;
            // It takes a few reads for the line to form.
            assert!(read < 5 || cell.jobs.active() < 5, "{} places are taken", cell.jobs.active());
            answer_reads(cell);
        }
    });
    assert_eq!(bench.cx.counters.get(Event::CrowdsRefused), 0);
    assert_eq!(bench.read(Access::Read), Some(TIMERS.to_string().as_bytes()));
}

/// The rejections that one task gets, while `meanwhile` is done before each of 300 reads of the disk.
fn rejections(game: &Arc<dyn Logic>, meanwhile: impl Fn(&mut Dispatch, u64)) -> Vec<String> {
    let mut outcomes = Vec::new();
    lead(&mut Bench::owner("0"), game, 1, |leader| {
        send_born(leader, 9_990_000, (1, 1, "list", b""));
        for read in 1..=302 {
            super::mail_of(leader, &mut outcomes);
            if read <= 300 {
                meanwhile(&mut leader.0, read);
            }
            answer_reads(&mut leader.0);
        }
    });
    let answers = outcomes.into_iter().filter_map(|it| match it {
        Outcome::Finished { answer, .. } => Some(answer),
        _ => None,
    });
    let [answer] = Vec::from_iter(answers).try_into().expect("it has one answer");
    Vec::from_iter(answer.err().map(|it| it.code.into()))
}

#[test]
fn a_task_is_not_unsettled_by_older_writers_of_its_counter_that_never_wait() {
    let count = |cell: &mut Dispatch, number: u64| {
        cell.objects.write(cell.cx.now.time, x(), Some(Value::new(number.to_string().into())));
    };
    assert_eq!(rejections(&numbering(), count), [""; 0]);
}

#[test]
fn a_task_that_takes_a_name_from_a_slow_clock_of_its_own_is_unsettled() {
    static CLOCK: AtomicU64 = AtomicU64::new(0);
    let game: Arc<dyn Logic> = Arc::new(Game(|_: &Call, host: &mut dyn Host| {
        let keys = [x(), Key::new("lot", &format!("~0.{}", CLOCK.load(Relaxed)))];
        let found = keys.iter().try_for_each(|key| host.get(key, Access::Write).map(drop));
        found.map(|()| Effects::default()).map_err(|_| Rejection::new("missing", ""))
    }));
    assert_eq!(rejections(&game, |_, read| CLOCK.store(read, Relaxed)), ["unsettled"]);
}
