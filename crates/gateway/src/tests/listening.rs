//! A listener at a gateway, with the test in the place of the cells, choosing which objects it hears of.

use std::collections::BTreeMap;

use unzoned_api::channels::Starts;
use unzoned_api::host::{Access, Call, Host, Logic, Missing, Origin, Value, ViewId};
use unzoned_api::{Handlers, Key, Result, Tx};
use unzoned_protocol::{ClientMessage, Cursors, Delivery, ServerMessage, Trail};
use unzoned_wire::feed::{Content, Order, Push, Round, SubscriptionId, Update, Verdict};
use unzoned_wire::request::{Outcome, Request, Response, SESSION_KIND, Work};
use unzoned_wire::{CellId, Era};

use super::{at_ms, gateway};
use crate::{Config, ConnectionId, Gateway, Held, Output, ToClient};

pub(super) const ANN: ConnectionId = ConnectionId(1);

pub(super) struct Scene {
    pub(super) gateway: Gateway,
    pub(super) now_ms: u64,
    game: Handlers,
    eras: Vec<Era>,
    /// The kind whose objects come only when they are published.
    late: &'static str,
    objects: Objects,
    sight: unzoned_protocol::near::Scene,
    /// For each cell: the feed's name, its pushes so far, and the last round.
    feeds: BTreeMap<CellId, (u64, u64, Round)>,
    subscriptions: BTreeMap<SubscriptionId, (CellId, Key, Round)>,
}

#[derive(Default)]
struct Objects(BTreeMap<Key, Value>);

impl Host for Objects {
    fn get(&mut self, key: &Key, _: Access) -> Result<Option<Value>, Missing> {
        Ok(self.0.get(key).cloned())
    }

    fn mint(&mut self, kind: &str) -> Key {
        Key::minted(kind, unzoned_api::Slot(0), self.0.len())
    }
}

impl Scene {
    /// Bob is in the channel `a`, and has had one message there.
    pub(super) fn new() -> Scene {
        let (objects, sight, feeds, subscriptions) = Default::default();
        let mut scene = Scene {
            gateway: gateway(Config::default()),
            now_ms: 1000,
            game: Handlers::new(),
            eras: Vec::new(),
            late: "",
            objects,
            sight,
            feeds,
            subscriptions,
        };
        scene.commit(|tx| tx.join("a", "bob").and(tx.send("a", "secret")));
        scene
    }

    /// From here on, numbers go on above 1,000.
    fn restore(&mut self) {
        self.restore_at(1000);
    }

    fn restore_at(&mut self, founded_us: u64) {
        let layout = unzoned_wire::Layout { restored: true, founded_us, ..(*super::layout(true)).clone() };
        self.game.enter_world(layout.start());
        self.gateway.set_layout(layout.into());
    }

    /// A recovery gives up what is committed meanwhile. Cells have new leaders, which know none of the feeds.
    pub(super) fn lose(&mut self, stretch: impl FnOnce(&mut Scene)) -> String {
        let before = self.objects.0.clone();
        stretch(self);
        (self.objects.0, self.now_ms) = (before, self.now_ms + 50);
        self.feeds.values_mut().for_each(|(_, pushes, _)| *pushes += 1);
        self.publish("nothing")
    }

    /// The cells hear of a recovery, and the map does not. Returns the number above which entries go on.
    fn recover(&mut self, era: u64) -> u64 {
        self.eras.push(Era(era));
        let start = super::layout(true).start_after(Era(era));
        self.game.enter_world(start);
        start.recovery
    }

    pub(super) fn commit(&mut self, task: impl FnOnce(&mut Tx) -> Result<()>) {
        let call = Call { name: "", args: &[], caller: "", origin: Origin::Operator, now_ms: 0, seed: &0 };
        let ((), effects) = self.game.run_closure(&call, &mut self.objects, task).unwrap();
        for (key, value) in effects.writes {
            match value {
                Some(value) => self.objects.0.insert(key, value),
                None => self.objects.0.remove(&key),
            };
        }
    }

    /// Ann logs in, and listens without waiting.
    pub(super) fn listen(&mut self, inbox: u64, channels: &[(&str, u64)]) -> String {
        self.listen_with(inbox, channels, Trail::default())
    }

    fn listen_with(&mut self, inbox: u64, channels: &[(&str, u64)], trail: Trail) -> String {
        let channels = channels.iter().map(|&(name, number)| (name.into(), number)).collect();
        let (now, cursors) = (at_ms(self.now_ms), Some(Cursors { inbox, channels }));
        self.gateway.handle_connected(now, ANN);
        self.gateway.handle_message(
            now,
            ANN,
            ClientMessage::Open { token: "dev:ann".into(), moves: false, confirms: false },
        );
        self.gateway.handle_message(now, ANN, ClientMessage::Listen { cursors, trail });
        self.settle()
    }

    /// Tells the gateway of the objects whose keys start so, as they are now.
    pub(super) fn publish(&mut self, prefix: &str) -> String {
        for (id, (cell, key, _)) in self.subscriptions.clone() {
            self.push(cell, Vec::from_iter(key.as_str().starts_with(prefix).then_some(id)));
        }
        self.settle()
    }

    pub(super) fn settle(&mut self) -> String {
        while let requests @ [_, ..] = &self.gateway.take_requests(at_ms(self.now_ms))[..] {
            requests.iter().cloned().for_each(|(cell, request)| self.serve(cell, request));
        }
        let mut output = Output::default();
        self.gateway.poll(at_ms(self.now_ms), &mut output);
        let said = output.clients.into_iter().filter_map(|(_, said)| match said {
            ToClient::Message(ServerMessage::Error { code, .. }) => Some(code.into()),
            ToClient::Message(ServerMessage::Changed { value, .. }) => {
                self.sight.apply(&value?).unwrap();
                Some(format!("{:?}", Vec::from_iter(self.sight.members().values().map(|it| it.at.0))))
            }
            ToClient::Message(ServerMessage::Delivery(delivery)) => Some(match delivery {
                Delivery::Listening { cursors } => format!("listening {}", cursors.inbox),
                Delivery::Message { channel, number, .. } => {
                    format!("{}{number}", channel.unwrap_or_default())
                }
                Delivery::Gap { number, missed, unsure: true, .. } => format!("{missed}? missed to {number}"),
                Delivery::Gap { number: number @ 1000.., missed, .. } => {
                    format!("{missed} missed to {number}")
                }
                Delivery::Gap { number, .. } => format!("gap to {number}"),
                Delivery::Joined { channel, .. } => format!("joined {channel}"),
                Delivery::Left { channel, .. } => format!("left {channel}"),
            }),
            _ => None,
        });
        Vec::<String>::from_iter(said).join(", ")
    }

    fn serve(&mut self, cell: CellId, Request { connection, ticket, work, .. }: Request) {
        if let Work::Watch { .. } = work {
            let verdict = Verdict::Allowed { view: ViewId(0), may_lapse: false };
            return self.respond(cell, connection.number, ticket, Outcome::Verdict(verdict));
        }
        let Work::Orders(orders) = work else {
            let session = Key::new(SESSION_KIND, "~0.1");
            return self.respond(
                cell,
                connection.number,
                ticket,
                Outcome::Opened { session, epoch: 1, next: 1, heartbeat: None },
            );
        };
        let pushes =
            self.feeds.get(&cell).filter(|feed| feed.0 == connection.number).map_or(0, |feed| feed.1);
        self.feeds.insert(cell, (connection.number, pushes, orders.round));
        let mut owed = Vec::new();
        for order in orders.orders {
            match order {
                Order::Subscribe { id, key, .. } => {
                    owed.extend((key.kind() != self.late).then_some(id));
                    self.subscriptions.insert(id, (cell, key, orders.round));
                }
                Order::Cancel(id) => _ = self.subscriptions.remove(&id),
            }
        }
        self.push(cell, owed);
    }

    fn push(&mut self, cell: CellId, ids: Vec<SubscriptionId>) {
        let update = |id| {
            let (_, key, round) = &self.subscriptions[&id];
            let content = Content::Shown(self.objects.0.get(key).map(|value| value.bytes().clone()));
            Update { id, round: *round, content }
        };
        let updates = ids.into_iter().map(update).collect();
        let feed = self.feeds.get_mut(&cell).unwrap();
        feed.1 += 1;
        let (name, number, taken) = *feed;
        self.respond(
            cell,
            name,
            0,
            Outcome::Push(Box::new(Push {
                incarnation: 1,
                term: 1,
                number,
                taken,
                eras: self.eras.clone(),
                updates,
            })),
        );
    }

    fn respond(&mut self, cell: CellId, connection: u64, ticket: u32, outcome: Outcome) {
        let response = Response { connection, ticket, session_at: cell, outcome, path: Default::default() };
        self.gateway.handle_responses(at_ms(self.now_ms), vec![response]);
    }
}

#[test]
fn forged_cursors_open_no_channel_and_no_past() {
    let mut scene = Scene::new();
    assert_eq!(scene.listen(0, &[("a", 0)]), "left a");

    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("a", "ann").and(tx.send("a", "hello")));
    assert_eq!(scene.listen(1, &[("a", 0)]), "left a, joined a, a2");
}

#[test]
fn a_cursor_that_is_far_too_high_opens_no_past_in_a_restored_world() {
    let mut scene = Scene::new();
    scene.restore();
    scene.commit(|tx| tx.send("a", "secret").and(tx.join("a", "ann")).and(tx.send("a", "hello")));
    assert_eq!(scene.listen(1001, &[("a", 1 << 50)]), "0 missed to 1001, a1002");
}

#[test]
fn a_leave_of_a_silent_channel_holds_nothing_up_in_a_restored_world() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("b", "ann").map(drop));
    scene.restore();
    scene.commit(|tx| tx.join("b", "bob").and(tx.leave("b", "ann")).and(tx.send_to("ann", "hello")));
    assert_eq!(scene.listen(1, &[("b", 0)]), "0 missed to 1000, 0 missed to 1000, left b, 1002");
}

#[test]
fn what_went_with_a_deleted_channel_is_counted_without_the_numbers_that_a_restore_skipped() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("b", "ann").map(drop));
    scene.restore();
    scene.commit(|tx| tx.send("b", "one").and(tx.send("b", "two")));
    scene.commit(|tx| tx.leave("b", "ann").and(tx.forget_messages("b")));
    assert_eq!(scene.listen(1, &[("b", 0)]), "0 missed to 1000, 2? missed to 1002, left b");
}

#[test]
fn a_listener_whose_last_notices_were_lost_keeps_its_channels_though_the_map_knows_of_no_recovery() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("a", "ann").and(tx.send("a", "hello")));
    scene.recover(1);
    assert_eq!(scene.listen(5, &[("a", 1)]), "a2");
}

/// A trail notes no short step, so one back to the log's end would make a newer backup send the lost entries again.
#[test]
fn a_cursor_that_is_ahead_of_a_recovered_inbox_stays_until_the_next_entry() {
    for earlier in [0, 1] {
        let mut scene = Scene::new();
        (0..earlier).for_each(|_| scene.commit(|tx| tx.send_to("ann", "kept")));
        let start = scene.recover(1);
        assert_eq!(scene.listen(4, &[("a", 1)]), "left a");
        scene.commit(|tx| tx.send_to("ann", "new"));
        assert_eq!(scene.publish(""), format!("0 missed to {start}, {}", start + 1));
    }
}

#[test]
fn a_listener_whose_last_notice_was_lost_with_its_skip_gets_no_older_one_again() {
    let mut scene = Scene::new();
    scene.restore();
    scene.commit(|tx| tx.send_to("ann", "hello"));
    let lost = scene.recover(1) + 1;
    let start = scene.recover(2);
    assert_eq!(scene.listen(lost, &[]), "");
    scene.commit(|tx| tx.send_to("ann", "new"));
    assert_eq!(scene.publish(""), format!("0 missed to {start}, {}", start + 1));
}

#[test]
fn a_channel_that_was_made_again_does_not_count_the_numbers_that_its_namesake_skipped() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("b", "ann").map(drop));
    let last = scene.recover(1) + 2;
    scene.commit(|tx| tx.send("b", "one").and(tx.send("b", "two")));
    scene.commit(|tx| tx.leave("b", "ann").and(tx.forget_messages("b")));
    scene.commit(|tx| tx.join("b", "bob").map(drop));
    let heard = scene.listen(1, &[("b", 0)]);
    assert!(heard.ends_with(&format!(", 2? missed to {last}, left b")), "{heard}");
}

#[test]
fn cursors_of_another_world_count_as_absent() {
    assert_eq!(Scene::new().listen(7, &[("a", 9)]), "listening 0");
}

#[test]
fn a_channel_that_is_heard_of_before_the_leave_gives_nothing_away() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("a", "ann").map(drop));
    assert_eq!(scene.listen(0, &[]), "joined a");
    scene.commit(|tx| tx.send("a", "bye").and(tx.leave("a", "ann")).and(tx.send("a", "secret")));
    assert_eq!(scene.publish("@channel"), "");
    assert_eq!(scene.publish("@inbox"), "a2, left a");
    assert_eq!(scene.subscriptions.len(), 1, "only the inbox is still needed");
}

#[test]
fn a_leave_that_is_heard_of_first_waits_for_the_last_messages() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("a", "ann").map(drop));
    assert_eq!(scene.listen(0, &[]), "joined a");
    scene.commit(|tx| tx.send("a", "bye").and(tx.leave("a", "ann")).and(tx.send_to("ann", "gone")));
    assert_eq!(scene.publish("@inbox"), "");
    assert_eq!(scene.publish("@channel"), "a2, left a, 3");
}

/// Ann has had a stay in `b` with two messages, and that channel has been deleted.
fn scene_with_a_deleted_channel() -> Scene {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("b", "ann").and(tx.send("b", "one")).and(tx.send("b", "two")));
    scene.commit(|tx| tx.leave("b", "ann").and(tx.forget_messages("b")));
    scene
}

#[test]
fn what_went_with_a_deleted_channel_is_a_gap() {
    assert_eq!(scene_with_a_deleted_channel().listen(1, &[("b", 1)]), "gap to 2, left b");
}

#[test]
fn an_old_cursor_gets_nothing_from_a_new_channel_of_the_same_name() {
    let mut scene = scene_with_a_deleted_channel();
    scene.commit(|tx| tx.join("b", "bob").and((0..3).try_for_each(|_| tx.send("b", "secret"))));
    scene.commit(|tx| tx.join("b", "ann").and(tx.send("b", "hello")));
    assert_eq!(scene.listen(1, &[("b", 1)]), "gap to 2, left b, joined b, b6");
}

#[test]
fn old_news_that_a_channel_is_missing_makes_no_gap() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("b", "ann").map(drop));
    assert_eq!(scene.listen(0, &[]), "joined b");
    scene.commit(|tx| tx.leave("b", "ann").and(tx.forget_messages("b")));
    assert_eq!(scene.publish("@channel"), "");
    scene.commit(|tx| tx.join("b", "ann").and(tx.send("b", "hello")).and(tx.leave("b", "ann")).map(drop));
    assert_eq!(scene.publish("@inbox"), "left b, joined b, b1, left b");
}

#[test]
fn an_operator_does_not_share_the_inbox_of_the_player_of_the_same_name() {
    let mut scene = Scene::new();
    let operator = crate::identity("ann", true).unwrap().account;
    scene.commit(|tx| tx.join("a", operator.as_str()).and(tx.send_to(operator.as_str(), "secret")));
    assert_eq!(scene.listen(0, &[]), "");
    assert!(crate::identity(&operator, false).is_err());
}

#[test]
fn nothing_piles_up_for_a_client_that_does_not_read() {
    let mut scene = Scene::new();
    assert_eq!(scene.listen(0, &[]), "");
    scene.gateway.set_stalled(at_ms(scene.now_ms), ANN, true);
    for _ in 0..100 {
        scene.commit(|tx| tx.send_to("ann", &"x".repeat(16_000)));
        assert_eq!(scene.publish("@inbox"), "");
    }
    scene.gateway.set_stalled(at_ms(scene.now_ms), ANN, false);
    assert_eq!(scene.settle(), "gap to 96, 97, 98, 99, 100");
}

#[test]
fn a_client_that_has_had_too_many_watched_values_still_gets_its_messages() {
    let mut scene = Scene::new();
    assert_eq!(scene.listen(0, &[]), "");
    scene.gateway.hold(at_ms(scene.now_ms), ANN, Held { values: true, messages: false });
    scene.commit(|tx| tx.send_to("ann", "hello"));
    assert_eq!(scene.publish("@inbox"), "1");
}

#[test]
fn a_long_backlog_comes_a_tick_at_a_time() {
    let mut scene = Scene::new();
    for channel in ["b", "c"] {
        scene.commit(|tx| {
            tx.join(channel, "ann").and((0..4).try_for_each(|_| tx.send(channel, &"x".repeat(16_000))))
        });
    }
    scene.commit(|tx| tx.join("d", "ann").and(tx.send("d", "last")));
    let first = scene.listen(3, &[("b", 0), ("c", 0), ("d", 0)]);
    assert_eq!(first, "b1, b2, b3, b4, c1");
    scene.now_ms += 50;
    assert_eq!(scene.settle(), "c2, c3, c4, d1");
}

#[test]
fn a_second_listen_is_an_error_and_a_close_ends_every_subscription() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("a", "ann").map(drop));
    scene.listen(0, &[]);
    scene.gateway.handle_message(
        at_ms(scene.now_ms),
        ANN,
        ClientMessage::Listen { cursors: None, trail: Trail::default() },
    );
    assert_eq!(scene.settle(), "already_listening");
    scene.gateway.handle_disconnected(at_ms(scene.now_ms), ANN);
    scene.settle();
    assert_eq!((scene.subscriptions.len(), scene.gateway.status().listeners), (0, 0));
}

/// A world's start, and a second.
const NOON: u64 = 1 << 50;
const S: u64 = 1_000_000;

/// Ann is in the channel `b`. It has two messages, and so has her inbox, after the join.
fn scene_of_a_backup() -> Scene {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("b", "ann").map(drop));
    (0..2).for_each(|_| scene.commit(|tx| tx.send("b", "old").and(tx.send_to("ann", "old"))));
    scene.restore_at(NOON);
    scene
}

#[test]
fn a_listener_that_hears_nothing_in_a_restored_world_keeps_the_cursors_of_the_one_before() {
    assert_eq!(scene_of_a_backup().listen(3, &[("b", 2)]), "");
}

#[test]
fn a_cursor_of_another_history_gets_all_of_this_worlds_own_messages_whether_it_is_higher_or_lower() {
    for (foreign, is_recovered) in
        [NOON - 5 * S, NOON + 5 * S].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut scene, new) = (scene_of_a_backup(), NOON + 1);
        scene.commit(|tx| tx.send("b", "new").and(tx.send_to("ann", "new")));
        if is_recovered {
            scene.recover(1);
            let layout = unzoned_wire::Layout {
                restored: true,
                founded_us: NOON,
                last_era: Era(1),
                ..(*super::layout(true)).clone()
            };
            scene.gateway.set_layout(layout.into());
        }
        let heard = scene.listen(foreign, &[("b", foreign)]);
        assert_eq!(heard, format!("1? missed to {NOON}, {new}, 1? missed to {NOON}, b{new}"));
    }
}

fn trail(inbox: &[(u64, u64)], b: &[(u64, u64)]) -> Trail {
    Trail { inbox: inbox.into(), channels: [("b".into(), b.into())].into() }
}

#[test]
fn a_trail_gets_exactly_what_its_world_lacked_whichever_backup_that_was_made_of() {
    let (new, then) = (NOON + 1, format!("0 missed to {NOON}"));
    for middle in [NOON - 5 * S + 1, NOON + 5 * S + 1] {
        for (inbox, b, expected) in [
            (1, 0, format!("gap to 1, 2, 3, {then}, {new}, gap to 0, b1, b2, {then}, b{new}")),
            (2, 1, format!("gap to 2, 3, {then}, {new}, gap to 1, b2, {then}, b{new}")),
            (3, 2, format!("gap to 3, {then}, {new}, gap to 2, {then}, b{new}")),
            (9, 9, format!("gap to 9, {then}, {new}, gap to 9, {then}, b{new}")),
        ] {
            let mut scene = scene_of_a_backup();
            scene.commit(|tx| tx.send("b", "new").and(tx.send_to("ann", "new")));
            let another = NOON - 9 * S;
            let trail =
                trail(&[(inbox, another), (another + 1, middle)], &[(b, another), (another + 1, middle)]);
            assert_eq!(scene.listen_with(middle, &[("b", middle)], trail), expected);
        }
    }
}

#[test]
fn a_trail_counts_for_nothing_while_the_cursors_are_of_this_history() {
    let mut scene = scene_of_a_backup();
    (0..3).for_each(|_| scene.commit(|tx| tx.send("b", "new").and(tx.send_to("ann", "new"))));
    let (heard, trail) = (NOON + 2, trail(&[(1, NOON + 3), (NOON + 3, NOON + 5 * S)], &[(0, NOON + 5 * S)]));
    assert_eq!(scene.listen_with(heard, &[("b", heard)], trail), format!("{0}, b{0}", NOON + 3));
}

#[test]
fn a_cursor_that_an_older_backup_took_back_returns_to_its_place_in_the_newer_one() {
    let (heard, new) = (NOON + 2, NOON + 3);
    for (inbox, b) in [(3, 2), (1, 0)] {
        let mut scene = scene_of_a_backup();
        (0..3).for_each(|_| scene.commit(|tx| tx.send("b", "new").and(tx.send_to("ann", "new"))));
        let trail = trail(&[(inbox, NOON), (heard, inbox)], &[(b, NOON), (heard, b)]);
        let expected = format!("0 missed to {heard}, {new}, 0 missed to {heard}, b{new}");
        assert_eq!(scene.listen_with(inbox, &[("b", b)], trail), expected);
    }
}

#[test]
fn a_cursor_that_was_taken_back_passes_over_nothing_when_its_channel_counts_up_to_where_it_was() {
    let mut scene = scene_of_a_backup();
    (0..3).for_each(|_| scene.commit(|tx| tx.send("b", "new")));
    let heard = scene.listen_with(3, &[("b", NOON + 1)], trail(&[], &[(NOON + 3, NOON)]));
    assert_eq!(heard, format!("b{}, b{}", NOON + 2, NOON + 3));
}

#[test]
fn a_forged_trail_opens_no_past() {
    let mut scene = Scene::new();
    scene.commit(|tx| tx.join("b", "bob").and(tx.send("b", "secret")).and(tx.join("b", "ann")).map(drop));
    scene.restore_at(NOON);
    assert_eq!(scene.listen_with(1, &[("b", NOON + 5 * S)], trail(&[], &[(0, NOON + 5 * S)])), "gap to 1");
}

/// Ann has had a message in a world that was restored from an older backup, which lacks `b1` and `b2`. She keeps no trail,
/// or one that has lost its start.
#[test]
fn a_listener_that_no_trail_places_is_told_that_it_may_have_missed_what_only_a_newer_backup_has() {
    for middle in [NOON - 5 * S + 1, NOON + 5 * S + 1] {
        for jumps in [&[][..], &[(NOON - 9 * S, middle)]] {
            let mut scene = scene_of_a_backup();
            scene.commit(|tx| tx.send("b", "new"));
            let heard = scene.listen_with(3, &[("b", middle)], trail(&[], jumps));
            assert_eq!(heard, format!("1? missed to {NOON}, b{}", NOON + 1));
        }
    }
}

#[test]
fn a_listener_that_no_trail_places_has_surely_missed_nothing_if_the_backup_had_nothing_for_it() {
    for middle in [NOON - 5 * S + 1, NOON + 5 * S + 1] {
        let mut scene = Scene::new();
        scene.commit(|tx| tx.join("a", "ann").map(drop));
        scene.restore_at(NOON);
        scene.commit(|tx| tx.send("a", "new"));
        assert_eq!(scene.listen(1, &[("a", middle)]), format!("0 missed to {NOON}, a{}", NOON + 1));
    }
}

#[test]
fn a_cursor_of_the_backups_own_world_is_not_called_unsure_while_that_world_is_unknown() {
    let (mut scene, lost, new) = (scene_with_an_ancestor(), NOON - 5 * S + 1, NOON + 1);
    scene.commit(|tx| tx.send_to("ann", "new"));
    scene.late = "@ancestor";
    assert_eq!(scene.listen(lost, &[("b", 2)]), "");
    assert_eq!(
        scene.publish("@ancestor") + &scene.publish("@ancestor"),
        format!("0 missed to {NOON}, {new}")
    );
}

/// The backup was made of a world that had been restored five seconds before this one.
fn scene_with_an_ancestor() -> Scene {
    let (mut scene, starts) = (scene_of_a_backup(), Starts { restore: NOON - 5 * S, ..Starts::default() });
    scene.objects.0.insert(Starts::key_before(NOON), Value::new(starts.encode()));
    scene
}

#[test]
fn a_cursor_of_the_backups_own_world_has_missed_nothing_though_the_backup_has_none_of_that_worlds_numbers() {
    let (mut scene, lost, new) = (scene_with_an_ancestor(), NOON - 5 * S + 1, NOON + 1);
    scene.commit(|tx| tx.send("b", "new").and(tx.send_to("ann", "new")));
    let heard = scene.listen(lost, &[("b", lost)]);
    assert_eq!(heard, format!("0 missed to {NOON}, {new}, 0 missed to {NOON}, b{new}"));
}

#[test]
fn a_trail_brings_nothing_again_to_a_listener_that_was_millions_of_messages_ahead_of_the_backup() {
    let (landed, far, middle, new) = (NOON - 5 * S, NOON - 2 * S, NOON + 5 * S, NOON + 1);
    for (cursor, jumps, back) in [
        (far, &[(1, landed)][..], String::new()),
        (middle, &[(1, landed), (far, middle)], format!("0 missed to {far}, ")),
    ] {
        let mut scene = scene_with_an_ancestor();
        scene.commit(|tx| tx.send("b", "new"));
        let heard = scene.listen_with(3, &[("b", cursor)], trail(&[], jumps));
        assert_eq!(heard, format!("{back}0 missed to {NOON}, b{new}"));
    }
}

#[test]
fn a_channel_that_was_made_again_does_not_count_a_short_skip_of_its_namesake() {
    let mut scene = scene_with_an_ancestor();
    scene.commit(|tx| (0..3).try_for_each(|_| tx.send("b", "new")));
    scene.commit(|tx| tx.leave("b", "ann").and(tx.forget_messages("b")));
    scene.commit(|tx| tx.join("b", "bob").map(drop));
    let heard = scene.listen(3, &[("b", NOON - 5 * S)]);
    assert_eq!(heard, format!("0 missed to {NOON}, 3? missed to {}, left b", NOON + 3));
}

#[test]
fn no_missed_messages_are_counted_before_the_earlier_worlds_are_known() {
    for is_made_again in [false, true] {
        let mut scene = scene_with_an_ancestor();
        scene.commit(|tx| (0..3).try_for_each(|_| tx.send("b", "new")));
        scene.commit(|tx| tx.leave("b", "ann").and(tx.forget_messages("b")));
        if is_made_again {
            scene.commit(|tx| tx.join("b", "bob").map(drop));
        }
        scene.late = "@ancestor";
        assert_eq!(scene.listen(3, &[("b", NOON - 5 * S)]), format!("0 missed to {NOON}"));
        let heard = scene.publish("@ancestor") + &scene.publish("@ancestor");
        assert_eq!(heard, format!("{}? missed to {}, left b", 3, NOON + 3));
    }
}

#[test]
fn sources_that_fill_every_turn_do_not_shut_out_a_later_channel() {
    let (mut scene, long) = (Scene::new(), "x".repeat(16_370));
    scene.commit(|tx| ["b", "c", "d"].iter().try_for_each(|it| tx.join(*it, "ann").map(drop)));
    let mut heard = scene.listen(3, &[("b", 0), ("c", 0), ("d", 0)]);
    scene.commit(|tx| tx.send("d", "quiet"));
    for _ in 0..4 {
        for _ in 0..4 {
            scene.commit(|tx| tx.send_to("ann", &long).and(tx.send("b", &long)).and(tx.send("c", &long)));
        }
        scene.now_ms += 50;
        heard += &scene.publish("@");
    }
    assert!(heard.contains("d1"), "{heard}");
}

#[test]
fn a_listener_that_is_several_turns_behind_catches_up_before_its_channels_next_change() {
    let (mut scene, channels) = (Scene::new(), ["b", "c", "d", "e"]);
    for channel in channels {
        scene.commit(|tx| {
            tx.join(channel, "ann").and((0..4).try_for_each(|_| tx.send(channel, &"x".repeat(16_000))))
        });
    }
    let mut heard = scene.listen(4, &channels.map(|channel| (channel, 0)));
    for _ in 0..9 {
        scene.now_ms += 5;
        heard += &scene.settle();
    }
    assert!(channels.iter().all(|channel| heard.contains(&format!("{channel}4"))), "{heard}");
}

#[test]
fn a_cursor_of_another_history_gets_this_worlds_messages_after_a_recovery_that_the_map_lacks() {
    let mut scene = scene_of_a_backup();
    scene.commit(|tx| tx.send("b", "new"));
    scene.recover(1);
    let heard = scene.listen(3, &[("b", NOON + 5 * S)]);
    assert!(heard.contains(&format!("b{}", NOON + 1)), "passed over: {heard}");
}

#[test]
fn a_leaver_whose_cursor_is_of_a_world_that_was_given_up_gets_its_last_messages_or_a_gap() {
    let heard = |foreign, trail, is_deleted| {
        let mut scene = Scene::new();
        scene.commit(|tx| tx.join("b", "bob").and(tx.join("b", "ann")).map(drop));
        scene.commit(|tx| tx.send("b", "one").and(tx.send("b", "two")).and(tx.leave("b", "ann")).map(drop));
        if is_deleted {
            scene.commit(|tx| tx.leave("b", "bob").and(tx.forget_messages("b")));
        }
        scene.restore_at(NOON);
        scene.listen_with(1, &[("b", foreign)], trail)
    };
    for foreign in [NOON - 5 * S, NOON + 5 * S] {
        assert_eq!(heard(foreign, trail(&[], &[(0, foreign - 1)]), false), "gap to 0, b1, b2, left b");
        assert_eq!(heard(foreign, trail(&[], &[(0, foreign - 1)]), true), "gap to 2, left b");
        for is_deleted in [false, true] {
            let heard = heard(foreign, Trail::default(), is_deleted);
            assert!([2, NOON].iter().any(|to| heard == format!("1? missed to {to}, left b")), "{heard}");
        }
    }
}

#[test]
fn a_listener_that_returns_from_a_restored_world_to_the_first_goes_on_where_it_was() {
    let scene = || {
        let mut scene = Scene::new();
        scene.commit(|tx| tx.join("b", "ann").map(drop));
        (0..2).for_each(|_| scene.commit(|tx| tx.send("b", "old").and(tx.send_to("ann", "old"))));
        scene
    };
    let heard = scene().listen_with(NOON + 1, &[("b", NOON + 1)], trail(&[(2, NOON)], &[(1, NOON)]));
    assert_eq!(heard, "gap to 2, 3, gap to 1, b2");

    let mut without_a_trail = scene();
    assert_eq!(without_a_trail.listen(3, &[("b", NOON + 1)]), "1? missed to 2");
    without_a_trail.commit(|tx| tx.send("b", "new"));
    assert_eq!(without_a_trail.publish(""), "b3");
}

#[test]
fn a_cursor_that_was_taken_back_and_then_part_of_the_way_forward_gets_nothing_twice() {
    let mut scene = scene_of_a_backup();
    scene.commit(|tx| tx.send_to("ann", "in the second world"));
    let third = NOON + 9 * S;
    scene.restore_at(third);
    (0..2).for_each(|_| scene.commit(|tx| tx.send_to("ann", "in the third")));
    let trail = trail(&[(3, NOON), (NOON + 1, third), (third + 1, 3), (3, NOON + 1)], &[]);
    let heard = scene.listen_with(NOON + 1, &[("b", 2)], trail);
    assert_eq!(heard, format!("0 missed to {}, {}", third + 1, third + 2));
}
