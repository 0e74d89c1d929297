//! Watchers of one object at one gateway, with the test in the place of the cells.

use std::collections::{BTreeMap, BTreeSet};

use unzoned_api::host::{Rejection, ViewId};
use unzoned_api::{Bytes, Key};
use unzoned_protocol::{ClientMessage, ServerMessage};
use unzoned_wire::CellId;
use unzoned_wire::feed::{Content, Order, Push, Round, SubscriptionId, Update, Verdict};
use unzoned_wire::request::{Outcome, Request, Response, SESSION_KIND, Work};

use super::{at_ms, gateway};
use crate::{Config, ConnectionId, Gateway, Output, Rate, ToClient};

/// Its home is cell 0.
const BOSS: &str = "boss/~0.1";

struct Scene {
    gateway: Gateway,
    now_ms: u64,
    feeds: BTreeMap<u32, Feed>,
    /// A cell that answers nothing.
    lost: Option<u32>,
    /// The cells that have been asked for their own verdicts.
    judges: Vec<u32>,
    /// Whether the rules give leases.
    may_lapse: bool,
}

/// A cell's side.
#[derive(Default)]
struct Feed {
    name: u64,
    pushes: u64,
    taken: Round,
    confirmed: u64,
    subscriptions: BTreeMap<SubscriptionId, Round>,
}

impl Scene {
    /// Each of these connections logs in, and watches the boss without waiting.
    fn new(watchers: u64, config: Config) -> Scene {
        let mut scene = Scene {
            gateway: gateway(config),
            now_ms: 1000,
            feeds: BTreeMap::new(),
            lost: None,
            judges: Vec::new(),
            may_lapse: false,
        };
        (1..=watchers).for_each(|id| scene.join(id));
        assert_eq!(scene.settle(), "");
        scene
    }

    fn join(&mut self, id: u64) {
        self.gateway.handle_connected(at_ms(self.now_ms), ConnectionId(id));
        self.say(id, ClientMessage::Open { token: format!("dev:{id}"), moves: false, confirms: false });
        self.say(id, ClientMessage::Watch { key: BOSS.into() });
    }

    fn say(&mut self, id: u64, message: ClientMessage) {
        self.gateway.handle_message(at_ms(self.now_ms), ConnectionId(id), message);
    }

    fn respond(&mut self, cell: u32, connection: u64, ticket: u32, outcome: Outcome) {
        let response =
            Response { connection, ticket, session_at: CellId(cell), outcome, path: Default::default() };
        self.gateway.handle_responses(at_ms(self.now_ms), vec![response]);
    }

    /// Allows everything, takes all orders, and returns what watchers were sent, such as `1:7 2:7`.
    fn settle(&mut self) -> String {
        while let requests @ [_, ..] = &self.gateway.take_requests(at_ms(self.now_ms))[..] {
            requests.iter().cloned().for_each(|(cell, request)| self.serve(cell.0, request));
        }
        let mut output = Output::default();
        self.gateway.poll(at_ms(self.now_ms), &mut output);
        let said = output.clients.into_iter().filter_map(|(ConnectionId(id), said)| match said {
            ToClient::Message(ServerMessage::Changed { value, .. }) => Some(format!("{id}:{}", value?[0])),
            ToClient::Message(ServerMessage::WatchEnded { code, .. }) => Some(format!("{id}:{code}")),
            _ => None,
        });
        Vec::from_iter(said).join(" ")
    }

    fn serve(&mut self, cell: u32, Request { connection, ticket, work, .. }: Request) {
        let outcome = match work {
            _ if self.lost == Some(cell) => return,
            Work::Watch { .. } => {
                Outcome::Verdict(Verdict::Allowed { view: ViewId(0), may_lapse: self.may_lapse })
            }
            Work::WatchHere { identity, .. } => {
                self.judges.push(cell);
                Outcome::Verdict(match (&*identity.account, identity.operator) {
                    ("1", false) => Verdict::Allowed { view: ViewId(1), may_lapse: false },
                    _ => Verdict::Refused(Rejection::new("forbidden", "")),
                })
            }
            Work::Orders(orders) => {
                let feed = self.feeds.entry(cell).or_default();
                if feed.name != connection.number {
                    *feed = Feed { name: connection.number, ..Feed::default() };
                }
                (feed.taken, feed.confirmed) = (orders.round, orders.confirms);
                for order in orders.orders {
                    match order {
                        Order::Subscribe { id, .. } => feed.subscriptions.insert(id, orders.round),
                        Order::Cancel(id) => feed.subscriptions.remove(&id),
                    };
                }
                return self.push(cell, Vec::new());
            }
            _ => Outcome::Opened {
                session: Key::new(SESSION_KIND, "~0.1"),
                epoch: 1,
                next: 1,
                heartbeat: None,
            },
        };
        self.respond(cell, connection.number, ticket, outcome);
    }

    fn push(&mut self, cell: u32, updates: Vec<Update>) {
        let feed = self.feeds.get_mut(&cell).unwrap();
        feed.pushes += 1;
        let (name, push) = (
            feed.name,
            Push {
                incarnation: 1,
                term: 1,
                number: feed.pushes,
                taken: feed.taken,
                eras: Default::default(),
                updates,
            },
        );
        self.respond(cell, name, 0, Outcome::Push(Box::new(push)));
    }

    /// An update for each of the cell's subscriptions, as it stands now.
    fn updates(&self, cell: u32, content: Content) -> Vec<Update> {
        let subscriptions = self.feeds[&cell].subscriptions.iter();
        subscriptions.map(|(&id, &round)| Update { id, round, content: content.clone() }).collect()
    }

    fn show(&mut self, cell: u32, hp: u8) -> String {
        self.push(cell, self.updates(cell, shown(hp)));
        self.settle()
    }

    fn show_large(&mut self, hp: u8) -> String {
        self.push(0, self.updates(0, Content::Shown(Some(vec![hp; 200 << 10].into()))));
        self.settle()
    }

    fn wait(&mut self, ms: u64) -> String {
        self.now_ms += ms;
        self.settle()
    }
}

fn shown(hp: u8) -> Content {
    Content::Shown(Some(Bytes::from(vec![hp])))
}

#[test]
fn five_thousand_watchers_share_one_subscription_which_ends_with_the_last_of_them() {
    let mut scene = Scene::new(5000, Config::default());
    assert_eq!(scene.feeds[&0].subscriptions.len(), 1);
    assert_eq!(scene.show(0, 9).split(' ').count(), 5000);
    (2..=5000).for_each(|id| scene.gateway.handle_disconnected(at_ms(1000), ConnectionId(id)));
    scene.wait(50);
    assert_eq!(scene.show(0, 8), "1:8");
    scene.say(1, ClientMessage::Unwatch { key: BOSS.into() });
    scene.settle();
    assert_eq!((scene.feeds[&0].subscriptions.len(), scene.gateway.status().watches), (0, 0));
}

#[test]
fn values_that_come_together_leave_a_tick_apart_and_one_that_looks_the_same_not_at_all() {
    let mut scene = Scene::new(1, Config::default());
    assert_eq!([9, 8, 7].map(|hp| scene.show(0, hp)), ["1:9", "", ""]);
    assert_eq!([49, 1, 50].map(|ms| scene.wait(ms)), ["", "1:7", ""]);
    assert_eq!(scene.show(0, 7), "");
}

#[test]
fn a_watcher_whose_lease_has_lapsed_is_not_told_that_the_view_fails() {
    let mut scene = Scene::new(1, Config::default());
    scene.may_lapse = true;
    scene.join(2);
    scene.settle();
    assert_eq!(scene.show(0, 9), "1:9 2:9");
    scene.now_ms += 6000;
    scene.push(0, scene.updates(0, Content::Failed(Rejection::new("panicked", ""))));
    assert_eq!(scene.settle(), "1:panicked");
    assert_eq!(scene.show(0, 8), "2:8");
}

#[test]
fn a_newcomer_gets_nothing_that_was_read_before_it_came() {
    let mut scene = Scene::new(1, Config::default());
    scene.show(0, 9);
    let on_its_way = scene.updates(0, shown(8));
    scene.join(2);
    assert_eq!(scene.wait(50), "");
    scene.push(0, on_its_way);
    assert_eq!(scene.settle(), "1:8");
    assert_eq!(scene.show(0, 8), "2:8");
}

#[test]
fn a_subscription_follows_its_object_and_ignores_what_was_sent_before_it_left() {
    let mut scene = Scene::new(1, Config::default());
    let stale = scene.updates(0, shown(9));
    for (from, to) in [(0, 1), (1, 0)] {
        scene.push(from, scene.updates(from, Content::Moved(CellId(to))));
        scene.settle();
    }
    scene.push(0, stale);
    assert_eq!(scene.settle(), "");
    assert_eq!(scene.show(0, 7), "1:7");
}

#[test]
fn a_cell_of_another_build_judges_each_watcher_again_and_those_whom_it_lets_in_notice_nothing() {
    let mut scene = Scene::new(2, Config::default());
    scene.push(0, scene.updates(0, Content::Moved(CellId(1))));
    scene.settle();
    assert_eq!(scene.show(1, 9), "1:9 2:9");
    (0..2).for_each(|_| scene.push(1, scene.updates(1, Content::OtherBuild(CellId(1)))));
    assert_eq!(scene.wait(50), "2:forbidden");
    scene.push(0, scene.updates(0, Content::Moved(CellId(1))));
    scene.settle();
    assert_eq!([9, 8].map(|hp| scene.show(1, hp)), ["", "1:8"]);
    assert_eq!((&scene.judges[..], scene.feeds[&1].subscriptions.len()), (&[1, 1][..], 1));
}

#[test]
fn a_watch_goes_on_though_the_cell_that_was_to_judge_it_again_is_lost() {
    let mut scene = Scene::new(1, Config::default());
    scene.push(0, scene.updates(0, Content::Moved(CellId(1))));
    scene.settle();
    scene.push(1, scene.updates(1, Content::OtherBuild(CellId(1))));
    scene.lost = Some(1);
    (0..30).for_each(|_| _ = scene.wait(250));
    scene.push(0, scene.updates(0, Content::OtherBuild(CellId(0))));
    scene.settle();
    assert_eq!((scene.show(0, 7), scene.judges), ("1:7".into(), vec![0]));
}

#[test]
fn a_lost_push_shows_at_the_next_renewal_and_the_feed_starts_again() {
    let mut scene = Scene::new(1, Config::default());
    let name = scene.feeds[&0].name;
    scene.feeds.get_mut(&0).unwrap().pushes += 1;
    scene.wait(500);
    assert_ne!(scene.feeds[&0].name, name);
    assert_eq!(scene.show(0, 7), "1:7");
}

#[test]
fn a_stalled_client_holds_nobody_back_and_then_gets_the_latest() {
    let mut scene = Scene::new(2, Config::default());
    scene.gateway.set_stalled(at_ms(1000), ConnectionId(2), true);
    assert_eq!([9, 8].map(|hp| scene.wait(50) + &scene.show(0, hp)), ["1:9", "1:8"]);
    scene.gateway.set_stalled(at_ms(1100), ConnectionId(2), false);
    assert_eq!(scene.settle(), "2:8");
}

/// One client watches the boss and nine more, and does not read while they all become large.
fn far_behind() -> Scene {
    let mut scene = Scene::new(1, Config::default());
    (2..=10).for_each(|boss| scene.say(1, ClientMessage::Watch { key: format!("boss/~0.{boss}") }));
    assert_eq!(scene.wait(50) + &scene.wait(50), "");
    scene.gateway.set_stalled(at_ms(scene.now_ms), ConnectionId(1), true);
    assert_eq!(scene.show_large(0), "");
    scene
}

#[test]
fn a_watcher_that_is_far_behind_is_not_sent_everything_at_once() {
    let mut scene = far_behind();
    scene.gateway.set_stalled(at_ms(scene.now_ms), ConnectionId(1), false);
    let mut output = Output::default();
    assert_eq!(scene.gateway.poll(at_ms(scene.now_ms), &mut output), Some(at_ms(scene.now_ms).time));
    assert_eq!(output.clients.len(), 2);
    assert_eq!((0..8).flat_map(|_| scene.settle().into_bytes()).filter(|&it| it == b':').count(), 8);
}

#[test]
fn a_watcher_that_cannot_keep_up_is_shown_each_object_in_turn() {
    let (mut scene, mut shown) = (far_behind(), BTreeSet::new());
    for edition in 1..=5 {
        assert_eq!(scene.wait(100) + &scene.show_large(edition), "");
        let mut output = Output::default();
        scene.gateway.set_stalled(at_ms(scene.now_ms), ConnectionId(1), false);
        scene.gateway.poll(at_ms(scene.now_ms), &mut output);
        scene.gateway.set_stalled(at_ms(scene.now_ms), ConnectionId(1), true);
        shown.extend(output.clients.into_iter().filter_map(|(_, said)| match said {
            ToClient::Message(ServerMessage::Changed { key, .. }) => Some(key),
            _ => None,
        }));
    }
    assert_eq!(shown.len(), 10);
}

#[test]
fn a_connection_has_room_for_only_so_many_watches() {
    let mut scene = Scene::new(2, Config { connection_watches: 2, ..Config::default() });
    for (id, key) in [(1, "ship/1"), (1, BOSS), (1, "ship/2"), (2, "ship/2")] {
        scene.say(id, ClientMessage::Watch { key: key.into() });
    }
    assert_eq!(scene.settle(), "1:too_many_watches");
}

#[test]
fn a_gateway_that_is_full_of_watches_ends_those_of_the_account_with_the_most() {
    let mut scene = Scene::new(2, Config { watch_bytes: 64 << 10, ..Config::default() });
    (0..200).for_each(|it| scene.say(1, ClientMessage::Watch { key: format!("ship/{it}") }));
    let mut said = scene.settle();
    (0..5).for_each(|it| scene.say(2, ClientMessage::Watch { key: format!("boat/{it}") }));
    said += &scene.settle();
    assert!(said.contains("1:too_many_watches") && !said.contains("2:"), "{said}");
    assert!((12..64).contains(&scene.gateway.status().watches));
}

#[test]
fn large_views_are_held_to_the_gateways_memory_and_one_that_many_share_counts_once() {
    let mut scene = Scene::new(50, Config { watch_bytes: 1 << 20, ..Config::default() });
    (0..10).for_each(|it| scene.say(1, ClientMessage::Watch { key: format!("ship/{it}") }));
    scene.settle();
    for cell in Vec::from_iter(scene.feeds.keys().copied()) {
        scene.push(cell, scene.updates(cell, Content::Shown(Some(vec![7; 200 << 10].into()))));
    }
    let said = scene.settle();
    assert_eq!([said.matches("too_many").count(), said.matches("1:too_many").count()], [7, 7], "{said}");
    assert_eq!(scene.gateway.status().watches, 50 + 3);
}

#[test]
fn a_client_that_keeps_changing_its_mind_has_only_a_few_asks_under_way() {
    let mut scene = Scene::new(1, Config::default());
    let asks = (0..100).map(|_| {
        scene.say(1, ClientMessage::Watch { key: BOSS.into() });
        let requests = scene.gateway.take_requests(at_ms(1000));
        requests.iter().filter(|(_, request)| matches!(request.work, Work::Watch { .. })).count()
    });
    assert_eq!(asks.sum::<usize>(), 8);
}

#[test]
fn a_client_cannot_have_the_rules_run_faster_than_its_tasks_would() {
    let task_rate = Some(Rate { per_s: 1, burst: 1 });
    let mut scene = Scene::new(1, Config { task_rate, connection_watches: 2, ..Config::default() });
    let mut watch_after = |ms| {
        scene.wait(ms);
        scene.say(1, ClientMessage::Watch { key: BOSS.into() });
        scene.settle()
    };
    assert_eq!([0, 0, 0, 1000].map(&mut watch_after), ["", "", "1:too_many_watches", ""]);
}

#[test]
fn a_cell_with_room_for_one_ask_at_a_time_gets_the_next_as_soon_as_it_answers() {
    let mut scene = Scene::new(1, Config::default());
    (0..20).for_each(|number| scene.say(1, ClientMessage::Watch { key: format!("boss/{number}") }));
    for _ in 0..20 {
        let requests = scene.gateway.take_requests(at_ms(scene.now_ms)).into_iter();
        let mut asks = requests.filter(|(_, request)| matches!(request.work, Work::Watch { .. }));
        let (cell, taken) = asks.next().expect("an ask follows each answer");
        for (cell, refused) in asks {
            scene.respond(cell.0, refused.connection.number, refused.ticket, Outcome::Verdict(Verdict::Busy));
        }
        assert!(scene.gateway.take_requests(at_ms(scene.now_ms)).is_empty(), "a refusal hurries nothing");
        scene.serve(cell.0, taken);
    }
}

#[test]
fn a_subscription_that_was_sent_to_a_cell_which_is_then_lost_asks_the_home_again() {
    let mut scene = Scene::new(1, Config::default());
    scene.push(0, scene.updates(0, Content::Moved(CellId(1))));
    scene.lost = Some(1);
    (0..30).for_each(|_| _ = scene.wait(250));
    assert_eq!(scene.show(0, 7), "1:7");
}

#[test]
fn small_pushes_are_confirmed_with_the_next_renewal_and_large_ones_at_once() {
    let mut scene = Scene::new(1, Config::default());
    scene.show(0, 9);
    assert_eq!(scene.feeds[&0].confirmed, 0);
    scene.wait(500);
    assert_eq!(scene.feeds[&0].confirmed, 2);
    scene.push(0, scene.updates(0, Content::Shown(Some(vec![8; 200_000].into()))));
    scene.settle();
    assert_eq!(scene.feeds[&0].confirmed, 4);
}

/// Both are the same gateway, which its machine has taken back to a snapshot from before the second player came.
fn before_and_after_going_back() -> [Scene; 2] {
    [1010, 1025].map(|now_ms| {
        let mut scene = Scene::new(1, Config::default());
        scene.show(0, 9);
        Scene { now_ms, ..scene }
    })
}

#[test]
fn a_gateway_that_has_gone_back_gives_no_player_the_session_of_one_that_it_has_forgotten() {
    let [mut forgotten, mut scene] = before_and_after_going_back();
    let log_in = |scene: &mut Scene, token: &str| {
        scene.gateway.handle_connected(at_ms(scene.now_ms), ConnectionId(2));
        scene.say(2, ClientMessage::Open { token: token.into(), moves: false, confirms: false });
        scene.gateway.take_requests(at_ms(scene.now_ms)).remove(0).1
    };
    let logins = [("ann", log_in(&mut forgotten, "dev:ann")), ("bob", log_in(&mut scene, "dev:bob"))];
    for (name, Request { connection, ticket, .. }) in logins {
        let session = Key::new(SESSION_KIND, name);
        let opened = Outcome::Opened { session, epoch: 1, next: 1, heartbeat: None };
        scene.respond(0, connection.number, ticket, opened);
    }
    let mut output = Output::default();
    scene.gateway.poll(at_ms(scene.now_ms), &mut output);
    let opened = ToClient::Message(ServerMessage::Opened { session: "bob".into(), next: 1 });
    assert_eq!(output.clients, [(ConnectionId(2), opened)]);
}

#[test]
fn a_gateway_that_has_gone_back_shows_nobody_an_object_that_a_forgotten_player_watched() {
    let [mut forgotten, mut scene] = before_and_after_going_back();
    for (scene, key) in [(&mut forgotten, "vault/~0.2"), (&mut scene, "ship/~0.3")] {
        scene.gateway.handle_connected(at_ms(scene.now_ms), ConnectionId(2));
        scene.say(2, ClientMessage::Open { token: "dev:2".into(), moves: false, confirms: false });
        scene.say(2, ClientMessage::Watch { key: key.into() });
        // Its orders are on their way, and not yet answered.
        for _ in 0..2 {
            let requests = scene.gateway.take_requests(at_ms(scene.now_ms));
            requests.into_iter().for_each(|(cell, request)| scene.serve(cell.0, request));
        }
    }
    let orders = |scene: &mut Scene| scene.gateway.take_requests(at_ms(scene.now_ms)).remove(0).1;
    let (vaults, _ships) = (orders(&mut forgotten), orders(&mut scene));
    scene.serve(0, vaults);
    scene.push(0, scene.updates(0, shown(9)));
    assert_eq!(scene.settle(), "");
    assert_eq!(scene.show(0, 9), "2:9");
}

/// An idle connection can outlast a snapshot's return, and keeps its number.
#[test]
fn a_gateway_that_has_gone_back_takes_no_verdict_on_a_forgotten_ask_for_one_on_a_new_watch() {
    let [mut forgotten, mut scene] = before_and_after_going_back();
    let ask = |scene: &mut Scene, key: &str| {
        scene.say(1, ClientMessage::Watch { key: key.into() });
        scene.gateway.take_requests(at_ms(scene.now_ms)).remove(0).1
    };
    let (allowed, _) = (ask(&mut forgotten, "ship/~0.3"), ask(&mut scene, "vault/~0.2"));
    scene.serve(0, allowed);
    scene.settle();
    assert_eq!(scene.feeds[&0].subscriptions.len(), 1, "the vault is watched without leave");
}

#[test]
fn watchers_of_the_same_objects_who_stall_at_different_times_are_each_shown_them_in_turn() {
    for (first, second) in (1..=4).flat_map(|first| (1..=7).map(move |second| (first, second))) {
        let mut scene = far_behind();
        scene.join(2);
        (2..=5).for_each(|boss| scene.say(2, ClientMessage::Watch { key: format!("boss/~0.{boss}") }));
        scene.gateway.set_stalled(at_ms(scene.now_ms), ConnectionId(2), true);
        let mut shown = BTreeMap::<u64, Vec<_>>::new();
        for edition in 1..=70 {
            assert_eq!(scene.wait(50) + &scene.show_large(edition), "");
            let (now, mut output) = (at_ms(scene.now_ms), Output::default());
            for (id, _) in [(1, first), (2, second)].into_iter().filter(|(_, every)| edition % every == 0) {
                scene.gateway.set_stalled(now, ConnectionId(id), false);
            }
            scene.gateway.poll(now, &mut output);
            (1..=2).for_each(|id| scene.gateway.set_stalled(now, ConnectionId(id), true));
            for (ConnectionId(id), said) in output.clients {
                if let ToClient::Message(ServerMessage::Changed { key, value }) = said {
                    assert_eq!(value.unwrap()[0], edition);
                    shown.entry(id).or_default().push(key);
                }
            }
        }
        for (id, watched) in [(1, 10), (2, 5)] {
            let has_all = |keys: &[_]| BTreeSet::from_iter(keys).len() == watched;
            assert!(shown[&id].len() >= 20);
            assert!(shown[&id].windows(4 * watched).all(has_all), "{first} and {second}: {shown:?}");
        }
    }
}
