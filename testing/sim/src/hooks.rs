//! A game with hooks: they keep a diary for each account, which is judged once everybody has gone.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_api::Handlers;
use unzoned_api::host::{CANCEL_TASK, Patience};
use unzoned_api::prelude::*;
use unzoned_cell::NodeId;
use unzoned_check::hooks::{self, Event, Seen};
use unzoned_check::{Answer, Key, Mark, Reply};
use unzoned_client::Call;
use unzoned_protocol::{ClientMessage, ServerMessage, Task};

use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::env::{MS, Micros, SECOND};
use crate::lines::Up;
use crate::player::Player;
use crate::workload::{Order, account_of};
use crate::world::PATIENCE;
use crate::{World, game, unruly};

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Line {
    /// With the hook's own time, in milliseconds.
    Hook(Key, Event, u64),
    Signed(Mark),
}

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Diary(Vec<Line>);

/// Every hook counts itself here, so that hooks need other cells, and conflict with each other.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Tally(u64);

/// A reply that also carries a diary.
#[derive(Serialize, Deserialize)]
struct Page {
    #[serde(flatten)]
    reply: Reply,
    diary: Vec<Line>,
}

pub fn draw(dice: &mut Dice) -> Patience {
    let millis = Duration::from_millis;
    let grace_period = Some(millis(dice.pick(&[0, 300, 3000, 10_000])));
    Patience { drop_after: millis(dice.scale(1000..=8000)), grace_period }
}

pub fn add_to(game: Handlers, patience: Patience, sets_timers: bool) -> Handlers {
    let note = move |tx: &Tx, session: &str, event| {
        if sets_timers {
            tx.schedule(unruly::tick())?;
        }
        note(tx, session, event)
    };
    let game = game.task(sign).task(read_diary).drop_after(patience.drop_after);
    game.grace_period(patience.grace_period.expect("the simulator sets one"))
        .on_login(move |tx, session| {
            note(tx, session, Event::Login)?;
            if tx.rng().random_bool(0.1) { Err(reject!("not now")) } else { Ok(()) }
        })
        .on_drop(move |tx, session| note(tx, session, Event::Drop))
        .on_resume(move |tx, session| note(tx, session, Event::Resume))
        .on_leave(move |tx, session, why| {
            note(tx, session, if why == Leaving::LoggedOut { Event::Logout } else { Event::Expiry })
        })
}

fn note(tx: &Tx, session: &str, event: Event) -> Result<()> {
    let tally = Ref::<Tally>::named("hooks");
    if tx.try_write(&tally)?.map(|mut tally| tally.0 += 1).is_none() {
        tx.create(tally, Tally(1))?;
    }
    // Players' tasks move this one about.
    tx.try_read(game::named("few", 0))?;
    write(tx, Line::Hook(session.into(), event, tx.now_ms()))
}

fn write(tx: &Tx, line: Line) -> Result<()> {
    let diary = Ref::<Diary>::named(tx.caller());
    if tx.try_write(&diary)?.is_none() {
        tx.create(&diary, Diary::default())?;
    }
    tx.write(diary).map(|mut diary| diary.0.push(line))
}

#[task]
fn sign(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    write(tx, Line::Signed(mark)).map(|()| Reply { mark, ..Reply::default() })
}

#[task]
fn read_diary(tx: &mut Tx, mark: Mark, of: Ref<Diary>) -> Result<Page> {
    let diary = tx.try_read(of)?.map_or(Vec::new(), |diary| diary.0.clone());
    Ok(Page { reply: Reply { mark, ..Reply::default() }, diary })
}

/// What clients have seen of their sessions' comings and goings.
#[derive(Default)]
pub struct Visits {
    /// By the simulator's number for the session, with its account.
    sessions: BTreeMap<usize, (usize, Seen)>,
    /// By account.
    opens: BTreeMap<usize, usize>,
    /// By session.
    last_opens: BTreeMap<usize, Micros>,
    signatures: Vec<Mark>,
    pages: BTreeMap<Mark, Vec<Line>>,
}

impl Visits {
    /// A task that writes in its account's diary.
    pub fn signature(&mut self, mark: Mark) -> Order {
        self.signatures.push(mark);
        Order::new(mark, sign(mark), &[])
    }

    pub fn sent(&mut self, now: Micros, account: usize, session: usize, message: &ClientMessage) {
        match message {
            ClientMessage::Open { .. } => {
                *self.opens.entry(account).or_default() += 1;
                self.last_opens.insert(session, now);
            }
            ClientMessage::Logout => self.of(account, session).sent_logout = true,
            _ => {}
        }
    }

    /// Only for what the client itself hears: it may have given up a connection that opened another session.
    pub fn heard(&mut self, account: usize, number: usize, message: &ServerMessage) {
        match message {
            ServerMessage::Opened { session, .. } => {
                let asked_at = self.last_opens[&number];
                let seen = self.of(account, number);
                seen.asked_at = asked_at;
                (seen.session, seen.connections) = (session.clone(), seen.connections + 1);
            }
            ServerMessage::LoggedOut => self.of(account, number).heard_logged_out = true,
            ServerMessage::Committed { reply, .. } => {
                self.pages
                    .extend(rmp_serde::from_slice(reply).map(|page: Page| (page.reply.mark, page.diary)));
            }
            _ => {}
        }
    }

    fn of(&mut self, account: usize, session: usize) -> &mut Seen {
        &mut self.sessions.entry(session).or_insert((account, Seen::default())).1
    }
}

impl World {
    /// An operator at this node tries to end a session, and does not wait for the answer.
    pub fn cancel_session(&mut self, node: NodeId, session: &str) {
        let deaf = self.add_player(Some(node));
        self.players[deaf].vanish();
        let Cluster { lines, env, .. } = &mut self.cluster;
        let line = lines.dial(env, deaf, 0, node);
        let args =
            Call::new(CANCEL_TASK, &BTreeMap::from([("session", session)])).expect("it is plain data").args;
        let cancel = Task { seq: 1, name: CANCEL_TASK.into(), args, ack: 0, id: None };
        let open = ClientMessage::Open { token: "dev-operator:op".into(), moves: false, confirms: false };
        for message in [open, ClientMessage::Task(cancel)] {
            lines.send_up(env, line, Up::Message(message));
        }
    }

    /// The account's diary, as a reader finds it now. Tasks are put down to the sessions that sent them.
    pub fn diary(&mut self, reader: usize, account: usize) -> Vec<(Key, Event)> {
        let end = self.now() + PATIENCE;
        let lines = loop {
            assert!(self.now() < end, "no progress: a diary cannot be read{}", self.describe());
            let of = Ref::named(account.to_string());
            let mark = self.submit(reader, |mark| Order::new(mark, read_diary(mark, of), &[]));
            self.run_while(MS, |world| world.players[reader].unanswered().next().map(|_| "no diary".into()));
            if let Some(lines) = self.record.visits.pages.remove(&mark) {
                break lines;
            }
        };
        self.check_grace(&lines);
        let entry = |line| match line {
            Line::Hook(session, event, _) => (session, event),
            Line::Signed(mark) => {
                let turn = self.record.by_mark(mark).turn.expect("a player sent it");
                let (_, seen) = &self.record.visits.sessions[&(turn.session as usize)];
                (seen.session.clone(), Event::Task(turn.seq))
            }
        };
        lines.into_iter().map(entry).collect()
    }

    /// Every session that expired had its whole grace period, even if its client never came back to notice.
    fn check_grace(&self, diary: &[Line]) {
        let (setup, mut dropped_ms) = (&self.cluster.setup, BTreeMap::new());
        let grace = setup.hooks.and_then(|patience| patience.grace_period).unwrap_or_default();
        for line in diary {
            match line {
                Line::Hook(session, Event::Drop, at_ms) => _ = dropped_ms.insert(session, *at_ms),
                Line::Hook(session, Event::Expiry, at_ms)
                    if let Some(&since_ms) = dropped_ms.get(session) =>
                {
                    let waited_ms = at_ms.saturating_sub(since_ms);
                    assert!(
                        waited_ms * MS >= setup.at_least(grace.as_micros() as Micros),
                        "session {session} expired {waited_ms} ms after it dropped, with {grace:?} of grace"
                    );
                }
                _ => {}
            }
        }
    }

    /// Sends every player away, and demands that each session has lived a proper life to its end.
    pub(crate) fn judge_hooks(&mut self) {
        if self.players.len() % 2 == 1 {
            // The reader must have an account to itself.
            self.add_player(None);
        }
        let players = self.players.len();
        (0..players).for_each(|player| self.with_player(player, Player::retire));
        self.run_while(10 * MS, |world| {
            world.players.iter().any(|player| !player.is_gone()).then(|| "a player cannot log out".into())
        });
        for line in 0..self.cluster.lines.count() {
            self.cluster.lines.send_up(&mut self.cluster.env, line, Up::Close);
        }
        let (reader, end) = (self.add_player(None), self.now() + PATIENCE);
        for account in 0..account_of(players) {
            let (seen, opens) = (self.seen_by(account), self.record.visits.opens.get(&account).copied());
            loop {
                let verdict = hooks::check(&self.diary(reader, account), &seen, opens.unwrap_or(0));
                let staying = verdict.unwrap_or_else(|anomaly| panic!("{anomaly}"));
                let Some(session) = staying.first() else { break };
                assert!(self.now() < end, "no progress: session {session} never leaves{}", self.describe());
                self.run_for(SECOND);
            }
        }
    }

    fn seen_by(&self, account: usize) -> Vec<Seen> {
        let mut sessions = self.record.visits.sessions.clone();
        for &mark in &self.record.visits.signatures {
            // A task whose id was used before gets another's reply.
            if matches!(self.answer(mark), Some(Answer::Committed(reply)) if reply.mark == mark)
                && let Some(turn) = self.record.by_mark(mark).turn
            {
                sessions.entry(turn.session as usize).and_modify(|(_, seen)| seen.tasks.push(turn.seq));
            }
        }
        let told =
            |seen: Seen| Seen { told_gone_at: self.record.farewells.told_gone_at(&seen.session), ..seen };
        sessions.into_values().filter(|(owner, _)| *owner == account).map(|(_, seen)| told(seen)).collect()
    }
}
