//! Which tasks must come before which. A serial order exists exactly if this graph has no cycle.

use std::fmt::Write;

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::lists::Lists;
use crate::{Anomaly, Answer, Concern, History, Key, Mark};

/// Why one task precedes another.
#[derive(Clone, Copy)]
pub(crate) enum Reason<'a> {
    AppendedFirst(&'a Key),
    WasRead(&'a Key),
    Missed(&'a Key),
    Repeated,
    RealTime,
    Session,
}

/// Node `n` is the history's task `n`. The nodes after those are instants.
pub(crate) struct Graph<'a> {
    history: &'a History,
    edges: DiGraph<(), Reason<'a>>,
}

impl<'a> Graph<'a> {
    /// The order that the lists and the clock demand.
    pub fn of(history: &'a History) -> Result<Graph<'a>, Anomaly> {
        let mut graph = Graph { history, edges: DiGraph::new() };
        for _ in &history.tasks {
            graph.edges.add_node(());
        }
        graph.add_dependencies(&Lists::of(history)?)?;
        graph.add_real_time();
        Ok(graph)
    }

    pub fn add(&mut self, before: usize, after: usize, reason: Reason<'a>) {
        if before != after {
            self.edges.add_edge(NodeIndex::new(before), NodeIndex::new(after), reason);
        }
    }

    fn add_dependencies(&mut self, lists: &Lists<'a>) -> Result<(), Anomaly> {
        let tasks = &self.history.tasks;
        let by_mark: FxHashMap<Mark, usize> = tasks.iter().enumerate().map(|(n, t)| (t.mark, n)).collect();
        let mut placed = FxHashSet::default();
        for (&key, list) in &lists.0 {
            let mut last = None;
            for &mark in list.values() {
                let Some(&writer) = by_mark.get(&mark) else {
                    return Concern::Serializability
                        .broken(format!("{key} holds {mark}, which no task wrote"));
                };
                placed.insert((key, mark));
                if let Some(last) = last.replace(writer) {
                    self.add(last, writer, Reason::AppendedFirst(key));
                }
            }
        }

        // An append that nobody saw must follow every read of its list that left nothing out.
        let mut unseen: FxHashMap<&Key, Vec<usize>> = FxHashMap::default();
        let seen: FxHashSet<Mark> = placed.iter().map(|&(_, mark)| mark).collect();
        for (n, task) in tasks.iter().enumerate() {
            let appends = match task.own_reply() {
                Some(reply) => &reply.appends,
                None if seen.contains(&task.mark) => &task.intends,
                None => continue,
            };
            for key in appends.iter().filter(|&key| !placed.contains(&(key, task.mark))) {
                unseen.entry(key).or_default().push(n);
            }
        }
        let gapless = |key: &Key| lists.0[key].keys().enumerate().take_while(|&(n, &at)| n == at).count();
        let known: FxHashMap<&Key, usize> = lists.0.keys().map(|&key| (key, gapless(key))).collect();

        for (n, task) in tasks.iter().enumerate() {
            for read in task.reads() {
                let (key, list) = (&read.key, &lists.0[&read.key]);
                if let Some((_, mark)) = list.range(..read.end()).next_back() {
                    if *mark == task.mark {
                        return Concern::Serializability.broken(format!("{task} found itself in {key}"));
                    }
                    self.add(by_mark[mark], n, Reason::WasRead(key));
                }
                if let Some((_, mark)) = list.range(read.end()..).next() {
                    self.add(n, by_mark[mark], Reason::Missed(key));
                }
                if read.end() <= known[key] {
                    for &writer in unseen.get(key).into_iter().flatten() {
                        self.add(n, writer, Reason::Missed(key));
                    }
                }
            }
            if let Some(Answer::Committed(reply)) = task.outcome().map(|heard| &heard.answer)
                && let Some(&first) = by_mark.get(&reply.mark)
            {
                self.add(first, n, Reason::Repeated);
            }
        }
        Ok(())
    }

    /// A chain of instants stands for all the pairs of tasks that did not overlap, with linearly many edges.
    fn add_real_time(&mut self) {
        let tasks = self.history.tasks.iter().enumerate();
        let mut ends: Vec<_> = tasks.clone().filter_map(|(n, task)| Some((task.outcome()?.at, n))).collect();
        ends.sort_unstable();
        let first = self.edges.node_count();
        for (rank, &(_, task)) in ends.iter().enumerate() {
            let instant = self.edges.add_node(()).index();
            self.add(task, instant, Reason::RealTime);
            if rank > 0 {
                self.add(instant - 1, instant, Reason::RealTime);
            }
        }
        for (n, task) in tasks {
            if let Some(rank) = ends.partition_point(|&(end, _)| end < task.began()).checked_sub(1) {
                self.add(first + rank, n, Reason::RealTime);
            }
        }
    }

    /// A short cycle, in words, if there is any.
    pub fn cycle(&self) -> Option<String> {
        let tangle = kosaraju_scc(&self.edges).into_iter().find(|nodes| nodes.len() > 1)?;
        let is_task = |node: NodeIndex| node.index() < self.history.tasks.len();
        let around = |start: NodeIndex| {
            let closes = |node| self.edges.contains_edge(node, start);
            let cost = |edge: petgraph::graph::EdgeReference<'_, _>| {
                usize::from(is_task(petgraph::visit::EdgeRef::target(&edge)))
            };
            astar(&self.edges, start, closes, cost, |_| 0)
        };
        let (_, path) = tangle.into_iter().filter(|&node| is_task(node)).take(64).filter_map(around).min()?;

        let mut words = String::from("no order fits these tasks:");
        for (step, &node) in path.iter().enumerate().filter(|&(_, &node)| is_task(node)) {
            let edge = self.edges.find_edge(node, path[(step + 1) % path.len()])?;
            let why = match self.edges[edge] {
                Reason::AppendedFirst(key) => format!("appended to {key} before"),
                Reason::WasRead(key) => format!("was seen in {key} by"),
                Reason::Missed(key) => format!("read {key} without seeing"),
                Reason::Repeated => "gave its reply to".into(),
                Reason::RealTime => "was answered before the sending of".into(),
                Reason::Session => "comes in its session before".into(),
            };
            write!(words, "\n  {} {why}", self.history.tasks[node.index()]).ok()?;
        }
        Some(words + "\n  the first of them")
    }
}
