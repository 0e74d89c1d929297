//! Live queries at two gateways of one node, with the test in the place of the cells.

use std::collections::BTreeMap;

use unzoned_api::Key;
use unzoned_api::host::{Rejection, ViewId};
use unzoned_protocol::{ClientMessage, ServerMessage};
use unzoned_wire::feed::{Content, Digest, Order, Push, Round, Run, SubscriptionId, Update, Verdict};
use unzoned_wire::request::{Outcome, Request, Response, SESSION_KIND, Work};
use unzoned_wire::{CellId, GatewayId, NodeId, Stage};

use super::{at_ms, layout};
use crate::{Config, ConnectionId, DevTokens, Gateway, Output, ToClient};

const QUERY: &str = "@live:cheapest/{}";

/// The query reads one object, and replies with its value. Each cell is in a process of its own.
struct Scene {
    gateways: [Gateway; 2],
    now_ms: u64,
    value: u8,
    /// A part of the object that no reply shows.
    hidden: u64,
    /// The cell that has the object.
    owner: u32,
    /// Of each cell. With each new one, its leader is in another process, whose build adds 100 to replies.
    terms: [u64; 3],
    /// How many objects a query that is named `wide` reads.
    wide_reads: usize,
    /// Whether the rules give leases.
    may_lapse: bool,
    /// While this is some, the rules say `busy` to all but these accounts, each of which is judged once.
    judged: Option<Vec<String>>,
    /// How often the rules have been asked.
    asks: usize,
    /// A cell that answers nothing.
    silent: Option<u32>,
    /// A cell that says `busy` to rules and runs.
    refusing: Option<u32>,
    /// By gateway and cell.
    feeds: BTreeMap<(usize, u32), Feed>,
    /// The cell of each.
    runs: Vec<u32>,
    /// While this is some, the answers to runs wait here.
    held: Option<Vec<(usize, Response)>>,
    said: Vec<String>,
}

#[derive(Default)]
struct Feed {
    name: u64,
    pushes: u64,
    taken: Round,
    subscriptions: BTreeMap<SubscriptionId, Round>,
}

impl Scene {
    fn new(watchers: u64) -> Scene {
        Scene::with(watchers, Config::default())
    }

    fn with(watchers: u64, config: Config) -> Scene {
        let gateways = [0, 1].map(|shard| {
            let (id, config) = (GatewayId { node: NodeId(0), shard }, Config { shards: 2, ..config.clone() });
            Gateway::new(id, config, layout(true), Box::new(DevTokens), shard.into())
        });
        let (terms, silent, refusing, feeds, runs, held, said) = Default::default();
        let (may_lapse, judged, asks) = Default::default();
        let mut scene = Scene {
            gateways,
            now_ms: 1000,
            value: 1,
            owner: 0,
            terms,
            hidden: 0,
            wide_reads: 500,
            may_lapse,
            judged,
            asks,
            silent,
            refusing,
            feeds,
            runs,
            held,
            said,
        };
        (1..=watchers).for_each(|id| scene.join(id));
        scene
    }

    fn join(&mut self, id: u64) {
        self.gateways[id as usize % 2].handle_connected(at_ms(self.now_ms), ConnectionId(id));
        self.say(id, ClientMessage::Open { token: format!("dev:{id}"), moves: false, confirms: false });
        self.say(id, ClientMessage::Watch { key: QUERY.into() });
    }

    fn say(&mut self, id: u64, message: ClientMessage) {
        self.gateways[id as usize % 2].handle_message(at_ms(self.now_ms), ConnectionId(id), message);
    }

    /// Returns what watchers have been sent meanwhile, such as `1:7 2:7`.
    fn pass(&mut self, ms: u64) -> String {
        for _ in 0..ms {
            self.now_ms += 1;
            (0..2).for_each(|shard| self.poll(shard));
        }
        self.said.sort();
        std::mem::take(&mut self.said).join(" ")
    }

    fn poll(&mut self, shard: usize) {
        let (now, mut output) = (at_ms(self.now_ms), Output::default());
        while let requests @ [_, ..] = &self.gateways[shard].take_requests(now)[..] {
            requests.iter().cloned().for_each(|(cell, request)| self.serve(shard, cell.0, request));
        }
        self.gateways[shard].poll(now, &mut output);
        output.notes.into_iter().for_each(|(to, note)| self.gateways[usize::from(to)].handle_note(now, note));
        self.said.extend(output.clients.into_iter().filter_map(|(ConnectionId(id), said)| match said {
            ToClient::Message(ServerMessage::Changed { value, .. }) => Some(format!("{id}:{}", value?[0])),
            ToClient::Message(ServerMessage::WatchEnded { code, .. }) => Some(format!("{id}:{code}")),
            _ => None,
        }));
    }

    fn serve(&mut self, shard: usize, cell: u32, request: Request) {
        let term = self.terms[cell as usize];
        let permit = ViewId(cell + 3 * term as u32);
        let outcome = match request.work.clone() {
            _ if self.silent == Some(cell) => return,
            Work::WatchHere { .. } | Work::Query { .. } if self.refusing == Some(cell) => request.busy(),
            Work::Watch { .. } if self.judged.is_some() => request.busy(),
            Work::WatchHere { identity, .. }
                if self
                    .judged
                    .as_mut()
                    .is_some_and(|all| all.pop_if(|it| *it == identity.account).is_none()) =>
            {
                request.busy()
            }
            Work::Watch { .. } | Work::WatchHere { .. } => {
                self.asks += 1;
                Outcome::Verdict(Verdict::Allowed { view: permit, may_lapse: self.may_lapse })
            }
            Work::Query { key, view } => {
                let bytes = if key.kind() == "@live:large" { 200 << 10 } else { 1 };
                let reads = if key.kind() == "@live:wide" { self.wide_reads } else { 1 };
                self.runs.push(cell);
                Outcome::Ran(Box::new(match self.value {
                    _ if view != permit => Run::OtherBuild,
                    0 => Run::Failed(Rejection::new("not_found", "")),
                    value => Run::Replied {
                        reply: vec![value + 100 * term as u8; bytes].into(),
                        term,
                        reads: (0..reads)
                            .map(|it| (Key::new("lot", &it.to_string()), self.digest()))
                            .collect(),
                    },
                }))
            }
            Work::Orders(orders) => {
                let feed = self.feeds.entry((shard, cell)).or_default();
                if feed.name != request.connection.number {
                    *feed = Feed { name: request.connection.number, ..Feed::default() };
                }
                feed.taken = orders.round;
                for order in orders.orders {
                    match order {
                        Order::Subscribe { id, .. } => feed.subscriptions.insert(id, orders.round),
                        Order::Cancel(id) => feed.subscriptions.remove(&id),
                    };
                }
                return self.push(shard, cell);
            }
            _ => Outcome::Opened {
                session: Key::new(SESSION_KIND, "~0.1"),
                epoch: 1,
                next: 1,
                heartbeat: None,
            },
        };
        let response = request.response(CellId(cell), outcome);
        match &mut self.held {
            Some(held) if matches!(response.outcome, Outcome::Ran(_)) => held.push((shard, response)),
            _ => self.gateways[shard].handle_responses(at_ms(self.now_ms), vec![response]),
        }
    }

    fn digest(&self) -> Digest {
        Digest(u64::from(self.value) + (self.hidden << 8))
    }

    fn push(&mut self, shard: usize, cell: u32) {
        let content = if cell == self.owner {
            Content::Digest(self.digest())
        } else {
            Content::Moved(CellId(self.owner))
        };
        let (feed, term) = (self.feeds.get_mut(&(shard, cell)).unwrap(), self.terms[cell as usize]);
        let update = |(&id, &round)| Update { id, round, content: content.clone() };
        let updates = feed.subscriptions.iter().map(update).collect();
        feed.subscriptions.retain(|_, _| cell == self.owner);
        feed.pushes += 1;
        let push = Push {
            incarnation: term,
            term,
            number: feed.pushes,
            taken: feed.taken,
            eras: Vec::new(),
            updates,
        };
        let (connection, outcome) = (feed.name, Outcome::Push(push.into()));
        let response =
            Response { connection, ticket: 0, session_at: CellId(cell), outcome, path: Default::default() };
        self.gateways[shard].handle_responses(at_ms(self.now_ms), vec![response]);
    }

    fn write(&mut self, value: u8) {
        self.value = value;
        Vec::from_iter(self.feeds.keys().copied())
            .into_iter()
            .for_each(|(shard, cell)| self.push(shard, cell));
    }

    fn release(&mut self) {
        for (shard, response) in self.held.take().unwrap() {
            self.gateways[shard].handle_responses(at_ms(self.now_ms), vec![response]);
        }
    }
}

#[test]
fn one_run_serves_all_of_a_nodes_watchers_at_most_once_a_tick_and_only_after_a_change() {
    let mut scene = Scene::new(4);
    assert_eq!(scene.pass(2000), "1:1 2:1 3:1 4:1");
    scene.runs.clear();
    scene.write(2);
    assert_eq!(scene.pass(3), "1:2 2:2 3:2 4:2");
    for value in 3..=9 {
        scene.write(value);
        assert_eq!(scene.pass(5), "");
    }
    assert_eq!(scene.pass(15), "1:9 2:9 3:9 4:9");
    assert_eq!((&*scene.pass(5000), scene.runs.len()), ("", 2));
}

#[test]
fn a_change_between_a_run_and_its_subscriptions_is_shown() {
    let mut scene = Scene::new(1);
    scene.held = Some(Vec::new());
    scene.pass(10);
    scene.write(2);
    scene.release();
    assert_eq!(scene.pass(100), "1:1 1:2");
}

#[test]
fn a_newcomer_gets_neither_the_reply_nor_the_failure_of_a_run_from_before_it_came() {
    for (value, said) in [(2, "1:2 1:3 2:3"), (0, "1:not_found 2:3")] {
        let mut scene = Scene::new(1);
        scene.pass(100);
        scene.held = Some(Vec::new());
        scene.write(value);
        scene.pass(10);
        scene.write(3);
        scene.join(2);
        scene.pass(10);
        scene.release();
        assert_eq!(scene.pass(100), said);
    }
}

#[test]
fn a_late_answer_to_a_copy_of_an_earlier_run_takes_nobody_back() {
    let mut scene = Scene::new(1);
    scene.held = Some(Vec::new());
    scene.pass(10);
    let late = scene.held.take();
    scene.write(2);
    assert_eq!(scene.pass(1000), "1:2");
    scene.held = late;
    scene.release();
    assert_eq!(scene.pass(100), "");
}

#[test]
fn a_query_moves_to_the_cell_where_its_objects_change_and_draws_newcomers_there() {
    let mut scene = Scene::new(1);
    scene.pass(100);
    scene.owner = 2;
    for value in 2..20 {
        scene.write(value);
        assert_eq!(scene.pass(70), format!("1:{value}"));
    }
    scene.runs.clear();
    scene.join(2);
    assert_eq!((&*scene.pass(200), &scene.runs[..]), ("2:19", &[2, 2][..]));
}

#[test]
fn a_query_goes_where_others_of_its_name_have_seen_their_changes() {
    let mut scene = Scene::new(1);
    scene.pass(100);
    scene.owner = 2;
    for value in 2..12 {
        scene.write(value);
        scene.pass(70);
    }
    scene.runs.clear();
    // The two have one runner.
    let is_beside = |key: &String| Key::from(&**key).slot().0 % 2 == Key::from(QUERY).slot().0 % 2;
    let key = (0..).map(|it| format!("@live:cheapest/{it}")).find(is_beside).unwrap();
    scene.say(1, ClientMessage::Watch { key });
    assert_eq!((&*scene.pass(200), &scene.runs[..]), ("1:11", &[2, 2][..]));
}

#[test]
fn a_query_leaves_a_cell_that_is_being_retired() {
    let mut scene = Scene::new(1);
    scene.owner = 1;
    scene.pass(100);
    let mut layout = (*layout(true)).clone();
    layout.cells.get_mut(&CellId(0)).unwrap().stage = Stage::Retiring;
    scene.gateways.iter_mut().for_each(|gateway| gateway.set_layout(layout.clone().into()));
    scene.refusing = Some(0);
    scene.write(2);
    assert_eq!(scene.pass(1000), "1:2");
}

/// The query has run in cell 0, and its object is in cell 1.
fn quiet_scene() -> Scene {
    let mut scene = Scene::new(1);
    scene.owner = 1;
    assert_eq!(scene.pass(2000), "1:1");
    scene
}

#[test]
fn a_quiet_query_runs_again_under_a_new_leader_though_no_news_of_that_comes() {
    let mut scene = quiet_scene();
    scene.terms[0] = 1;
    assert_eq!(scene.pass(1000), "1:101");
    scene.runs.clear();
    assert_eq!((&*scene.pass(10_000), scene.runs.len()), ("", 0));
}

#[test]
fn a_query_runs_again_if_its_leader_has_changed_while_the_reply_was_on_its_way() {
    let mut scene = Scene::new(1);
    scene.held = Some(Vec::new());
    scene.pass(10);
    scene.terms[0] = 1;
    scene.release();
    assert_eq!(scene.pass(1000), "1:1 1:101");
}

#[test]
fn a_quiet_query_runs_again_elsewhere_once_its_cell_is_gone_or_silent() {
    for is_gone in [true, false] {
        let mut scene = quiet_scene();
        (scene.silent, scene.terms) = (Some(0), [0, 1, 1]);
        if is_gone {
            let mut layout = (*layout(true)).clone();
            layout.cells.remove(&CellId(0));
            scene.gateways.iter_mut().for_each(|gateway| gateway.set_layout(layout.clone().into()));
        }
        assert_eq!(scene.pass(if is_gone { 1000 } else { 15_000 }), "1:101");
    }
}

#[test]
fn a_watcher_whose_lease_has_lapsed_is_told_no_error_and_gets_a_fresh_run_once_it_is_renewed() {
    for (value, said) in [(0, "1:not_found"), (2, "1:2")] {
        let mut scene = Scene::new(0);
        scene.may_lapse = true;
        scene.join(1);
        assert_eq!(scene.pass(100), "1:1");
        scene.judged = Some(Vec::new());
        scene.pass(6000);
        scene.write(0);
        assert_eq!(scene.pass(1000), "");
        scene.write(value);
        scene.judged = None;
        assert_eq!(scene.pass(5000), said);
    }
}

impl Scene {
    /// Enough changes to draw the query to this cell. The last is `value`.
    fn write_in(&mut self, cell: u32, value: u8) {
        self.owner = cell;
        for value in value - 11..=value {
            self.write(value);
            self.pass(60);
        }
    }

    fn judge_only(&mut self, watcher: u64) -> String {
        self.judged = Some(vec![watcher.to_string()]);
        self.pass(5000)
    }
}

#[test]
fn watchers_that_are_judged_in_turns_are_not_sent_to_and_fro_between_two_cells() {
    let mut scene = Scene::new(4);
    scene.pass(100);
    // Two watchers follow the query to cell 2, and the others are slow to.
    scene.judged = Some(Vec::new());
    scene.write_in(2, 20);
    assert_eq!([1, 2].map(|it| scene.judge_only(it)), ["1:20", "2:20"]);
    // There it is drawn back, so each watcher is on its way to the query that the others are about to leave.
    scene.write_in(0, 40);
    let said = [3, 1, 4, 2].map(|it| scene.judge_only(it)).join(" ");
    assert!((1..=4).all(|it| said.contains(&format!("{it}:40"))), "{said}");
}

#[test]
fn a_query_whose_objects_change_in_two_cells_has_its_watchers_judged_seldom() {
    let mut scene = Scene::new(2);
    scene.pass(100);
    scene.asks = 0;
    (0..20).for_each(|turn| scene.write_in(2 - turn % 2 * 2, 20));
    // That took 14 s.
    assert!((2..=2 * 7).contains(&scene.asks), "{}", scene.asks);
}

#[test]
fn a_query_that_nobody_watches_follows_nothing() {
    let mut scene = Scene::new(2);
    scene.pass(100);
    (1..=2).for_each(|id| scene.say(id, ClientMessage::Unwatch { key: QUERY.into() }));
    scene.pass(10);
    assert!(scene.feeds.values().all(|feed| feed.subscriptions.is_empty()));
}

#[test]
fn a_connection_may_watch_only_a_few_live_queries() {
    let mut scene = Scene::new(1);
    (1..=8).for_each(|it| scene.say(1, ClientMessage::Watch { key: format!("@live:other/{it}") }));
    assert_eq!(scene.pass(100), format!("{}1:too_many_watches", "1:1 ".repeat(8)));
}

impl Scene {
    fn watch_seven(&mut self, watcher: u64, name: &str) {
        (0..7).for_each(|it| {
            self.say(watcher, ClientMessage::Watch { key: format!("@live:{name}/{watcher}{it}") })
        });
    }
}

#[test]
fn large_replies_and_many_reads_count_against_their_watchers_memory_and_others_are_served() {
    for name in ["large", "wide"] {
        let mut scene = Scene::with(1, Config { watch_bytes: 1 << 20, ..Config::default() });
        scene.watch_seven(1, name);
        assert!(scene.pass(500).contains("1:too_many_watches"));
        scene.join(3);
        assert_eq!(scene.pass(500), "3:1");
        scene.write(2);
        let said = scene.pass(500);
        assert_eq!(said, format!("{}3:2", "1:2 ".repeat(if name == "wide" { 2 } else { 5 })));
    }
}

#[test]
fn a_query_counts_once_though_two_gateways_have_watchers_of_it() {
    let held = |watchers| {
        let config = Config { watch_bytes: 5 << 20, ..Config::default() };
        let mut scene = Scene::with(2, config.clone());
        for watcher in 1..=watchers {
            (0..7)
                .for_each(|it| scene.say(watcher, ClientMessage::Watch { key: format!("@live:wide/{it}") }));
        }
        assert!(!scene.pass(500).contains("too_many_watches"));
        config.watched_bytes.load(std::sync::atomic::Ordering::Relaxed)
    };
    assert!(held(1) > 3 << 20 && held(2) < held(1) + (100 << 10), "{} and {}", held(1), held(2));
}

#[test]
fn a_query_that_comes_to_read_more_is_counted_again_though_its_reply_is_the_same() {
    let mut scene = Scene::with(1, Config { watch_bytes: 1 << 20, ..Config::default() });
    scene.wide_reads = 1;
    scene.watch_seven(1, "wide");
    assert!(!scene.pass(500).contains("too_many_watches"));
    scene.wide_reads = 500;
    scene.hidden += 1;
    scene.write(1);
    assert!(scene.pass(500).contains("1:too_many_watches"));
}

#[test]
fn only_a_window_of_replies_is_on_its_way_and_a_small_one_passes_the_large() {
    let mut scene = Scene::new(8);
    (1..=8).for_each(|watcher| scene.watch_seven(watcher, "large"));
    scene.pass(1000);
    scene.held = Some(Vec::new());
    scene.write(2);
    scene.pass(10);
    // Each of the two gateways has half of the window.
    assert_eq!(scene.held.as_ref().unwrap().len(), 2 * 3 + 1);
    scene.release();
    scene.held = Some(Vec::new());
    let said = scene.pass(10);
    assert!((1..=8).all(|it| said.contains(&format!("{it}:2"))), "{said}");
    scene.release();
    assert_eq!(format!("{said} {}", scene.pass(1000)).matches(":2").count(), 8 * 8);
}

#[test]
fn a_query_whose_watchers_are_all_stalled_waits_for_them_and_then_ends_on_the_latest() {
    let mut scene = Scene::new(2);
    scene.pass(100);
    let stall = |scene: &mut Scene, id: u64, is_stalled| {
        scene.gateways[id as usize % 2].set_stalled(at_ms(scene.now_ms), ConnectionId(id), is_stalled)
    };
    stall(&mut scene, 1, true);
    scene.write_in(0, 20);
    stall(&mut scene, 2, true);
    scene.runs.clear();
    scene.write_in(0, 40);
    assert_eq!(scene.runs.len(), 1);
    stall(&mut scene, 1, false);
    assert_eq!(scene.pass(200), "1:29 1:40");
}
