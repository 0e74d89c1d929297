//! The leader's end of the gateways' [feeds](crate::feed): takes their orders, and shows them what has changed.
//!
//! It looks at objects between tasks, as the draft has them, and its pushes wait for the open entry as answers do.
//! Only an owner shows an object. What a borrower writes is shown when the loan ends.

mod views;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use unzoned_api::host::{Logic, SaltedMap, Value};
use unzoned_api::space::tile::Tile;
use unzoned_api::{Key, Object};

use self::window::Window;
use super::Context;
use super::commit::{PERIOD, Released};
use super::objects::Objects;
use super::objects::subjects::{Absence, Subject, Subjects};
use super::peers::Peers;
use super::placement::Placement;
use super::stopwatch::Stopwatch;
use crate::feed::{
    Content, Delta, Digest, LEASE, LINK_WINDOW_BYTES, Lens, NODE_WINDOW_BYTES, Order, Orders, Push, Round,
    SubscriptionId, TICK, Update, WINDOW_BYTES,
};
use crate::planted::{self, Bug};
use crate::request::{Connection, Outcome, Response};
use crate::state::books::{LoanId, Tenure};
use crate::wire::errand::Age;
use crate::wire::mail::Hint;
use crate::{CellId, Event, GatewayId, Time};

/// The time between two passes. It is well under a tick, so an object that seldom changes hardly waits.
const PASS_INTERVAL: Duration = Duration::from_millis(10);
/// Behind large values they come sooner, up to one part in so many of the thread's time. See journal/241.
const BACKLOG_PARTS: u32 = 4;
/// A space's tiles change all the time, so every step in one waits for its next update. See journal/200.
const TILE_TICK: Duration = Duration::from_millis(20);
/// A pass ends at either of these, or once it has had the time of a chore, and leaves the rest for the next.
const PASS_UPDATES: usize = 4096;
const PASS_BYTES: usize = 1 << 20;
/// A subject that stays lent for this long is recalled.
const RECALL_AFTER: Duration = Duration::from_millis(30);

pub(crate) struct Publisher {
    logic: Arc<dyn Logic>,
    feeds: BTreeMap<GatewayId, Feed>,
    /// Starts at random.
    last_incarnation: u64,
    has_orders: bool,
    next_pass: Time,
    /// The updates and the bytes of this pass so far.
    spent: (usize, usize),
    /// Since this half of the pass began.
    stopwatch: Stopwatch,
    /// That of the feed which went last. One that has been idle goes on from here.
    turn: u64,
    node_window_bytes: usize,
}

#[derive(Default)]
struct Feed {
    /// The gateway's name for it.
    name: u64,
    incarnation: u64,
    pushes: u64,
    /// How many it has been told of.
    eras: usize,
    taken: Round,
    renewed_at: Time,
    owes_push: bool,
    keys: SaltedMap<SubscriptionId, Key>,
    updates: Vec<Update>,
    window: Window,
    /// The subscribers that are `is_held`, the longest held first, and some that have been cancelled since.
    held: VecDeque<SubscriptionId>,
    /// Goes up with the bytes that its held subscribers are shown. The lowest goes next, as in fair queueing.
    turn: u64,
}

impl Publisher {
    pub fn new(logic: Arc<dyn Logic>, seed: u64) -> Publisher {
        let (feeds, has_orders, next_pass, spent, turn) = Default::default();
        Publisher {
            logic,
            feeds,
            last_incarnation: seed,
            has_orders,
            next_pass,
            spent,
            stopwatch: Stopwatch::default(),
            turn,
            node_window_bytes: NODE_WINDOW_BYTES,
        }
    }

    pub fn handle_orders(&mut self, now: Time, subjects: &mut Subjects, from: Connection, orders: Orders) {
        let (Connection { gateway, number: name }, Orders { round, confirms, orders }) = (from, orders);
        if self.feeds.get(&gateway).is_some_and(|feed| feed.name != name) {
            self.drop_feed(subjects, gateway);
        }
        let feed = self.feeds.entry(gateway).or_insert_with(|| {
            self.last_incarnation = self.last_incarnation.wrapping_add(1);
            Feed { name, incarnation: self.last_incarnation, ..Feed::default() }
        });
        (feed.renewed_at, feed.owes_push, self.has_orders) = (now, true, true);
        feed.window.confirm(confirms);
        if round <= feed.taken {
            return;
        }
        feed.taken = round;
        for order in orders {
            match order {
                Order::Subscribe { id, key, lens } => {
                    if let Some(other) = feed.keys.insert(id, key.clone()).filter(|other| *other != key) {
                        subjects.cancel(&other, gateway, id);
                    }
                    subjects.subscribe(key, gateway, id, lens, round);
                }
                Order::Cancel(id) => {
                    feed.keys.remove(&id).into_iter().for_each(|key| subjects.cancel(&key, gateway, id));
                }
            }
        }
    }

    /// Drops the feeds of gateways that have gone silent.
    pub fn sweep(&mut self, cx: &mut Context, subjects: &mut Subjects) {
        let lapsed = self.feeds.iter().filter(|(_, feed)| cx.now.time - feed.renewed_at >= LEASE);
        for gateway in Vec::from_iter(lapsed.map(|(&gateway, _)| gateway)) {
            cx.counters.count(Event::FeedsLapsed);
            self.drop_feed(subjects, gateway);
        }
    }

    fn drop_feed(&mut self, subjects: &mut Subjects, gateway: GatewayId) {
        for (id, key) in self.feeds.remove(&gateway).into_iter().flat_map(|feed| feed.keys) {
            subjects.cancel(&key, gateway, id);
        }
    }

    /// A leader that cannot commit piles up no pushes: its subjects merely stay due.
    pub fn wake_at(&self, objects: &Objects) -> Option<Time> {
        let has_work =
            self.has_orders || !objects.subjects().due.is_empty() || self.next_to_release().is_some();
        let has_room = objects.draft.has_room() || planted::is(Bug::PushBeforeCommit);
        (has_work && has_room).then_some(self.next_pass)
    }

    /// Makes a pass, if one is due. Call it only between tasks.
    pub fn work(
        &mut self,
        cx: &mut Context,
        objects: &mut Objects,
        peers: &mut Peers,
        placement: &Placement,
    ) {
        self.node_window_bytes = NODE_WINDOW_BYTES.min(LINK_WINDOW_BYTES / cx.leaders_here.max(1));
        if self.wake_at(objects).is_none_or(|at| cx.now.time < at) {
            return;
        }
        let began = (cx.work_clock)();
        (self.has_orders, self.spent) = (false, (0, 0));
        let mut subjects = std::mem::take(objects.subjects_mut());
        // Half of a pass is left for the feeds that keep up.
        self.stopwatch = cx.stopwatch.started();
        while self.has_spent_less(2)
            && let Some((gateway, key)) = self.release(&mut subjects)
        {
            let before = self.spent.1;
            let subject = subjects.touch(&key).expect("a subscription goes with its subject");
            self.attend(cx, objects, peers, placement, &key, subject);
            let turn = self.turn + (self.spent.1 - before) as u64;
            self.feeds.entry(gateway).and_modify(|feed| feed.turn = turn);
        }
        self.stopwatch.start();
        for _ in 0..subjects.due.len() {
            let Some(key) = subjects.due.pop_front_if(|_| self.has_spent_less(1)) else { break };
            let subject = subjects.all.get_mut(&key).expect("a subject is dropped only here");
            subject.is_due =
                !subject.subscribers.is_empty() && self.attend(cx, objects, peers, placement, &key, subject);
            if subject.subscribers.is_empty() {
                subjects.all.remove(&key);
            } else if subject.is_due {
                subjects.due.push_back(key);
            }
        }
        *objects.subjects_mut() = subjects;
        self.push(cx, objects, peers);
        let has_backlog = self.spent.1 >= PASS_BYTES || self.feeds.values().any(|feed| !feed.held.is_empty());
        let took = (cx.work_clock)() - began;
        let pause =
            if has_backlog { (BACKLOG_PARTS * took).clamp(PERIOD, PASS_INTERVAL) } else { PASS_INTERVAL };
        // However slow the views are, tasks get as much time.
        self.next_pass = cx.now.time + pause.max(2 * took);
    }

    /// Than one in so many parts of what a pass may.
    fn has_spent_less(&self, parts: usize) -> bool {
        self.spent.0 < PASS_UPDATES / parts
            && self.spent.1 < PASS_BYTES / parts
            && !self.stopwatch.is_up_for_chore()
    }

    /// Whether the feed's own window has room, and so has the one that it shares with the others to its node.
    fn has_room(&self, gateway: GatewayId) -> bool {
        let feeds = self.feeds.range(GatewayId { shard: 0, ..gateway }..);
        let to_node = feeds.take_while(|(other, _)| other.node == gateway.node);
        // A gateway forgets a feed that has no subscriptions left, and confirms no more of it.
        let to_node = to_node.filter(|(_, feed)| !feed.keys.is_empty());
        self.feeds[&gateway].window.unconfirmed_bytes() < WINDOW_BYTES
            && to_node.map(|(_, feed)| feed.window.unconfirmed_bytes()).sum::<usize>()
                < self.node_window_bytes
    }

    fn next_to_release(&self) -> Option<GatewayId> {
        let feeds =
            self.feeds.iter().filter(|(gateway, feed)| !feed.held.is_empty() && self.has_room(**gateway));
        feeds.min_by_key(|(_, feed)| feed.turn).map(|(&gateway, _)| gateway)
    }

    /// Lets the next held subscriber be shown its subject at once, and returns its feed and the key.
    fn release(&mut self, subjects: &mut Subjects) -> Option<(GatewayId, Key)> {
        loop {
            let gateway = self.next_to_release()?;
            let feed = self.feeds.get_mut(&gateway)?;
            self.turn = self.turn.max(feed.turn);
            let id = feed.held.pop_front()?;
            let Some(key) = feed.keys.get(&id) else { continue };
            let subject = subjects.all.get_mut(key).expect("a subscription goes with its subject");
            let subscribers = subject.subscribers.iter_mut();
            subscribers.filter(|it| (it.gateway, it.id) == (gateway, id)).for_each(|it| it.is_held = false);
            subject.next_at = Time(0);
            return Some((gateway, key.clone()));
        }
    }

    /// Does what can be done for a subject now. True if more is left.
    fn attend(
        &mut self,
        cx: &mut Context,
        objects: &mut Objects,
        peers: &mut Peers,
        placement: &Placement,
        key: &Key,
        subject: &mut Subject,
    ) -> bool {
        let now = cx.now.time;
        let is_lent = match objects.tenure(key) {
            Tenure::Owned => false,
            Tenure::Lent { to, loan } => {
                recall_if_late(cx, peers, key, subject, (to, loan));
                true
            }
            Tenure::Borrowed { .. } | Tenure::Elsewhere { .. } => {
                for subscriber in subject.subscribers.drain(..) {
                    cx.counters.count(Event::SubscriptionsMoved);
                    // One that has only been looking for the object must not be led in circles by old locations.
                    let by_guess = subscriber.confirmed.is_some();
                    let content =
                        Content::Moved(placement.locations.whom_to_ask(now, objects, key, by_guess));
                    let update = Update { id: subscriber.id, round: subscriber.asked, content };
                    self.add(subscriber.gateway, update).keys.remove(&subscriber.id);
                }
                return false;
            }
        };
        if !is_lent || planted::is(Bug::ShowWhileLent) {
            subject.confirm();
        }
        if !subject.has_changed
            && subject.subscribers.iter().all(|it| it.is_held || it.answered == it.confirmed)
        {
            return is_lent;
        }
        if now < subject.next_at {
            return true;
        }
        let here = objects.here();
        let Some(value) = objects.load(cx, key).value() else { return true };
        self.show(cx, here, key, subject, value);
        is_lent
    }

    fn show(
        &mut self,
        cx: &mut Context,
        here: CellId,
        key: &Key,
        subject: &mut Subject,
        value: &Option<Value>,
    ) {
        let mut shown = SmallVec::<[((Lens, bool), Content); 2]>::new();
        let stored = value.as_ref().map(Value::bytes);
        for subscriber in &mut subject.subscribers {
            let is_owed = subject.has_changed || subscriber.answered != subscriber.confirmed;
            let Some(round) = subscriber.confirmed.filter(|_| is_owed) else { continue };
            if !subscriber.is_held && !self.has_room(subscriber.gateway) {
                self.feeds.entry(subscriber.gateway).and_modify(|feed| feed.held.push_back(subscriber.id));
                // It misses this edit, so it will be owed the whole.
                (subscriber.is_held, subscriber.answered) = (true, None);
            }
            if subscriber.is_held {
                continue;
            }
            let way =
                (subscriber.lens, subscriber.lens == Lens::Stored && subscriber.answered == Some(round));
            let at = shown.iter().position(|(other, _)| *other == way).unwrap_or_else(|| {
                let content = match (way, subject.stored.as_ref().zip(stored)) {
                    ((Lens::View(view), _), _) => views::show(cx, here, &*self.logic, key, view, value),
                    ((Lens::Stored, true), Some((old, new))) => Content::Edited(Delta::between(old, new)),
                    ((Lens::Stored, _), _) => Content::Shown(stored.cloned()),
                    ((Lens::Digest, _), _) => Content::Digest(Digest::of(
                        cx.config.secret,
                        value.as_ref().map(|it| &it.bytes()[..]),
                    )),
                };
                shown.push((way, content));
                shown.len() - 1
            });
            subscriber.answered = Some(round);
            self.add(subscriber.gateway, Update { id: subscriber.id, round, content: shown[at].1.clone() });
        }
        subject.stored =
            stored.filter(|_| subject.subscribers.iter().any(|it| it.lens == Lens::Stored)).cloned();
        let tick = if key.kind() == Tile::KIND { TILE_TICK } else { TICK };
        (subject.has_changed, subject.next_at) = (false, cx.now.time + tick);
    }

    fn add(&mut self, gateway: GatewayId, update: Update) -> &mut Feed {
        self.spent = (self.spent.0 + 1, self.spent.1 + update.size());
        let feed = self.feeds.get_mut(&gateway).expect("subscribers are dropped with their feed");
        feed.window.add(feed.pushes + 1, update.size());
        feed.updates.push(update);
        feed.owes_push = true;
        feed
    }

    fn push(&mut self, cx: &mut Context, objects: &mut Objects, peers: &mut Peers) {
        for (&gateway, feed) in self.feeds.iter_mut().filter(|(_, feed)| feed.owes_push) {
            (feed.owes_push, feed.pushes) = (false, feed.pushes + 1);
            let updates = std::mem::take(&mut feed.updates);
            cx.counters.count(Event::Pushes);
            cx.counters.add(Event::UpdatesPushed, updates.len() as u64);
            let eras = objects.draft.books().notes().eras();
            let is_news = std::mem::replace(&mut feed.eras, eras.len()) != eras.len();
            let push = Push {
                incarnation: feed.incarnation,
                term: peers.term(),
                number: feed.pushes,
                taken: feed.taken,
                eras: if is_news { eras.iter().copied().collect() } else { Vec::new() },
                updates,
            };
            let outcome = Outcome::Push(Box::new(push));
            let response = Response {
                connection: feed.name,
                ticket: 0,
                session_at: objects.here(),
                outcome,
                path: Default::default(),
            };
            match Released::forged(Bug::PushBeforeCommit, |early| early.responses.to(gateway).push(&response))
            {
                Some(early) => peers.release(cx.now.time, early),
                None => objects.draft.respond(gateway, response),
            }
        }
    }
}

/// A borrower whose tasks never stop needing the object would hold it for good. The recall is as old as the
/// watchers' wait, so the tasks that came before that finish first.
fn recall_if_late(
    cx: &mut Context,
    peers: &mut Peers,
    key: &Key,
    subject: &mut Subject,
    lent: (CellId, LoanId),
) {
    let (now, (to, loan)) = (cx.now.time, lent);
    subject.absence.take_if(|absence| absence.loan != loan);
    let absence = subject.absence.get_or_insert(Absence {
        loan,
        noticed_us: cx.now.wall_us,
        recall_at: now + RECALL_AFTER,
    });
    if now >= absence.recall_at && peers.has_sent(to, loan) && !peers.is_quiet(now, to) {
        cx.counters.count(Event::SubjectsRecalled);
        absence.recall_at = now + peers.patience(to);
        let age = Age { born_us: absence.noticed_us, cell: peers.news().cell };
        peers.hint(to, Hint::Recall { key: key.clone(), loan, age });
    }
}

#[cfg(test)]
mod tests {
    use unzoned_api::Handlers;
    use unzoned_api::host::{Call, Effects, Host, ViewId};

    use super::*;
    use crate::leader::testing::{A, B, Bench, Game, clock, work_for, x};
    use crate::packet::Body;
    use crate::state::books::{Note, Op};
    use crate::{Era, NodeId};

    #[test]
    fn a_watched_object_is_not_recalled_again_before_its_borrower_can_have_read_the_last_recall() {
        let recalls = |mail_lag| {
            let (Bench { cx, peers, .. }, subject) = (&mut Bench::new(A), &mut Subject::default());
            peers.send(cx, crate::wire::mail::Load { mail_lag, ..Default::default() }, Default::default());
            for _ in 0..20 {
                cx.now.time = cx.now.time + RECALL_AFTER;
                recall_if_late(cx, peers, &x(), subject, (B, LoanId::default()));
            }
            cx.counters.get(Event::SubjectsRecalled)
        };
        assert_eq!([Duration::ZERO, 20 * RECALL_AFTER].map(recalls), [3, 1]);
    }

    /// The updates that a new subscriber gets before the commit, and after it.
    fn updates(mut bench: Bench) -> [usize; 2] {
        let mut publisher = Publisher::new(Arc::new(Handlers::new()), 1);
        let from = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number: 1 };
        let orders = vec![Order::Subscribe { id: SubscriptionId(1), key: x(), lens: Lens::Stored }];
        publisher.handle_orders(
            bench.cx.now.time,
            bench.objects.subjects_mut(),
            from,
            Orders { round: Round(1), confirms: 0, orders },
        );
        publisher.work(&mut bench.cx, &mut bench.objects, &mut bench.peers, &Placement::default());
        [false, true].map(|commits| {
            commits.then(|| bench.commit());
            bench.peers.send(&mut bench.cx, Default::default(), Default::default());
            let responses = bench.cx.output.packets.drain(..).flat_map(|packet| match packet.body {
                Body::Gateway { responses, .. } => responses.owned().collect(),
                _ => Vec::new(),
            });
            responses
                .map(|it| if let Outcome::Push(push) = it.outcome { push.updates.len() } else { 0 })
                .sum()
        })
    }

    #[test]
    fn a_watcher_is_shown_an_object_after_a_commit_and_not_while_it_is_lent() {
        assert_eq!(updates(Bench::owner("value")), [0, 1]);
        let mut owner = Bench::owner("value");
        owner.objects.lend(&mut owner.cx, &x(), B, false);
        assert_eq!(updates(owner), [0, 0]);
    }

    #[test]
    fn a_gateway_is_told_of_all_eras_at_first_and_after_each_new_one() {
        let (mut bench, mut publisher) = (Bench::new(A), Publisher::new(Arc::new(Handlers::new()), 1));
        let mut push = |node, fences: &[u64]| {
            bench.cx.now.time = bench.cx.now.time + PASS_INTERVAL;
            fences.iter().for_each(|&era| bench.objects.draft.record(Op::Note(Note::Fence(B, Era(era)))));
            let from = Connection { gateway: GatewayId { node: NodeId(node), shard: 0 }, number: 1 };
            let orders = Orders { round: Round(1), confirms: 0, orders: Vec::new() };
            publisher.handle_orders(bench.cx.now.time, bench.objects.subjects_mut(), from, orders);
            publisher.work(&mut bench.cx, &mut bench.objects, &mut bench.peers, &Placement::default());
            bench.commit();
            bench.peers.send(&mut bench.cx, Default::default(), Default::default());
            let responses = bench.cx.output.packets.drain(..).flat_map(|packet| match packet.body {
                Body::Gateway { responses, .. } => responses.owned().collect(),
                _ => Vec::new(),
            });
            let eras = responses
                .flat_map(|it| if let Outcome::Push(push) = it.outcome { push.eras } else { vec![] });
            Vec::from_iter(eras.map(|era| era.0))
        };
        assert_eq!(push(1, &[3, 5]), [3, 5]);
        assert_eq!(push(1, &[5]), [0; 0]);
        assert_eq!(push(2, &[]), [3, 5]);
        assert_eq!(push(1, &[8]), [3, 5, 8]);
    }

    #[test]
    fn slow_views_are_spread_over_short_passes_which_leave_tasks_half_of_the_time() {
        let mut bench = Bench::new(A);
        bench.cx.stopwatch = crate::leader::Stopwatch::new(clock);
        bench.cx.work_clock = clock;
        let slow = Game(|_: &Call, _: &mut dyn Host| {
            work_for(1);
            Ok(Effects::default())
        });
        let (mut publisher, began) = (Publisher::new(Arc::new(slow), 1), clock());
        let from = Connection { gateway: GatewayId { node: NodeId(1), shard: 0 }, number: 1 };
        let orders = Vec::from_iter((0..500).map(|it| {
            bench.objects.write(began, blob(it), Some(Value::new("small".into())));
            Order::Subscribe { id: SubscriptionId(it), key: blob(it), lens: Lens::View(ViewId(0)) }
        }));
        let orders = Orders { round: Round(1), confirms: 0, orders };
        publisher.handle_orders(began, bench.objects.subjects_mut(), from, orders);
        while let Some(at) = publisher.wake_at(&bench.objects) {
            work_for((at - clock()).as_millis() as u64);
            bench.cx.now.time = clock();
            publisher.work(&mut bench.cx, &mut bench.objects, &mut bench.peers, &Placement::default());
            assert!(clock() - bench.cx.now.time <= Duration::from_millis(20));
            bench.commit();
        }
        assert_eq!(bench.cx.counters.get(Event::UpdatesPushed), 500);
        assert!(clock() - began >= Duration::from_millis(980));
    }

    const BLOBS: u64 = 20;
    const BLOB_BYTES: usize = 100_000;

    /// Gateways of one node that have subscribed to the same blobs.
    struct Scene<const N: usize> {
        bench: Bench,
        publisher: Publisher,
        last_pushes: [u64; N],
        /// What each gateway has of each blob.
        values: [BTreeMap<SubscriptionId, Vec<u8>>; N],
    }

    fn blob(number: u64) -> Key {
        Key::new("blob", &format!("~0.{number}"))
    }

    impl<const N: usize> Scene<N> {
        fn new() -> Self {
            let (bench, publisher) = (Bench::new(A), Publisher::new(Arc::new(Handlers::new()), 1));
            let mut scene =
                Scene { bench, publisher, last_pushes: [0; N], values: [const { BTreeMap::new() }; N] };
            (0..BLOBS).for_each(|number| scene.write(number, 0));
            (0..N).for_each(|shard| scene.confirm(shard));
            scene
        }

        fn write(&mut self, number: u64, edition: u8) {
            let mut bytes = vec![0; BLOB_BYTES];
            bytes[edition as usize] = edition;
            self.bench.objects.write(self.bench.cx.now.time, blob(number), Some(Value::new(bytes.into())));
        }

        /// Only the first of these subscribes, since all are of one round.
        fn confirm(&mut self, shard: usize) {
            let subscribe =
                |it| Order::Subscribe { id: SubscriptionId(it), key: blob(it), lens: Lens::Stored };
            self.order(shard, Round(1), (0..BLOBS).map(subscribe).collect(), self.last_pushes[shard]);
        }

        fn order(&mut self, shard: usize, round: Round, orders: Vec<Order>, confirms: u64) {
            let from = Connection {
                gateway: GatewayId { node: NodeId(1), shard: shard as _ },
                number: shard as u64,
            };
            let (now, subjects) = (self.bench.cx.now.time, self.bench.objects.subjects_mut());
            self.publisher.handle_orders(now, subjects, from, Orders { round, confirms, orders });
        }

        fn tick(&mut self) {
            self.bench.pass(50);
            let Bench { cx, objects, peers } = &mut self.bench;
            self.publisher.work(cx, objects, peers, &Placement::default());
            self.bench.commit();
            self.bench.peers.send(&mut self.bench.cx, Default::default(), Default::default());
            for packet in self.bench.cx.output.packets.drain(..) {
                let Body::Gateway { responses, .. } = packet.body else { continue };
                for Response { connection, outcome, .. } in responses.owned() {
                    let Outcome::Push(push) = outcome else { continue };
                    self.last_pushes[connection as usize] = push.number;
                    for Update { id, content, .. } in push.updates {
                        let value = self.values[connection as usize].entry(id).or_default();
                        *value = match content {
                            Content::Shown(Some(whole)) => whole.to_vec(),
                            Content::Edited(delta) => delta.apply(value).unwrap().to_vec(),
                            other => panic!("{other:?}"),
                        };
                    }
                }
            }
        }
    }

    #[test]
    fn a_feed_is_sent_only_a_window_more_than_it_has_confirmed_and_holds_up_no_other() {
        let mut scene = Scene::<2>::new();
        for _ in 0..20 {
            scene.tick();
            scene.confirm(0);
        }
        assert_eq!(scene.values.map(|it| it.len()), [BLOBS as usize, WINDOW_BYTES.div_ceil(BLOB_BYTES)]);
    }

    #[test]
    fn a_feed_that_is_behind_and_has_confirmed_waits_only_a_period_for_more() {
        let mut scene = Scene::<1>::new();
        scene.tick();
        assert_eq!(scene.publisher.wake_at(&scene.bench.objects), None);
        scene.confirm(0);
        assert_eq!(scene.publisher.wake_at(&scene.bench.objects), Some(scene.bench.cx.now.time + PERIOD));
    }

    #[test]
    fn a_slow_feed_gets_every_object_while_all_change_and_ends_on_the_latest() {
        let mut scene = Scene::<2>::new();
        for edition in 1..=100 {
            (0..BLOBS).for_each(|number| scene.write(number, edition));
            scene.tick();
            scene.confirm(0);
            (edition % 10 == 0).then(|| scene.confirm(1));
        }
        assert_eq!(scene.values[1].len(), BLOBS as usize);
        for _ in 0..20 {
            scene.tick();
            (0..2).for_each(|shard| scene.confirm(shard));
        }
        for value in scene.values.iter().flat_map(BTreeMap::values) {
            assert!(value.iter().enumerate().all(|(at, &byte)| byte == if at == 100 { 100 } else { 0 }));
        }
    }

    #[test]
    fn the_feeds_to_one_node_share_a_window_and_take_turns_in_it() {
        let mut scene = Scene::<16>::new();
        (0..20).for_each(|_| scene.tick());
        let shown = scene.values.iter().map(BTreeMap::len).sum::<usize>();
        assert_eq!(shown, NODE_WINDOW_BYTES.div_ceil(BLOB_BYTES));
        for edition in 1..=100 {
            (0..BLOBS).for_each(|number| scene.write(number, edition));
            (0..16).for_each(|shard| scene.confirm(shard));
            scene.tick();
        }
        assert_eq!(scene.values.map(|it| it.len()), [BLOBS as usize; 16]);
    }

    #[test]
    fn feeds_that_have_ended_without_confirming_leave_room_for_the_others() {
        let mut scene = Scene::<3>::new();
        scene.tick();
        for shard in 0..2 {
            scene.order(shard, Round(2), (0..BLOBS).map(|it| Order::Cancel(SubscriptionId(it))).collect(), 0);
        }
        (0..5).for_each(|_| scene.tick());
        assert_eq!(scene.values[2].len(), WINDOW_BYTES.div_ceil(BLOB_BYTES));
    }

    #[test]
    fn the_feeds_of_a_node_that_leads_many_cells_fit_into_half_of_a_links_queue() {
        for leaders in [8, 32, 64] {
            let mut scene = Scene::<16>::new();
            scene.bench.cx.leaders_here = leaders;
            (0..20).for_each(|_| scene.tick());
            let bytes = leaders * BLOB_BYTES * scene.values.iter().map(BTreeMap::len).sum::<usize>();
            assert!((1..16 << 20).contains(&bytes), "{leaders} cells have {bytes} bytes on their way");
        }
    }
}
