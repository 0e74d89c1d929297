//! A player: the production client, on bad connections, in the hands of somebody impatient.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tracing::trace;
use unzoned_cell::NodeId;
use unzoned_check::Key;
use unzoned_client::Error;
use unzoned_client::session::{Action, Session};
use unzoned_protocol::code::{REFUSED, UNKNOWN_SESSION};
use unzoned_protocol::{ClientMessage, Task};

use crate::dice::Dice;
use crate::env::{Env, Happening, MS, Micros, SECOND};
use crate::lines::{Down, LineId, Lines, Up};
use crate::record::Record;
use crate::scripts::Script;
use crate::workload::{Order, account_of};
use crate::{Setup, game, moving};

/// How a player behaves when it plays by itself.
#[derive(Clone, Debug)]
pub struct Habits {
    /// The mean time between moves.
    pub pause: Micros,
    /// The most tasks in one move.
    pub burst: u64,
    /// With this many tasks unanswered, it waits.
    pub window: usize,
    /// The chance that a move is some trouble with its connection or its session.
    pub mischief: f64,
    /// The chance that it takes a `busy` at its word, and never sends the task again.
    pub trusts_busy: f64,
    /// The chance that after a resume it gives up the tasks that had not run, and never sends them again.
    pub trusts_resume: f64,
    /// The chance that a move also starts or ends a watch.
    pub watches: f64,
}

impl Habits {
    /// About `per_s` tasks a second, while all goes well.
    pub(crate) fn draw(dice: &mut Dice, per_s: u64, mischief: f64) -> Habits {
        let burst = dice.pick(&[1, 1, 1, 3, 12]);
        let window = dice.pick(&[1, 4, 16, 64]);
        Habits {
            pause: SECOND * (burst + 1) / (2 * per_s.max(1)),
            burst,
            window,
            mischief,
            trusts_busy: 0.0,
            trusts_resume: 0.0,
            watches: 0.0,
        }
    }
}

/// All that a player can reach.
pub struct Reach<'a> {
    pub env: &'a mut Env,
    pub lines: &'a mut Lines,
    pub record: &'a mut Record,
    pub setup: &'a Setup,
}

pub struct Player {
    number: usize,
    pub account: usize,
    /// The only node that it connects to, if it is that stubborn.
    pub node: Option<NodeId>,
    pub habits: Option<Habits>,
    pub script: Option<Script>,
    pub client: Session,
    pub session: usize,
    pub line: Option<LineId>,
    /// To the node that it is moving to.
    spare: Option<LineId>,
    /// The lists that it watches, each with its flag if it has one.
    pub watched: BTreeSet<Key>,
    unanswered: VecDeque<Order>,
    /// On the present connection.
    last_sent: Option<Task>,
    ids: u64,
    wake_at: Option<Micros>,
    /// It opens no more sessions.
    is_retired: bool,
    /// After its next resume it gives up its tasks, whatever its habits.
    pub will_give_up: bool,
    /// It says and hears no more.
    pub has_vanished: bool,
    /// Its next move is to leave.
    is_hasty: bool,
    /// The last connection on which it heard `opened`.
    opened_on: Option<LineId>,
}

impl Player {
    pub fn new(reach: &mut Reach<'_>, number: usize, node: Option<NodeId>) -> Player {
        let account = if reach.setup.society.is_some() { number } else { account_of(number) };
        let mut client = Session::new(format!("dev:{account}"), reach.setup.client, reach.env.dice.seed());
        if reach.setup.players_move && node.is_none() {
            client.follow_hints();
        }
        let (session, unanswered) = (reach.record.next_session(), VecDeque::new());
        Player {
            number,
            account,
            node,
            habits: None,
            script: None,
            client,
            session,
            line: None,
            spare: None,
            watched: BTreeSet::new(),
            unanswered,
            last_sent: None,
            ids: 0,
            wake_at: None,
            is_retired: false,
            will_give_up: false,
            has_vanished: false,
            is_hasty: false,
            opened_on: None,
        }
    }

    pub fn unanswered(&self) -> impl Iterator<Item = &Order> {
        self.unanswered.iter()
    }

    /// The cluster's name for its session.
    pub fn session_name(&self) -> Option<&str> {
        self.client.name()
    }

    pub fn submit(&mut self, reach: &mut Reach<'_>, order: Order) {
        reach.record.submitted(reach.env, self.session, self.account, &order);
        self.client.submit(order.call.clone());
        self.unanswered.push_back(order);
    }

    /// Makes a move, and arranges the next.
    pub fn play(&mut self, reach: &mut Reach<'_>) {
        let Some(habits) = self.habits.clone() else { return };
        let mut pause = reach.env.dice.within(1..=2 * habits.pause);
        if std::mem::take(&mut self.is_hasty) {
            reach.env.coverage.count("sim_hasty_departures");
            match reach.env.dice.below(4) {
                0 | 2
                    if reach.setup.strains.rash_logouts
                        && self.opened_on.is_some_and(|it| self.line == Some(it)) =>
                {
                    reach.env.coverage.count("sim_rash_logouts");
                    self.send(reach, self.line, ClientMessage::Logout);
                    if reach.env.dice.chance(0.3) {
                        self.hang_up(reach);
                    }
                    self.abandon(reach);
                }
                0 if reach.setup.hooks.is_some() => self.client.log_out(),
                1 => self.lose_connection(reach),
                _ => self.close_connection(reach),
            }
            self.poll(reach);
            return reach.env.after(pause, Happening::Play(self.number));
        }
        if reach.setup.hooks.is_some() && (self.client.is_logging_out() || reach.env.dice.chance(0.02)) {
            self.client.log_out();
            if reach.env.dice.chance(0.1) {
                self.lose_connection(reach);
            }
            self.poll(reach);
            return reach.env.after(pause, Happening::Play(self.number));
        }
        for _ in 0..reach.env.dice.within(1..=habits.burst) {
            if self.unanswered.len() < habits.window {
                let order = self.choose(reach);
                self.submit(reach, order);
            }
        }
        if habits.watches > 0.0 && reach.env.dice.chance(habits.watches) {
            self.change_watches(reach);
        }
        self.poll(reach);
        if reach.env.dice.chance(habits.mischief) {
            pause += self.misbehave(reach);
        } else if reach.env.dice.chance(reach.setup.strains.haste) {
            (self.is_hasty, pause) = (true, reach.env.dice.scale(1..=4 * MS));
        }
        reach.env.after(pause, Happening::Play(self.number));
    }

    pub fn listen(&mut self, reach: &mut Reach<'_>) {
        self.client.listen(reach.record.transcripts.add_listener(self.number));
    }

    /// Logs out, for good.
    pub fn retire(&mut self, reach: &mut Reach<'_>) {
        self.is_retired = true;
        self.client.log_out();
        self.poll(reach);
    }

    pub fn vanish(&mut self) {
        self.has_vanished = true;
        self.unanswered.clear();
    }

    pub fn is_logging_out(&self) -> bool {
        self.client.is_logging_out()
    }

    pub fn is_gone(&self) -> bool {
        self.is_retired && !self.client.is_connected() && self.client.wake_at().is_none()
    }

    pub fn receive(&mut self, reach: &mut Reach<'_>, id: LineId, signal: Down) {
        let (line, now) = (reach.lines.get(id), Duration::from_micros(reach.env.now));
        trace!(target: "sim::player", "session {} hears on line {id}: {signal:?}", line.session);
        if let Down::Message(message) = &signal {
            reach.record.heard(reach.env, (id, line), message);
            reach.record.watches.heard(reach.env, (id, line), message);
        }
        if self.spare == Some(id) {
            return self.receive_on_spare(reach, signal);
        } else if self.line != Some(id) {
            return;
        }
        match signal {
            Down::Connected => self.client.handle_connected(now),
            Down::Message(message) => {
                if reach.setup.hooks.is_some() {
                    reach.record.visits.heard(self.account, self.session, &message);
                }
                self.client.handle_message(now, message);
            }
            Down::Close => {
                self.line = None;
                self.client.handle_disconnected(now);
            }
        }
        self.poll(reach);
    }

    fn receive_on_spare(&mut self, reach: &mut Reach<'_>, signal: Down) {
        let now = Duration::from_micros(reach.env.now);
        match signal {
            Down::Connected => self.client.handle_spare_connected(now),
            Down::Message(message) => {
                if self.client.handle_spare_message(now, message) {
                    self.hang_up(reach);
                    (self.line, self.last_sent) = (self.spare.take(), None);
                }
            }
            Down::Close => {
                self.spare = None;
                self.client.handle_spare_lost(now);
            }
        }
        self.poll(reach);
        // A move is over so soon that other mischief would seldom meet it.
        if let Some(spare) = self.spare.filter(|_| self.habits.is_some() && reach.env.dice.chance(0.1)) {
            reach.env.coverage.count("sim_moves_troubled");
            let until = reach.env.now + reach.env.dice.scale(MS..=3 * SECOND);
            reach.lines.stall(spare, reach.env.dice.chance(0.5), until);
            match reach.env.dice.below(3) {
                0 => self.lose_connection(reach),
                1 => self.receive_on_spare(reach, Down::Close),
                _ => {}
            }
        }
    }

    /// Drops the connection without a word, as a phone does in a tunnel. What is on its way still arrives.
    pub fn lose_connection(&mut self, reach: &mut Reach<'_>) {
        if self.line.take().is_some() {
            self.client.handle_disconnected(Duration::from_micros(reach.env.now));
        }
        self.poll(reach);
    }

    pub fn send_again(&mut self, reach: &mut Reach<'_>) {
        let (line, task) =
            self.line.zip(self.last_sent.clone()).expect("it has sent a task on this connection");
        reach.record.sent(reach.env, self.session, task.seq, reach.lines.get(line).node);
        reach.lines.send_up(reach.env, line, Up::Message(ClientMessage::Task(task)));
    }

    /// Closes the connection, so that the gateway hears of it.
    pub fn close_connection(&mut self, reach: &mut Reach<'_>) {
        self.line.into_iter().for_each(|line| reach.lines.send_up(reach.env, line, Up::Close));
        self.lose_connection(reach);
    }

    pub fn poll(&mut self, reach: &mut Reach<'_>) {
        while let Some(action) = self.client.poll(Duration::from_micros(reach.env.now)) {
            trace!(target: "sim::player", "session {}: {action:?}", self.session);
            match action {
                Action::Connect => {
                    let anywhere = NodeId(1 + reach.env.dice.below(reach.setup.nodes) as u16);
                    let node = self.node.unwrap_or(anywhere);
                    self.last_sent = None;
                    self.line = Some(reach.lines.dial(reach.env, self.number, self.session, node));
                }
                Action::Disconnect => self.hang_up(reach),
                Action::Send(message @ ClientMessage::Resume { .. })
                    if reach.env.dice.chance(reach.setup.strains.eagerness) =>
                {
                    self.resume_eagerly(reach, message)
                }
                Action::Send(message) => self.send(reach, self.line, message),
                Action::ConnectSpare { address } => {
                    let node = moving::node_at(&address);
                    self.spare = Some(reach.lines.dial(reach.env, self.number, self.session, node));
                }
                Action::SendSpare(message) => {
                    if let (ClientMessage::Resume { .. }, Some(spare)) = (&message, self.spare) {
                        reach.lines.begin_now(reach.env, spare);
                    }
                    self.send(reach, self.spare, message);
                }
                Action::DisconnectSpare => {
                    reach.env.coverage.count("sim_moves_given_up");
                    self.spare
                        .take()
                        .into_iter()
                        .for_each(|line| reach.lines.send_up(reach.env, line, Up::Close));
                }
                Action::Moved => reach.env.coverage.count("sim_moves"),
                Action::Answer { .. } => drop(self.unanswered.pop_front().expect("one answer for each task")),
                Action::Withdrawn { .. } => unreachable!("this player gives no task up"),
                Action::Deliver(delivery) => {
                    reach.record.transcripts.heard(reach.env.now, self.number, delivery)
                }
                Action::Opened => {
                    self.opened_on = self.line;
                    self.consider_giving_up(reach)
                }
                Action::Changed { sight: Ok(Some(value)), .. }
                    if let Some(gaze) = reach.record.gazes.get_mut(&self.number) =>
                {
                    gaze.shown(&value.0)
                }
                Action::Changed { key, sight } => {
                    reach.record.watches.shown();
                    if let (Some((_, list)), Err(_)) = (key.split_once('/'), sight) {
                        self.set_watched(list.into(), false);
                    }
                }
                Action::Busy { .. } => {
                    if reach.env.dice.chance(self.habits.as_ref().map_or(0.0, |habits| habits.trusts_busy)) {
                        // Sending its ids again at once would only earn more `busy`, and so on without end.
                        self.unanswered.clear();
                        self.abandon(reach);
                    }
                }
                Action::End(error) => {
                    let expired =
                        matches!(&error, Error::SessionLost { code, .. } if code == UNKNOWN_SESSION);
                    let is_meant = matches!(error, Error::LoggedOut | Error::Refused(_))
                        || matches!(&error, Error::SessionLost { code, .. } if code == REFUSED);
                    assert!(expired || is_meant, "session {} was lost: {error}", self.session);
                    reach.env.coverage.count("sim_sessions_lost");
                    self.hang_up(reach);
                    if !self.is_retired {
                        self.start_over(reach);
                    }
                }
            }
        }
        self.wake_at.take_if(|at| *at <= reach.env.now);
        if let Some(at) = self.client.wake_at().map(|at| at.as_micros() as Micros + 1)
            && self.wake_at.is_none_or(|earlier| at < earlier)
        {
            self.wake_at = Some(at);
            reach.env.at(at, Happening::Wake(self.number));
        }
    }

    fn send(&mut self, reach: &mut Reach<'_>, line: Option<LineId>, message: ClientMessage) {
        reach.record.visits.sent(reach.env.now, self.account, self.session, &message);
        let line = line.expect("the client sends only while it is connected");
        if let ClientMessage::Task(task) = &message {
            reach.record.sent(reach.env, self.session, task.seq, reach.lines.get(line).node);
            self.last_sent = Some(task.clone());
        }
        reach.record.farewells.sent(line, &message);
        if let ClientMessage::Watch { key } = &message {
            reach.record.watches.sent(reach.env.now, line, key);
        }
        reach.lines.send_up(reach.env, line, Up::Message(message));
    }

    /// Sends again, right behind the resume, the tasks that have been sent before and have no answer.
    fn resume_eagerly(&mut self, reach: &mut Reach<'_>, resume: ClientMessage) {
        let is_stray = reach.env.dice.chance(reach.setup.strains.strays);
        if let Some(line) = self.line.filter(|_| is_stray) {
            reach.env.coverage.count("sim_stray_resumes");
            reach.lines.stall(line, true, reach.env.now + reach.env.dice.scale(5 * MS..=3 * SECOND));
        }
        self.send(reach, self.line, resume);
        let mut ack = None;
        for Order { mark, call, .. } in self.unanswered.clone() {
            let task = reach.record.by_mark(mark);
            let Some(turn) = task.turn.filter(|_| !task.sent.is_empty()) else { break };
            let ack = *ack.get_or_insert(turn.seq - 1);
            reach.env.coverage.count("sim_tasks_behind_a_resume");
            let task = Task { seq: turn.seq, name: call.name, args: call.args, ack, id: call.id };
            self.send(reach, self.line, ClientMessage::Task(task));
        }
        if is_stray && self.line.take().is_some() {
            self.client.handle_disconnected(Duration::from_micros(reach.env.now));
        }
    }

    fn choose(&mut self, reach: &mut Reach<'_>) -> Order {
        let (workload, dice, mark) = (&reach.setup.workload, &mut reach.env.dice, reach.record.next_mark());
        if let Some(script) = &self.script {
            return script(dice).order(mark);
        } else if let Some(society) = &reach.setup.society {
            return society.order(dice, mark, self.number);
        }
        let mut order = workload.order(dice, mark, self.number, &reach.record.armed);
        if let Some(chatter) = reach.setup.chatter.as_ref().filter(|chatter| dice.chance(chatter.share)) {
            order = chatter.order(dice, mark);
        }
        if reach.setup.hooks.is_some() && dice.chance(0.3) {
            order = reach.record.visits.signature(mark);
        }
        if dice.chance(workload.ids) {
            self.ids += 1;
            let id = if dice.chance(0.2) { dice.within(1..=self.ids) } else { self.ids };
            order.call = order.call.with_id(id);
        }
        order
    }

    /// Starts to watch a list that some task has been writing of late, or stops.
    fn change_watches(&mut self, reach: &mut Reach<'_>) {
        let (tasks, dice) = (&reach.record.history.tasks, &mut reach.env.dice);
        let recent = &tasks[tasks.len().saturating_sub(16)..];
        let Some(list) = recent[dice.below(recent.len())].intends.last().cloned() else { return };
        if reach.setup.strains.watches_again && dice.chance(0.7) {
            reach.env.coverage.count(if self.watched.contains(&list) {
                "sim_watches_again"
            } else {
                "sim_watches"
            });
            self.set_watched(list, true);
        } else if self.watched.contains(&list) {
            self.set_watched(list, false);
        } else if !self.line.is_some_and(|line| reach.record.watches.has(line, &list)) {
            self.set_watched(list, true);
        }
    }

    pub fn set_watched(&mut self, list: Key, is_watched: bool) {
        for kind in ["list"].into_iter().chain(game::has_flag(&list).then_some("flag")) {
            let key = format!("{kind}/{list}");
            if is_watched { self.client.watch(&key) } else { self.client.unwatch(&key) }
        }
        _ = if is_watched { self.watched.insert(list) } else { self.watched.remove(&list) };
    }

    /// Returns how long the player then stays idle.
    fn misbehave(&mut self, reach: &mut Reach<'_>) -> Micros {
        let dice = &mut reach.env.dice;
        match (dice.below(10), self.line) {
            (0..=3, Some(line)) => {
                let until = reach.env.now + dice.scale(5 * MS..=3 * SECOND);
                reach.lines.stall(line, dice.chance(0.5), until);
                // This task crawls along the old connection, and races with its copy on the new one.
                let order = self.choose(reach);
                self.submit(reach, order);
                self.poll(reach);
                self.lose_connection(reach);
            }
            (4..=6, _) => self.lose_connection(reach),
            (7, _) => return dice.scale(100 * MS..=8 * SECOND),
            (8, Some(_)) if self.last_sent.is_some() => self.send_again(reach),
            _ => {
                self.abandon(reach);
                self.poll(reach);
            }
        }
        0
    }

    /// A copy on the new connection would hide it if the old connection still ran a task.
    fn consider_giving_up(&mut self, reach: &mut Reach<'_>) {
        let was_sent = |order: &Order| !reach.record.by_mark(order.mark).sent.is_empty();
        let chance = self.habits.as_ref().map_or(0.0, |habits| habits.trusts_resume);
        if self.unanswered.front().is_some_and(was_sent)
            && (std::mem::take(&mut self.will_give_up) || chance > 0.0 && reach.env.dice.chance(chance))
        {
            reach.env.coverage.count("sim_tasks_given_up_at_a_resume");
            self.abandon(reach);
        }
    }

    /// Leaves the session, and its connection open, so that whatever is under way may still run.
    fn abandon(&mut self, reach: &mut Reach<'_>) {
        reach.env.coverage.count("sim_sessions_abandoned");
        self.start_over(reach);
    }

    fn hang_up(&mut self, reach: &mut Reach<'_>) {
        if let Some(line) = self.line.take() {
            reach.lines.send_up(reach.env, line, Up::Close);
        }
    }

    /// Opens a new session, and uses again the ids of the tasks whose fate it does not know.
    fn start_over(&mut self, reach: &mut Reach<'_>) {
        let mut fresh = Player::new(reach, self.number, self.node);
        self.client.listened().into_iter().for_each(|since| fresh.client.listen(since.clone()));
        (self.client, self.session, self.line, self.spare) = (fresh.client, fresh.session, None, None);
        self.watched.clone().into_iter().for_each(|list| self.set_watched(list, true));
        for id in std::mem::take(&mut self.unanswered).into_iter().filter_map(|order| order.call.id) {
            let mut order = self.choose(reach);
            order.call.id = Some(id);
            self.submit(reach, order);
        }
    }
}
