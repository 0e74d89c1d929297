//! What a seed decides before its run starts: the cluster, its limits, the players and the kinds of fault.
//!
//! Each seed leaves out most features and overdoes a few. That reaches more than one average mix would,
//! because faults and workloads hide each other.

use std::time::Duration;

use unzoned_api::host::Patience;
use unzoned_client::Timeouts;
use unzoned_control::Policy;

use crate::backups::Chores;
use crate::dice::Dice;
use crate::disk::Latency;
use crate::effort::Costs;
use crate::env::{MS, Micros, SECOND};
use crate::hooks;
use crate::moving;
use crate::nemesis::{Menace, Temper};
use crate::network::Weather;
use crate::player::Habits;
use crate::refusals;
use crate::reseating;
use crate::reshaping::{self, Departure};
use crate::rollbacks;
use crate::seed::{Extras, Mode, Seed};
use crate::society::Society;
use crate::strains::{self, Strains};
use crate::talk::Chatter;
use crate::workload::{Kind, Workload};

/// How far apart wall clocks start.
pub const SKEW: Micros = 20 * MS;

#[derive(Clone, Debug)]
pub struct Setup {
    /// Of the dice.
    pub seed: u64,
    /// The first `policy.nodes` found the world. The rest join later.
    pub nodes: usize,
    /// How many cells each founder should lead.
    pub shares: Vec<u16>,
    pub zones: usize,
    pub policy: Policy,
    pub cell: unzoned_cell::Config,
    pub gateway: unzoned_gateway::Config,
    pub client: Timeouts,
    pub weather: Weather,
    pub disk: Latency,
    pub workload: Workload,
    pub players: Vec<Habits>,
    pub temper: Temper,
    /// Whether a node that crashes and closes its connections is suspected at once.
    pub notices_deaths: bool,
    /// The chance, ten times a second, that a replica's cache gets a new limit.
    pub cache_changes: f64,
    /// How long players play and faults strike.
    pub storm: Micros,
    /// Whether the game has hooks.
    pub hooks: Option<Patience>,
    /// Whether each of them also sets a timer.
    pub hooks_set_timers: bool,
    /// How many tries at timers and hooks in a hundred the runtime refuses, until the calm.
    pub refusal_percent: u64,
    /// A replica is told that its inputs have waited for up to this long.
    pub inbox_delay: Micros,
    /// Whether players talk and listen.
    pub chatter: Option<Chatter>,
    /// Whether an operator takes backups.
    pub chores: Option<Chores>,
    /// Takes the place of the workload, in a cluster of any size.
    pub society: Option<Society>,
    pub departure: Departure,
    /// Whether the players play on after the faults, until the planner has finished.
    pub reshapes_under_load: bool,
    /// Whether players ask for hints to move, and follow them.
    pub players_move: bool,
    /// Whether the load is packed, as `cell` says, and not spread evenly.
    pub packs: bool,
    /// Whether the disk is slow to answer when it has listed some slots.
    pub late_listings: bool,
    /// In the storm, one process goes back to an earlier self.
    pub resumes_a_process: bool,
    /// In the storm, one node reboots and another dies for good.
    pub needs_a_stand_in: bool,
    /// In the storm, one node fails soon after every start.
    pub has_a_crash_loop: bool,
    pub strains: Strains,
    /// Whether most leaders have threads for their batches. Otherwise none has.
    pub has_workers: bool,
    /// Without these, work takes no time.
    pub costs: Option<Costs>,
    /// Without this, a packet's size makes no difference.
    pub link_bytes_per_s: Option<u64>,
}

impl Setup {
    /// A cluster with production limits, and no players or faults but those that a scenario adds.
    pub fn quiet(seed: u64, nodes: usize, replicas: usize) -> Setup {
        Setup {
            seed,
            nodes,
            zones: 1,
            policy: Policy { nodes, replicas, ..Policy::default() },
            shares: vec![1; nodes],
            cell: unzoned_cell::Config::default(),
            gateway: unzoned_gateway::Config::default(),
            client: Timeouts::default(),
            weather: Weather::FAIR,
            disk: Latency(500),
            workload: Workload::draw(&mut Dice::new(seed), None),
            players: Vec::new(),
            temper: Temper::default(),
            notices_deaths: false,
            cache_changes: 0.0,
            storm: 0,
            hooks: None,
            hooks_set_timers: false,
            refusal_percent: 0,
            inbox_delay: 0,
            chatter: None,
            chores: None,
            society: None,
            departure: Departure::Spare,
            reshapes_under_load: false,
            players_move: false,
            packs: false,
            late_listings: false,
            resumes_a_process: false,
            needs_a_stand_in: false,
            has_a_crash_loop: false,
            strains: Strains::default(),
            has_workers: true,
            costs: None,
            link_bytes_per_s: None,
        }
    }

    pub fn draw(seed: impl Into<Seed>) -> Setup {
        use Mode::*;
        let seed = seed.into();
        if seed.extras.large {
            let mut setup = Setup::draw(Seed { extras: Extras { large: false, ..seed.extras }, ..seed });
            setup.cell.all_get_news = 0;
            return setup;
        } else if seed.extras.packed {
            let mut setup = Setup::draw(Seed { extras: Extras { packed: false, ..seed.extras }, ..seed });
            crate::packing::add_to(&mut setup);
            return setup;
        }
        match seed.mode {
            Plain | Hooks | Reshaping | Backups | ReshapingBackups | ChannelSweeps | Plots
            | NamesInDrains => Setup::draw_with_extras(seed),
            Strains | RepeatedWatches | RashLogouts | Themes => strains::draw(seed),
            CalmReshaping => strains::only_reshaping(Setup::draw(seed.base(Reshaping, seed.extras))),
            Refusals => refusals::draw(seed),
            Rollbacks => rollbacks::draw(seed),
            ResumedProcess => crate::resumption::draw(seed),
            StandIns => crate::stand_ins::draw(seed),
            Storms => crate::storms::draw(seed),
            SlowLinks | HugeObjects | SlowHandlers | Overloads => crate::burdens::draw(seed),
            CrashLoops => crate::supervisor::draw(seed),
            FullDisks => crate::space::draw(seed),
        }
    }

    fn draw_with_extras(name: Seed) -> Setup {
        let (Seed { mode, extras, .. }, seed) = (name, name.entropy());
        let has_plots = matches!(mode, Mode::Plots | Mode::NamesInDrains);
        // Draw anything new last, so that the seeds that once failed keep their cluster and their faults.
        let (mut setup, dice) = (Setup::draw_plain(name), &mut Dice::new(seed.rotate_left(32) ^ 1));
        if dice.chance(0.5) {
            setup.cell.busy_tasks_per_s = dice.scale(1..=200) as f32;
        }
        setup.notices_deaths = dice.chance(0.7);
        setup.cache_changes = dice.pick(&[0.0, 0.0, 0.05, 0.5]);
        let roams = dice.chance(0.4);
        if roams {
            setup.workload.mix.push((Kind::Roam, dice.scale(4..=128)));
        }
        let slow_notices = if roams { 0.5 } else { 0.1 };
        for (menace, chance) in
            [(Menace::Slander, 0.2), (Menace::SlowNotice, slow_notices), (Menace::Coup, 0.1)]
        {
            if !setup.temper.menaces.is_empty() && dice.chance(chance) {
                setup.temper.menaces.push((menace, dice.scale(1..=16)));
            }
        }
        if dice.chance(0.005) {
            setup.add_crowd(dice);
            setup.workload.mix = vec![(Kind::Market, 1)];
            setup.players.extend_from_within(..);
        } else if dice.chance(0.1) {
            setup.workload.mix.push((Kind::Auction, dice.scale(16..=256)));
        }
        if dice.chance(0.2) {
            setup.cell.gathering = dice.scale(1..=4) as usize;
        }
        if mode != Mode::Plain {
            let dice = &mut Dice::new(seed.rotate_left(16));
            setup.hooks = Some(hooks::draw(dice));
            let per_s = dice.scale(20..=500) as u32;
            setup.gateway.task_rate =
                dice.chance(0.2).then_some(unzoned_gateway::Rate { per_s, burst: per_s / 10 });
        }
        if extras.talk {
            let dice = &mut Dice::new(seed.rotate_left(8));
            let chatter = setup.chatter.insert(Chatter::draw(dice, setup.players.len()));
            if mode == Mode::ChannelSweeps || has_plots {
                chatter.add_sweeps(dice);
            }
        }
        if matches!(mode, Mode::Reshaping | Mode::ReshapingBackups) || has_plots {
            reshaping::add_to(&mut setup, &mut Dice::new(seed.rotate_left(24)));
        }
        if extras.watchers {
            let watches = dice.pick(&[0.02, 0.1, 0.5]);
            setup.players.iter_mut().for_each(|habits| habits.watches = watches);
            setup.gateway.watch_recheck = millis(dice, 50, 1000, setup.gateway.watch_recheck);
            setup.gateway.connection_watches = shrunk(dice, 4, 64, setup.gateway.connection_watches);
        }
        if has_plots {
            reseating::add_to(&mut setup, &mut Dice::new(seed.rotate_left(48)));
        } else if matches!(mode, Mode::Backups | Mode::ReshapingBackups | Mode::ChannelSweeps) {
            setup.chores = Some(Chores::draw(&mut Dice::new(seed.rotate_left(40)), &mut setup));
        }
        let dice = &mut Dice::new(seed.rotate_left(56));
        setup.cell.alarms_in_memory = shrunk(dice, 16, 32, setup.cell.alarms_in_memory);
        if dice.chance(0.2) && (!setup.reshapes_under_load || mode == Mode::NamesInDrains) {
            setup.workload.mix.push((Kind::Christen, dice.scale(1..=8)));
        }
        if Dice::new(seed.rotate_left(60)).chance(0.25) {
            setup.players.iter_mut().for_each(|habits| habits.trusts_resume = 0.5);
        }
        setup.cell.lane_tasks = shrunk(&mut Dice::new(seed.rotate_left(52)), 1, 4, setup.cell.lane_tasks);
        if extras.moves {
            moving::add_to(&mut setup, &mut Dice::new(seed.rotate_left(4)));
        }
        Setup { late_listings: extras.late_listings, ..setup }
    }

    /// The seed without what [`Setup::draw`] adds, which is how the oldest of the failed seeds were found.
    pub fn draw_plain(name: Seed) -> Setup {
        let seed = name.entropy();
        let dice = &mut Dice::new(!seed);
        let mut setup = Setup::draw_basics(seed, dice);
        let trusts_busy = dice.pick(&[0.0, 0.0, 0.3]);
        setup.players.iter_mut().for_each(|habits| habits.trusts_busy = trusts_busy);
        if !setup.temper.menaces.is_empty() && dice.chance(0.2) {
            setup.temper.menaces.push((Menace::Amnesia, dice.scale(1..=8)));
        }
        if dice.chance(0.01) {
            setup.add_crowd(dice);
        } else if !setup.temper.menaces.is_empty() && dice.chance(0.25) {
            setup.temper.menaces.push((Menace::Censor, dice.scale(2..=32)));
        }
        setup
    }

    /// Enough load on heavy objects, for long enough, that cells hand them to each other.
    pub(crate) fn add_crowd(&mut self, dice: &mut Dice) {
        self.storm = 5 * SECOND;
        self.workload.mix = vec![(Kind::Few, 1), (Kind::Hot, 4)];
        let habits = Habits { pause: 40 * MS, burst: 16, window: 64, ..Habits::draw(dice, 1, 0.002) };
        self.players = vec![habits; 12];
    }

    fn draw_basics(seed: u64, dice: &mut Dice) -> Setup {
        let replicas = dice.pick(&[1, 3, 3, 3, 3, 3, 5]);
        let founders = replicas + dice.pick(&[0, 0, 1, 2]);
        let storm = dice.scale(2 * SECOND..=16 * SECOND);
        let temper = Temper::draw(dice, storm);
        let cell = draw_cell(dice);

        let players = dice.scale(2..=12);
        let per_s = dice.scale(200..=1600) * SECOND / storm / players;
        let mischief = dice.pick(&[0.0, 0.005, 0.05]);
        let severity = if temper.has(Menace::Weather) { 0.02 } else { 0.0 };
        Setup {
            seed,
            nodes: founders + dice.pick(&[0, 0, 0, 1]),
            zones: dice.pick(&[1, 2, 3, 3]),
            shares: match founders {
                ..=3 => vec![dice.pick(&[1, 1, 2]) + u16::from(founders == 1); founders],
                _ => vec![1; founders],
            },
            policy: Policy {
                nodes: founders,
                replicas,
                replace_after: millis(dice, 200, 6000, Policy::default().replace_after),
                rebuilds_per_node: dice.pick(&[1, 4]),
                ..Policy::default()
            },
            gateway: draw_gateway(dice, &cell),
            cell,
            client: Timeouts {
                silence: millis(dice, 300, 2000, Timeouts::default().silence),
                ..Timeouts::default()
            },
            weather: Weather::draw(dice, severity),
            disk: Latency(dice.scale(100..=6 * MS)),
            workload: Workload::draw(dice, (!temper.has(Menace::Clock)).then_some(SKEW / MS + 1)),
            players: (0..players).map(|_| Habits::draw(dice, per_s, mischief)).collect(),
            temper,
            notices_deaths: false,
            cache_changes: 0.0,
            storm,
            hooks: None,
            hooks_set_timers: false,
            refusal_percent: 0,
            inbox_delay: 0,
            chatter: None,
            chores: None,
            society: None,
            departure: Departure::Spare,
            reshapes_under_load: false,
            players_move: false,
            packs: false,
            late_listings: false,
            resumes_a_process: false,
            needs_a_stand_in: false,
            has_a_crash_loop: false,
            strains: Strains::default(),
            has_workers: true,
            costs: None,
            link_bytes_per_s: None,
        }
    }

    /// The least true time that has passed when the nodes' wall clocks say that `span` has.
    pub(crate) fn at_least(&self, span: Micros) -> Micros {
        if self.temper.has(Menace::Clock) { 0 } else { span.saturating_sub(SKEW + MS) }
    }

    /// That of the node in this place, at the start. One that joins later registers its share then.
    pub(crate) fn share(&self, place: usize) -> u16 {
        self.shares.get(place).copied().filter(|_| place < self.policy.nodes).unwrap_or(0)
    }

    /// Whether anything in this run could make a session expire.
    pub(crate) fn sessions_may_expire(&self) -> bool {
        self.hooks.is_some()
            || self.temper.has(Menace::Clock)
            || self.cell.session_ttl < unzoned_cell::Config::default().session_ttl
    }
}

/// A small value, two times in three.
fn shrunk(dice: &mut Dice, low: u64, high: u64, usual: usize) -> usize {
    if dice.chance(0.67) { dice.scale(low..=high) as usize } else { usual }
}

fn millis(dice: &mut Dice, low: u64, high: u64, usual: Duration) -> Duration {
    Duration::from_millis(shrunk(dice, low, high, usual.as_millis() as usize) as u64)
}

fn draw_cell(dice: &mut Dice) -> unzoned_cell::Config {
    let usual = unzoned_cell::Config::default();
    let drawn = unzoned_cell::Config {
        cache_bytes: shrunk(dice, 200, 60_000, usual.cache_bytes),
        checkpoint_bytes: shrunk(dice, 300, 40_000, usual.checkpoint_bytes),
        retained_log_bytes: shrunk(dice, 10, 10_000, usual.retained_log_bytes),
        snapshot_chunk_bytes: shrunk(dice, 500, 20_000, usual.snapshot_chunk_bytes),
        snapshot_bytes_per_s: shrunk(dice, 200_000, 4_000_000, usual.snapshot_bytes_per_s as usize) as u64,
        max_waiting: if dice.chance(0.25) { dice.scale(1..=16) as usize } else { usual.max_waiting },
        task_deadline: millis(dice, 1000, 3000, usual.task_deadline),
        session_ttl: if dice.chance(0.25) {
            Duration::from_millis(dice.scale(3000..=8000))
        } else {
            usual.session_ttl
        },
        drift_after: millis(dice, 50, 4000, usual.drift_after),
        copy_ttl: millis(dice, 50, 4000, usual.copy_ttl),
        linger: millis(dice, 1, 60, usual.linger),
        ..usual
    };
    let (max_backlog_bytes, catch_up_bytes) = (drawn.checkpoint_bytes, drawn.snapshot_chunk_bytes / 4);
    unzoned_cell::Config { max_backlog_bytes, catch_up_bytes, ..drawn }
}

fn draw_gateway(dice: &mut Dice, cell: &unzoned_cell::Config) -> unzoned_gateway::Config {
    let usual = unzoned_gateway::Config::default();
    let tight = dice.chance(0.25);
    let max_in_flight = if tight { dice.scale(4..=64) as usize } else { usual.max_in_flight };
    unzoned_gateway::Config {
        resend_after: millis(dice, 30, 250, usual.resend_after),
        answer_deadline: cell.task_deadline + Duration::from_secs(3),
        keep_alive: cell.session_ttl / dice.pick(&[1, 6, 6]),
        request_tasks: shrunk(dice, 1, 16, usual.request_tasks),
        connection_tasks: if tight { dice.scale(2..=32) as usize } else { usual.connection_tasks },
        min_in_flight: usual.min_in_flight.min(max_in_flight / 2),
        max_in_flight,
        ..usual
    }
}
