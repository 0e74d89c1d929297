//! One connection's watches, while the rules are not answered about some of them. The test stands in for the cells.
//!
//! A cell drops an ask without a word when its rule needs an object in a lost cell.

use unzoned_api::host::{Rejection, ViewId};
use unzoned_api::{Bytes, Key};
use unzoned_protocol::{ClientMessage, ServerMessage};
use unzoned_wire::CellId;
use unzoned_wire::feed::{Content, Order, Push, Round, SubscriptionId, Update, Verdict};
use unzoned_wire::request::{Outcome, Request, Response, SESSION_KIND, Work};

use super::{at_ms, gateway};
use crate::{Config, ConnectionId, Gateway, Output, ToClient};

const ID: ConnectionId = ConnectionId(1);
/// It is in cell 0, which works. It changes all the time, and its rule reads only what is in that cell.
const VAULT: &str = "vault/~0.1";
const JUDGE: CellId = CellId(0);

struct Scene {
    gateway: Gateway,
    now_ms: u64,
    /// What the rules say about the vault. `None` while the session's cell is lost.
    verdict: Option<Verdict>,
    /// The request and the answer, while answers are held up.
    held: Option<Vec<(Request, Verdict)>>,
    asks: usize,
    ships_are_lost: bool,
    feed: Option<Feed>,
    last_value_ms: Option<u64>,
}

#[derive(Default)]
struct Feed {
    name: u64,
    pushes: u64,
    taken: Round,
    subscription: Option<(SubscriptionId, Round)>,
}

const ALLOWED: Verdict = Verdict::Allowed { view: ViewId(0), may_lapse: true };

impl Scene {
    fn new() -> Scene {
        let (gateway, verdict) = (gateway(Config::default()), Some(ALLOWED));
        let (held, asks, feed, last_value_ms) = Default::default();
        let mut scene =
            Scene { gateway, now_ms: 1000, verdict, held, asks, ships_are_lost: true, feed, last_value_ms };
        scene.gateway.handle_connected(at_ms(1000), ID);
        let open = ClientMessage::Open { token: "dev:1".into(), moves: false, confirms: false };
        scene.gateway.handle_message(at_ms(1000), ID, open);
        scene.run(1);
        scene
    }

    fn watch(&mut self, key: &str) {
        self.gateway.handle_message(at_ms(self.now_ms), ID, ClientMessage::Watch { key: key.into() });
    }

    /// Their rule reads the ship, which is in a lost cell.
    fn watch_lost_ships(&mut self, count: usize) {
        (0..count).for_each(|ship| self.watch(&format!("ship/~0.{ship}")));
    }

    /// Returns how many values the client was sent. It is 20 a second while all is well.
    fn run(&mut self, seconds: u64) -> usize {
        (0..seconds * 20).filter(|_| self.tick()).count()
    }

    fn tick(&mut self) -> bool {
        self.now_ms += 50;
        let now = at_ms(self.now_ms);
        self.gateway.take_requests(now).into_iter().for_each(|(_, request)| self.serve(request));
        if let Some(Feed { name, pushes, taken, subscription }) = &mut self.feed {
            *pushes += 1;
            let content = Content::Shown(Some(Bytes::from(self.now_ms.to_string())));
            let updates = Vec::from_iter(subscription.map(|(id, round)| Update { id, round, content }));
            let (name, push) = (
                *name,
                Push {
                    incarnation: 1,
                    term: 1,
                    number: *pushes,
                    taken: *taken,
                    eras: Default::default(),
                    updates,
                },
            );
            self.respond(0, name, 0, Outcome::Push(Box::new(push)));
        }
        while let requests @ [_, ..] = &self.gateway.take_requests(now)[..] {
            requests.iter().cloned().for_each(|(_, request)| self.serve(request));
        }
        let mut output = Output::default();
        self.gateway.poll(now, &mut output);
        let is_value = |(_, said): &(_, _)| matches!(said, ToClient::Message(ServerMessage::Changed { .. }));
        let has_value = output.clients.iter().any(is_value);
        self.last_value_ms = self.last_value_ms.max(has_value.then_some(self.now_ms));
        has_value
    }

    fn serve(&mut self, request: Request) {
        let outcome = match &request.work {
            Work::Watch { key, .. } => {
                self.asks += 1;
                let is_answered = key.as_str() == VAULT || !self.ships_are_lost;
                let Some(verdict) = self.verdict.clone().filter(|_| is_answered) else { return };
                if let Some(held) = &mut self.held {
                    return held.push((request, verdict));
                }
                Outcome::Verdict(verdict)
            }
            Work::Orders(orders) => {
                let name = request.connection.number;
                self.feed.take_if(|feed| feed.name != name);
                let feed = self.feed.get_or_insert(Feed { name, ..Feed::default() });
                feed.taken = orders.round;
                for order in &orders.orders {
                    feed.subscription = if let Order::Subscribe { id, .. } = *order {
                        Some((id, orders.round))
                    } else {
                        None
                    };
                }
                return;
            }
            _ => Outcome::Opened {
                session: Key::new(SESSION_KIND, "~3fff.1"),
                epoch: 1,
                next: 1,
                heartbeat: None,
            },
        };
        self.respond(2, request.connection.number, request.ticket, outcome);
    }

    /// Lets a tick pass, and returns its asks, which are not answered.
    fn take_asks(&mut self) -> Vec<(CellId, Request)> {
        self.now_ms += 50;
        let requests = self.gateway.take_requests(at_ms(self.now_ms)).into_iter();
        requests.filter(|(_, it)| matches!(it.work, Work::Watch { .. } | Work::WatchHere { .. })).collect()
    }

    fn answer(&mut self, (cell, ask): (CellId, Request), verdict: Verdict) {
        self.respond(cell.0, ask.connection.number, ask.ticket, Outcome::Verdict(verdict));
    }

    /// The vault's cell says that the permit is another process's.
    fn turn_down(&mut self) {
        let Feed { name, pushes, taken, subscription } = self.feed.as_mut().expect("the vault is watched");
        let ((id, round), name) = (subscription.expect("the vault is watched"), *name);
        *pushes += 1;
        let updates = vec![Update { id, round, content: Content::OtherBuild(JUDGE) }];
        let push =
            Push { incarnation: 1, term: 1, number: *pushes, taken: *taken, eras: Vec::new(), updates };
        self.respond(0, name, 0, Outcome::Push(Box::new(push)));
    }

    fn respond(&mut self, cell: u32, connection: u64, ticket: u32, outcome: Outcome) {
        let response =
            Response { connection, ticket, session_at: CellId(cell), outcome, path: Default::default() };
        self.gateway.handle_responses(at_ms(self.now_ms), vec![response]);
    }

    #[track_caller]
    fn expect_a_lapse(&mut self, verdict: Option<Verdict>) {
        let taken_ms = self.last_value_ms.expect("the vault has been shown");
        self.verdict = verdict;
        self.run(60);
        let late_ms = self.last_value_ms.unwrap() - taken_ms;
        assert!(late_ms <= 5000, "the vault was still shown {late_ms} ms after the right to it had ended");
    }
}

fn watching_the_vault() -> Scene {
    let mut scene = Scene::new();
    scene.watch(VAULT);
    while !scene.tick() {}
    scene
}

#[test]
fn unanswered_asks_do_not_keep_another_watch_from_starting() {
    let mut scene = Scene::new();
    scene.watch_lost_ships(8);
    scene.watch(VAULT);
    assert!(scene.run(1) > 0, "the vault's cell works, but its watch has had no value");
}

#[test]
fn unanswered_asks_do_not_keep_a_right_from_lapsing() {
    let mut scene = watching_the_vault();
    scene.watch_lost_ships(255);
    scene.expect_a_lapse(Some(Verdict::Refused(Rejection::new("forbidden", "no more"))));
    assert_eq!(scene.gateway.status().watches, 255);
}

#[test]
fn unanswered_asks_are_sent_again_a_few_at_a_time_and_do_not_keep_a_right_from_being_renewed() {
    let mut scene = watching_the_vault();
    scene.watch_lost_ships(255);
    scene.run(60);
    scene.asks = 0;
    assert_eq!(scene.run(20), 400);
    assert!((100..200).contains(&scene.asks), "{} asks in 20 s", scene.asks);
}

#[test]
fn a_right_is_renewed_in_time_behind_new_asks_that_are_never_answered() {
    let mut scene = watching_the_vault();
    scene.watch_lost_ships(255);
    assert_eq!(scene.run(20), 400);
}

#[test]
fn a_right_is_renewed_in_time_behind_renewals_that_are_never_answered() {
    let mut scene = Scene::new();
    scene.ships_are_lost = false;
    scene.watch_lost_ships(255);
    scene.run(1);
    scene.watch(VAULT);
    scene.run(1);
    (scene.ships_are_lost, scene.asks) = (true, 0);
    assert_eq!(scene.run(20), 400);
    assert!(scene.asks < 2 * 255 + 100, "{} asks in 20 s", scene.asks);
}

#[test]
fn a_right_that_cannot_be_confirmed_lapses_and_comes_back_when_it_is() {
    let mut scene = watching_the_vault();
    scene.expect_a_lapse(None);
    scene.verdict = Some(ALLOWED);
    scene.run(2);
    assert_eq!(scene.run(20), 400);
}

#[test]
fn a_verdict_that_is_late_does_not_lengthen_a_right() {
    let mut scene = watching_the_vault();
    scene.held = Some(Vec::new());
    scene.run(10);
    let (request, verdict) = scene.held.take().unwrap().remove(0);
    scene.verdict = None;
    scene.respond(2, request.connection.number, request.ticket, Outcome::Verdict(verdict));
    assert_eq!(scene.run(10), 0);
}

#[test]
fn renewals_do_not_keep_a_watch_that_has_met_busy_from_starting() {
    let mut scene = Scene::new();
    scene.ships_are_lost = false;
    scene.watch_lost_ships(100);
    scene.run(1);
    let mut allowed = std::collections::BTreeSet::new();
    // The cell has one place, and takes a tick for each ask. So more renewals are due than it can answer.
    for tick in 0..2400 {
        if tick == 100 {
            (0..8).for_each(|raft| scene.watch(&format!("raft/~0.{raft}")));
        }
        scene.now_ms += 50;
        let mut verdict = ALLOWED;
        for (_, request) in scene.gateway.take_requests(at_ms(scene.now_ms)) {
            let Work::Watch { key, .. } = request.work else { continue };
            let verdict = std::mem::replace(&mut verdict, Verdict::Busy);
            allowed.extend((verdict == ALLOWED && tick >= 100).then_some(key));
            scene.respond(2, request.connection.number, request.ticket, Outcome::Verdict(verdict));
        }
    }
    assert_eq!(allowed.len(), 108, "some were never answered in two minutes");
}

/// See journal/bugs/overloaded-watch-never-begins.md, also for the tests below.
#[test]
fn a_cell_that_stays_full_is_asked_ever_more_seldom_however_many_asks_it_has_refused() {
    let mut scene = Scene::new();
    scene.watch_lost_ships(100);
    // Its first refusals are late, so the asks give up their places to others.
    scene.run(5);
    (scene.ships_are_lost, scene.verdict) = (false, Some(Verdict::Busy));
    scene.run(20);
    scene.asks = 0;
    scene.run(20);
    assert!((4..=6).contains(&scene.asks), "{} asks in 20 s", scene.asks);

    (scene.verdict, scene.asks) = (Some(Verdict::Allowed { view: ViewId(0), may_lapse: false }), 0);
    scene.run(4);
    assert_eq!(scene.asks, 100, "the first answer must bring all the rest");
}

#[test]
fn a_renewal_that_is_refused_once_is_in_time_beside_asks_that_are_always_refused() {
    let mut scene = watching_the_vault();
    scene.watch_lost_ships(4);
    let mut renewals = Vec::new();
    for _ in 0..1200 {
        for ask in scene.take_asks() {
            let is_vault = matches!(&ask.1.work, Work::Watch { key, .. } if key.as_str() == VAULT);
            renewals.extend(is_vault.then_some(scene.now_ms));
            scene.answer(ask, if is_vault && renewals.len() % 2 == 0 { ALLOWED } else { Verdict::Busy });
        }
    }
    assert!(renewals.len() > 20 && renewals.chunks_exact(2).all(|it| it[1] - it[0] < 1000), "{renewals:?}");
}

#[test]
fn one_cells_answers_bring_no_more_asks_to_another_that_is_full() {
    let mut scene = watching_the_vault();
    scene.turn_down();
    let mut refusals = 0;
    for tick in 0..200 {
        scene.watch(&format!("raft/~0.{tick}"));
        for ask in scene.take_asks() {
            let is_refused = ask.0 == JUDGE;
            refusals += usize::from(is_refused);
            scene.answer(ask, if is_refused { Verdict::Busy } else { ALLOWED });
        }
    }
    assert!((3..15).contains(&refusals), "{refusals} refusals in 10 s");
}

#[test]
fn a_watch_that_was_turned_down_waits_for_a_judge_that_is_busy_but_not_for_one_that_is_silent() {
    for is_busy in [true, false] {
        let mut scene = watching_the_vault();
        scene.turn_down();
        let mut asks_another = false;
        for _ in 0..400 {
            for ask in scene.take_asks() {
                asks_another |= ask.0 != JUDGE;
                if is_busy {
                    scene.answer(ask, Verdict::Busy);
                }
            }
        }
        assert_eq!(asks_another, !is_busy);
    }
}

#[test]
fn a_watch_keeps_its_age_only_until_an_answer_comes_within_its_lease() {
    let mut scene = Scene::new();
    scene.watch(VAULT);
    let mut births = Vec::new();
    for delay_ms in [6000, 4500, 0] {
        let ask = scene.take_asks().remove(0);
        births.push(ask.1.born_us);
        scene.now_ms += delay_ms;
        scene.answer(ask, ALLOWED);
    }
    assert!(births[0] == births[1] && births[1] < births[2], "{births:?}");
}
