//! The whole cluster at a glance, put together from the map and the nodes' digests. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use unzoned_cell::page::Page;
use unzoned_cell::{CellId, Latencies, NodeId, Now, Role, Stage, Status, Time};
use unzoned_control::{ClusterMap, Member};

use super::asking;
use super::digest::{Digest, Since};
use super::history::{CPU_US, SPAN_S, STEP_S, Step};
use super::migrations::{self, Migration};

/// A node's last word counts for this long.
const STALE_AFTER: Duration = Duration::from_secs(5);
/// A disk with less than one part in this many free is a trouble.
const LOW_DISK: u64 = 10;

/// What `/api/overview` answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct Overview {
    pub cluster: String,
    pub served_by: String,
    pub at_ms: u64,
    /// The oldest first. A step is missing if no node that has answered was running then.
    pub history: Vec<Point>,
    pub nodes: Vec<NodeRow>,
    pub cells: Vec<CellRow>,
    pub migrations: Vec<Migration>,
    /// The last minute's tasks and objects.
    pub recent: Page,
}

/// Two seconds of the cluster's life.
#[derive(Debug, Serialize, Deserialize)]
pub struct Point {
    /// When they ended.
    pub at_s: u64,
    /// How many nodes' figures are in it.
    pub nodes: u32,
    /// Without those that are 0.
    pub per_s: BTreeMap<SmolStr, f64>,
    /// Each is the median and the 99th percentile, if there were any, rounded up by at most an eighth.
    pub task_ms: Option<[f64; 2]>,
    pub commit_ms: Option<[f64; 2]>,
    pub sync_ms: Option<[f64; 2]>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NodeRow {
    pub name: String,
    pub zone: String,
    pub admin: String,
    /// `ready`, `catching up`, `draining` or `silent`. The figures of a silent node are 0.
    pub state: String,
    pub build: String,
    pub leads: usize,
    pub replicas: usize,
    pub tasks_per_s: u64,
    pub sessions: usize,
    /// Of the tasks that came through its gateways, rounded up.
    pub p99_ms: Option<f64>,
    pub cores_used: f64,
    pub cores: usize,
    pub rss_bytes: u64,
    pub disk_free_bytes: Option<u64>,
    pub troubles: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CellRow {
    pub cell: CellId,
    pub stage: Stage,
    pub leader: Option<String>,
    pub voters: Vec<String>,
    /// The load does not need it.
    pub rests: bool,
    pub tasks_per_s: u64,
    pub waiting: usize,
    pub cached_bytes: usize,
    pub troubles: Vec<String>,
}

/// What has been heard so far.
#[derive(Default)]
pub struct Gathered {
    sources: BTreeMap<NodeId, Source>,
    /// Summed over the nodes. What a node has added stays when it dies.
    history: BTreeMap<u64, Step>,
}

#[derive(Default)]
struct Source {
    is_asked: bool,
    was_late: bool,
    /// Its steps up to here are in the history.
    through_s: u64,
    /// A digest has only its last step.
    heard: Option<(Time, Result<Digest, String>)>,
}

/// One replica's account of its cell, with the name of its node.
pub type Account<'a> = (&'a str, &'a Status);

impl Gathered {
    /// What to ask a node, and whether to wait for it. `None` if it has yet to answer the last question.
    pub fn ask(&mut self, node: NodeId) -> Option<(Since, bool)> {
        let source = self.sources.entry(node).or_default();
        let was_asked = std::mem::replace(&mut source.is_asked, true);
        (!was_asked).then_some((Since { after_s: source.through_s }, !source.was_late))
    }

    pub fn hear(&mut self, now: Time, node: NodeId, mut answer: Result<Digest, String>, is_prompt: bool) {
        let source = self.sources.entry(node).or_default();
        if let Ok(Digest { steps, .. }) = &mut answer {
            for step in steps.iter().filter(|step| step.at_s > source.through_s) {
                self.history.entry(step.at_s).or_default().add(step);
            }
            *steps = Vec::from_iter(steps.pop());
            source.through_s = steps.last().map_or(source.through_s, |step| step.at_s);
        }
        (source.is_asked, source.was_late, source.heard) = (false, !is_prompt, Some((now, answer)));
    }

    pub fn overview(&mut self, now: Now, map: &ClusterMap, served_by: &str) -> Overview {
        let now_s = now.wall_ms() / 1000;
        self.history.retain(|at_s, _| at_s.abs_diff(now_s) <= SPAN_S);
        self.sources.retain(|&id, _| map.member(id).is_some());

        let words: Vec<_> =
            map.nodes.iter().map(|member| (member, self.last_word(now.time, member.id))).collect();
        let (mut recent, mut accounts) = (Page::default(), BTreeMap::<CellId, Vec<Account>>::new());
        let mut names = Names::default();
        for (member, word) in &words {
            names.0.insert(member.id, (&member.profile.name, word.ok()));
            let Ok(digest) = word else { continue };
            recent.merge(&digest.recent);
            for status in &digest.status.replicas {
                accounts.entry(status.cell).or_default().push((&member.profile.name, status));
            }
        }
        let accounts_of = |cell| accounts.get(&cell).map_or(&[][..], Vec::as_slice);
        let is_led = |cell| newest(accounts_of(cell)).is_some_and(|it| it.role == Role::Leader);

        let mut history: Vec<_> =
            self.history.range(..=now_s).map(|(&at_s, step)| point(at_s, step)).collect();
        // Some nodes were asked just before the last step ended, and their absence would look like a slump.
        if matches!(&history[..], [.., before, last] if last.nodes < before.nodes && now_s < last.at_s + STEP_S)
        {
            history.pop();
        }
        Overview {
            cluster: map.cluster.to_string(),
            served_by: served_by.into(),
            at_ms: now.wall_ms(),
            history,
            nodes: words.iter().map(|&(member, word)| node_row(member, word, &names, is_led)).collect(),
            cells: map
                .cells
                .iter()
                .map(|(&cell, wish)| cell_row(cell, wish.stage, accounts_of(cell), &names, map))
                .collect(),
            migrations: migrations::under_way(map, &names, |cell| newest(accounts_of(cell))),
            recent,
        }
    }

    fn last_word(&self, now: Time, node: NodeId) -> Result<&Digest, &str> {
        match self.sources.get(&node).and_then(|source| source.heard.as_ref()) {
            Some((at, answer)) if now - *at < STALE_AFTER => answer.as_ref().map_err(String::as_str),
            _ => Err("not answering"),
        }
    }
}

/// Each node's name, and its last word if it has been heard from.
#[derive(Default)]
pub struct Names<'a>(BTreeMap<NodeId, (&'a str, Option<&'a Digest>)>);

impl Names<'_> {
    pub fn of(&self, node: NodeId) -> String {
        self.0.get(&node).map_or_else(|| format!("#{node}"), |(name, _)| name.to_string())
    }

    /// A replica knows the other nodes only by their ids, and its words have a list of those.
    fn put_into(&self, words: &str) -> String {
        let named = || {
            let (before, rest) = words.split_once("with ids [")?;
            let (ids, after) = rest.split_once(']')?;
            let names = ids.split(", ").map(|id| Some(self.of(NodeId(id.parse().ok()?))));
            Some(format!("{before}{}{after}", names.collect::<Option<Vec<_>>>()?.join(", ")))
        };
        named().unwrap_or_else(|| words.into())
    }

    fn last_word(&self, node: NodeId) -> Option<&Digest> {
        self.0.get(&node)?.1
    }

    pub fn may_lead(&self, node: NodeId) -> bool {
        self.last_word(node).is_some_and(|word| word.status.shunned_for.is_none())
    }
}

fn newest<'a>(accounts: &[Account<'a>]) -> Option<&'a Status> {
    accounts.iter().map(|&(_, status)| status).max_by_key(|status| (status.term, status.role == Role::Leader))
}

fn point(at_s: u64, step: &Step) -> Point {
    let quantiles = |of: &Latencies| Some([of.within_ms(0.5)?, of.within_ms(0.99)?]);
    Point {
        at_s,
        nodes: step.nodes,
        per_s: step
            .counts
            .iter()
            .map(|(name, &count)| (name.clone(), count as f64 / STEP_S as f64))
            .collect(),
        task_ms: quantiles(&step.task),
        commit_ms: quantiles(&step.commit),
        sync_ms: quantiles(&step.sync),
    }
}

fn round(number: f64) -> f64 {
    (number * 100.0).round() / 100.0
}

fn node_row(
    member: &Member,
    word: Result<&Digest, &str>,
    names: &Names,
    is_led: impl Fn(CellId) -> bool,
) -> NodeRow {
    let (name, zone) = (member.profile.name.clone(), member.profile.zone.clone());
    let admin = asking::address(&member.profile);
    let Digest { status, vitals, steps, .. } = match word {
        Ok(digest) => digest,
        Err(why) => {
            return NodeRow {
                name,
                zone,
                admin,
                state: "silent".into(),
                troubles: vec![why.into()],
                ..NodeRow::default()
            };
        }
    };
    let led = || status.replicas.iter().filter(|replica| replica.role == Role::Leader);
    let state = match (member.draining, status.ready) {
        (true, _) => "draining",
        (false, true) => "ready",
        (false, false) => "catching up",
    };
    let troubles = [
        status
            .waiting_given(is_led)
            .filter(|_| !member.draining)
            .map(|what| format!("waiting for {}", names.put_into(&what))),
        status.shunned_for.map(|ailment| format!("it {}", ailment.remark())),
        (!vitals.etcd_reachable).then(|| "cannot reach etcd".into()),
        vitals
            .disk_bytes
            .filter(|(free, size)| *free < size / LOW_DISK)
            .map(|_| "its disk is nearly full".into()),
    ];
    NodeRow {
        name,
        zone,
        admin,
        state: state.into(),
        build: status.build.id.clone(),
        leads: led().count(),
        replicas: status.replicas.len(),
        tasks_per_s: led().fold(0, |sum, replica| sum.saturating_add(replica.tasks_per_s)),
        sessions: status.sessions,
        p99_ms: steps.last().and_then(|step| step.task.within_ms(0.99)),
        cores_used: round(steps.last().map_or(0.0, |step| step.count(CPU_US) as f64 / (STEP_S as f64 * 1e6))),
        cores: vitals.cores,
        rss_bytes: status.rss_bytes,
        disk_free_bytes: vitals.disk_bytes.map(|(free, _)| free),
        troubles: troubles.into_iter().flatten().chain(status.conditions.strains.iter().cloned()).collect(),
    }
}

/// The trouble of a cell with these voters, if they are too few.
pub fn shortfall(voters: &[NodeId], wanted: usize) -> Option<String> {
    (1..wanted).contains(&voters.len()).then(|| format!("only {} of {wanted} replicas", voters.len()))
}

/// The trouble of a cell whose most overdue timer has been due for this long, if that is a second or more.
pub fn lateness(timers_late_ms: u64) -> Option<String> {
    (timers_late_ms >= 1000).then(|| format!("timers are {} s late", timers_late_ms / 1000))
}

fn cell_row(cell: CellId, stage: Stage, accounts: &[Account], names: &Names, map: &ClusterMap) -> CellRow {
    let best = newest(accounts);
    let (leader, voters) = (best.and_then(|best| best.leader), best.map_or(&[][..], |best| &best.voters));
    let missing = if best.is_none() { "no word from any replica" } else { "no leader" };
    let is_missed = leader.is_none() && stage != Stage::Founding;
    let mut troubles = Vec::from_iter(is_missed.then(|| missing.to_string()));
    troubles.extend(shortfall(voters, map.wanted_replicas()));
    let unheard = voters.iter().filter(|&&node| names.last_word(node).is_none());
    troubles.extend(unheard.map(|&node| format!("no word from {}", names.of(node))));
    troubles.extend(best.and_then(|best| lateness(best.timers_late_ms)));
    let is_led = best.is_some_and(|best| best.role == Role::Leader);
    troubles.extend(
        accounts
            .iter()
            .filter_map(|(node, it)| Some(format!("{node}: {}", names.put_into(it.trouble_given(is_led)?)))),
    );
    let (tasks_per_s, waiting, cached_bytes) =
        best.map(|best| (best.tasks_per_s, best.waiting, best.cached_bytes)).unwrap_or_default();
    let (leader, voters) =
        (leader.map(|node| names.of(node)), voters.iter().map(|&node| names.of(node)).collect());
    let rests = best.is_some_and(|best| best.rests);
    CellRow { cell, stage, leader, voters, rests, tasks_per_s, waiting, cached_bytes, troubles }
}
