//! The event loop: a cluster, its players and its nemesis, one happening at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_api::Ref;
use unzoned_cell::NodeId;
use unzoned_check::{Answer, History, Mark};

use crate::backups::Backup;
use crate::cluster::Cluster;
use crate::env::{Happening, Micros, SECOND};
use crate::game::{self, Ending};
use crate::guests::Guest;
use crate::nemesis::Nemesis;
use crate::player::{Player, Reach};
use crate::process::Input;
use crate::record::Record;
use crate::recording::Recording;
use crate::tools::Tools;
use crate::trap::Trap;
use crate::workload::Order;
use crate::{Coverage, Setup, trace};

/// How long a sound cluster may take to do anything at all. It allows for the slowest timeouts, several times.
pub const PATIENCE: Micros = 100 * SECOND;

/// No run has nearly this many happenings, unless the runtime is sending messages round in circles.
const MAX_STEPS: u64 = 30_000_000;

pub struct World {
    pub cluster: Cluster,
    pub(crate) players: Vec<Player>,
    /// Each has the number of a player who has vanished.
    pub(crate) guests: BTreeMap<usize, Guest>,
    pub(crate) record: Record,
    pub(crate) recording: Recording,
    pub(crate) nemesis: Nemesis,
    pub(crate) tools: Tools,
    pub(crate) backups: Vec<Backup>,
    pub(crate) steps: u64,
}

impl World {
    /// A world whose first nodes are about to start.
    pub fn new(setup: Setup) -> World {
        trace::install_hook();
        trace::enter(0, None);
        crate::gambling::forget_draws();
        let record = Record::new(&setup);
        World {
            recording: Recording::new(setup.seed),
            cluster: Cluster::new(setup),
            players: Vec::new(),
            guests: BTreeMap::new(),
            record,
            nemesis: Nemesis::default(),
            tools: Tools::default(),
            backups: Vec::new(),
            steps: 0,
        }
    }

    pub fn now(&self) -> Micros {
        self.cluster.env.now
    }

    pub fn run_for(&mut self, time: Micros) {
        let end = self.now() + time;
        while self.now() < end {
            self.step();
        }
    }

    /// Runs until `obstacle` finds none, asking it every `interval`. Panics with the obstacle if that takes
    /// longer than `PATIENCE`.
    pub fn run_while(&mut self, interval: Micros, mut obstacle: impl FnMut(&World) -> Option<String>) {
        let end = self.now() + PATIENCE;
        while let Some(obstacle) = obstacle(self) {
            assert!(self.now() < end, "no progress: {obstacle}{}", self.describe());
            self.run_for(interval);
        }
    }

    /// A player with a session of its own, who connects only to `node` if one is given.
    pub fn add_player(&mut self, node: Option<NodeId>) -> usize {
        let Cluster { env, lines, setup, .. } = &mut self.cluster;
        let number = self.players.len();
        self.players.push(Player::new(
            &mut Reach { env, lines, setup, record: &mut self.record },
            number,
            node,
        ));
        self.with_player(number, Player::poll);
        number
    }

    /// The player loses its connection, and from now on connects only to `node`.
    pub fn move_player(&mut self, player: usize, node: NodeId) {
        self.players[player].node = Some(node);
        self.with_player(player, Player::lose_connection);
    }

    /// The same, but once it has resumed it gives up its unanswered tasks, and opens a new session.
    pub fn move_player_to_give_up(&mut self, player: usize, node: NodeId) {
        self.players[player].will_give_up = true;
        self.move_player(player, node);
    }

    /// Sends the player's last task once more on its present connection, behind all that is held up there.
    pub fn send_again(&mut self, player: usize) {
        self.with_player(player, Player::send_again);
    }

    /// Holds up all that the player's gateway sends it for this long.
    pub fn stall_answers(&mut self, player: usize, time: Micros) {
        let line = self.players[player].line.expect("the player is connected");
        self.cluster.lines.stall(line, false, self.now() + time);
    }

    /// Holds up all that the player sends on its present connection for this long.
    pub fn stall_requests(&mut self, player: usize, time: Micros) {
        let line = self.players[player].line.expect("the player is connected");
        self.cluster.lines.stall(line, true, self.now() + time);
    }

    /// From now on a longer packet fails the run.
    pub fn limit_packets(&mut self, bytes: usize) {
        self.cluster.network.max_packet_bytes = bytes;
    }

    /// The cluster's name for the player's session, once it is open.
    pub fn session_name(&self, player: usize) -> Option<&str> {
        self.players[player].session_name()
    }

    /// Sends a task that reads some lists and appends to others.
    pub fn send(&mut self, player: usize, reads: &[&str], appends: &[&str], id: Option<&str>) -> Mark {
        let lists = |names: &[&str]| names.iter().map(Ref::named).collect();
        self.submit(player, |mark| {
            let mut order = Order::update(mark, lists(reads), lists(appends), Ending::Commit);
            order.call.id = id.map(Into::into);
            order
        })
    }

    /// Sets a timer that appends to a list, five times in all.
    pub fn repeat(&mut self, player: usize, list: &str, period_ms: u64) -> Mark {
        let schedule = game::Schedule { period_ms, runs: 5, skew_ms: None };
        self.submit(player, |mark| {
            let alarm = game::named("alarm", mark);
            let timer = Some((schedule.runs, vec![alarm.name().into(), list.into()]));
            Order { timer, ..Order::new(mark, game::arm(mark, Ref::named(list), schedule), &[alarm]) }
        })
    }

    /// Sends a task that never writes, and so may run as a remote read.
    pub fn look(&mut self, player: usize, list: &str) -> Mark {
        self.submit(player, |mark| {
            Order::new(mark, game::look(mark, vec![Ref::named(list)], Ending::Commit), &[])
        })
    }

    /// Sends a task that reads some lists, and appends to a new one, whose name the runtime chooses.
    pub fn mint(&mut self, player: usize, reads: &[&str]) -> Mark {
        self.submit(player, |mark| {
            Order::new(mark, game::mint(mark, reads.iter().map(Ref::named).collect()), &[])
        })
    }

    /// Sends a task that shows a random number. The history cannot be checked after that.
    pub fn roll(&mut self, player: usize) -> Mark {
        self.submit(player, |mark| Order::new(mark, game::roll(mark), &[]))
    }

    /// Appends to the list, and makes or deletes its flag.
    pub fn toggle(&mut self, player: usize, list: &str) -> Mark {
        let list = Ref::named(list);
        self.submit(player, |mark| Order::new(mark, game::toggle(mark, list.clone()), &[list]))
    }

    /// The player closes its connection, and resumes a little later.
    pub fn close_connection(&mut self, player: usize) {
        self.with_player(player, Player::close_connection);
    }

    /// The player logs out for good, once it has its answers.
    pub fn log_out(&mut self, player: usize) {
        self.with_player(player, Player::retire);
    }

    /// All players so far go without a word, and never resume.
    pub fn lose_players(&mut self) {
        self.players.iter_mut().for_each(Player::vanish);
    }

    /// A task's final answer, if it has one.
    pub fn answer(&self, mark: Mark) -> Option<&Answer> {
        self.record.by_mark(mark).outcome().map(|heard| &heard.answer)
    }

    pub fn history(&self) -> History {
        History { splits: self.nemesis.splits.clone(), ..self.record.history.clone() }
    }

    /// How many packets wait behind a cut that holds them.
    pub fn held(&self, cut: u64) -> usize {
        self.cluster.network.held(cut)
    }

    /// The counts so far, of all processes that have ever run.
    pub fn coverage(&self) -> Coverage {
        let mut coverage = self.cluster.env.coverage.clone();
        let processes = self.cluster.nodes.iter().flat_map(|node| &node.vitals.process);
        processes.for_each(|process| coverage.add(process.counters()));
        coverage
    }

    pub(crate) fn submit(&mut self, player: usize, order: impl FnOnce(Mark) -> Order) -> Mark {
        let order = order(self.record.next_mark());
        let mark = order.mark;
        self.with_player(player, |player, reach| {
            player.submit(reach, order);
            player.poll(reach);
        });
        mark
    }

    pub(crate) fn with_player(&mut self, number: usize, act: impl FnOnce(&mut Player, &mut Reach<'_>)) {
        let Cluster { env, lines, setup, .. } = &mut self.cluster;
        if !self.players[number].has_vanished {
            act(&mut self.players[number], &mut Reach { env, lines, setup, record: &mut self.record });
        }
    }

    fn step(&mut self) {
        self.steps += 1;
        let is_measured = self.cluster.setup.society.is_some();
        assert!(self.steps < MAX_STEPS || is_measured, "the run does not end{}", self.describe());
        let cluster = &mut self.cluster;
        let happening = cluster.env.next();
        trace::enter(cluster.env.now, None);
        match happening {
            Happening::Arrival(flight) => {
                if let Some(packet) = cluster.network.arrive(flight) {
                    cluster.deliver(packet.to, Input::Packet(packet));
                }
            }
            Happening::Input(node, life, input) => {
                if cluster.node(node).machine.life == life {
                    cluster.deliver(node, input);
                }
            }
            Happening::Disk(node, cell, job) => {
                cluster.on(node, |vitals, around| vitals.work_disk(around, cell, job))
            }
            Happening::ToGateway(line, signal) => {
                cluster.deliver(cluster.lines.get(line).node, Input::Line(line, signal))
            }
            Happening::ToPlayer(line, signal) => {
                let player = cluster.lines.get(line).player;
                match self.guests.get_mut(&player) {
                    Some(guest) => guest.receive(Duration::from_micros(cluster.env.now), line, signal),
                    None => self.with_player(player, |player, reach| player.receive(reach, line, signal)),
                }
            }
            Happening::Play(player) => self.with_player(player, Player::play),
            Happening::Wake(player) => self.with_player(player, Player::poll),
            Happening::Fault(fault) => cluster.apply(fault),
            Happening::Nemesis => self.nemesis.act(cluster),
            Happening::Strike(menace, node, lasts) => self.nemesis.strike(cluster, menace, node, lasts),
            Happening::Plot => self.nemesis.advance_plot(cluster),
            Happening::Control => cluster.control(),
            Happening::BackUp => self.start_backup(),
            Happening::Tool(ticket, reply) => self.tools.wake(cluster, ticket, reply),
        }
        if !is_measured {
            self.recording.keep_up(&mut self.cluster);
        }
        Trap::check(&mut self.cluster.env);
    }

    pub(crate) fn describe(&self) -> String {
        let mut statuses: Vec<_> = self.cluster.statuses().collect();
        statuses.sort_by_key(|(_, status)| status.cell);
        let lines = statuses.into_iter().map(|(node, status)| {
            let unzoned_cell::Status { cell, role, term, applied, waiting, .. } = status;
            let (voters, trouble) = (status.voters.iter().map(|id| id.0), status.trouble.unwrap_or_default());
            let voters: Vec<_> = voters.collect();
            format!("\n  c{cell} n{node}: {role:?}, term {term}, applied {applied}, voters {voters:?}, {waiting} waiting {trouble}")
        });
        lines.collect()
    }
}
