//! The nodes' share of backups and restores: the production jobs, each of which dies with its process.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_channel::oneshot;
use futures_util::future::{Either, pending, select};
use unzoned_api::Key;
use unzoned_backup::{Answer, Call, Dispatch, InMemory, Jobs, Place, Reach, Site, Snapshot, Written};
use unzoned_cell::disk::{Checkpoint, Stored};
use unzoned_cell::query::{Query, Reply};
use unzoned_cell::{CellId, Layout, NodeId};

use crate::Cluster;
use crate::disk::{Noted, Volume};
use crate::env::Life;
use crate::tools::{TIMEOUT, Terminal, journey};

/// What the jobs of all nodes have.
#[derive(Default)]
pub struct Workshops {
    jobs: BTreeMap<(NodeId, Life), Jobs>,
    /// The folders that all nodes share.
    folders: Vec<InMemory>,
}

impl Terminal {
    /// Lets the nodes see the folder.
    pub fn share(&self, folder: &InMemory) -> Place {
        let folders = &mut self.workshops().folders;
        folders.push(folder.clone());
        Place::Disk((folders.len() - 1).to_string().into())
    }

    /// Takes a call or an answer on its way. If that is lost, it never returns.
    async fn travel(&self) {
        match self.visit(|cluster| journey(&mut cluster.env, cluster.network.weather)).await {
            Some(delay) => self.sleep(Duration::from_micros(delay)).await,
            None => pending().await,
        }
    }

    async fn within<T>(&self, time: Duration, answer: oneshot::Receiver<T>) -> Option<T> {
        match select(answer, pin!(self.sleep(time))).await {
            Either::Left((answer, _)) => answer.ok(),
            Either::Right(_) => None,
        }
    }
}

impl Dispatch for Terminal {
    async fn call(&self, node: NodeId, call: &Call) -> Option<Answer> {
        let life = self.visit(move |cluster| cluster.node(node).machine.life).await;
        let (process, call, (asker, answer)) =
            (Process { terminal: self.clone(), node, life }, call.clone(), oneshot::channel());
        // It may arrive long after the tool has given up on it.
        self.spawn(async move {
            process.terminal.travel().await;
            let answer = process.serve(call).await;
            process.terminal.travel().await;
            _ = asker.send(answer);
        });
        self.within(Duration::from_micros(TIMEOUT), answer).await
    }
}

#[derive(Clone)]
struct Process {
    terminal: Terminal,
    node: NodeId,
    life: Life,
}

impl Process {
    async fn serve(&self, call: Call) -> Answer {
        self.run_on().await;
        let (answer, new) =
            self.terminal.workshops().jobs.entry((self.node, self.life)).or_default().handle(call);
        if let Some(job) = new {
            let site = self.clone();
            self.terminal.spawn(async move { job.run(&site).await });
        }
        let answer = self.terminal.within(Duration::from_micros(TIMEOUT / 2), answer).await;
        self.run_on().await;
        answer.unwrap_or(Answer::Working)
    }

    /// Waits while the process is paused, and for ever if it is dead.
    async fn run_on(&self) {
        let Process { node, life, .. } = *self;
        let look = move |cluster: &mut Cluster| {
            let node = cluster.node(node);
            (node.machine.life == life && node.vitals.process.is_some()).then(|| node.vitals.is_running())
        };
        loop {
            match self.terminal.visit(look).await {
                Some(true) => return,
                Some(false) => self.terminal.sleep(Duration::from_millis(50)).await,
                None => pending().await,
            }
        }
    }

    async fn read<T: Default + 'static>(&self, cell: CellId, read: fn(&Volume) -> T) -> T {
        self.run_on().await;
        let node = self.node;
        let read = move |cluster: &mut Cluster| cluster.node(node).machine.disk.volumes.get(&cell).map(read);
        self.terminal.visit(read).await.unwrap_or_default()
    }
}

impl Reach for Process {
    async fn layout(&self) -> Option<Layout> {
        self.run_on().await;
        let node = self.node;
        self.terminal
            .visit(move |cluster| cluster.node(node).machine.disk.map.as_ref().map(|map| map.layout()))
            .await
    }

    async fn ask(&self, node: NodeId, cell: CellId, query: &Query) -> Option<Reply> {
        self.run_on().await;
        self.terminal.ask(node, cell, query).await
    }

    async fn sleep(&self, time: Duration) {
        self.terminal.sleep(time).await;
    }

    fn now(&self) -> Duration {
        self.terminal.now()
    }

    fn name(&self, node: NodeId) -> String {
        self.terminal.name(node)
    }

    fn tell(&self, news: &str) {
        self.terminal.tell(news);
    }
}

impl Site for Process {
    type Snapshot = Frozen;
    type Written = WrittenKeys;
    type Folder = InMemory;

    fn reach(&self) -> &impl Reach {
        self
    }

    async fn ask_here(&self, cell: CellId, query: Query) -> Reply {
        // A real snapshot is just its checkpoint. Here a crash leaves objects of a later one, which the log must reach first.
        let begun = self.read(cell, |volume| volume.last_checkpoint_begun).await;
        let reply = self.terminal.ask_locally((self.node, self.life), cell, query).await;
        let is_early = |reply: &Reply| matches!(reply, Reply::Reached { index, .. } if *index < begun);
        reply.filter(|reply| !is_early(reply)).unwrap_or(Reply::Later { leader: None })
    }

    async fn snapshot(&self, cell: CellId) -> Frozen {
        let (checkpoint, objects) = self.read(cell, Volume::contents).await;
        Frozen { checkpoint, objects }
    }

    async fn note_written(&self, cell: CellId) -> WrittenKeys {
        self.run_on().await;
        let (node, ours) = (self.node, Noted::default());
        let theirs = ours.clone();
        let begin = move |cluster: &mut Cluster| {
            cluster.node_mut(node).machine.disk.volumes.get_mut(&cell).map(|it| it.noted.push(theirs))
        };
        self.terminal.visit(begin).await;
        WrittenKeys(ours)
    }

    fn open(&self, place: &Place) -> Result<InMemory> {
        Ok(self.terminal.workshops().folders[place.to_string().parse::<usize>()?].clone())
    }
}

struct WrittenKeys(Noted);

impl Written for WrittenKeys {
    async fn keys(&self, from_index: u64) -> Option<Vec<Key>> {
        let noted = self.0.lock().unwrap();
        let later = noted.iter().filter(|it| *it.1 >= from_index).map(|it| it.0.clone());
        (Arc::strong_count(&self.0) > 1).then(|| later.collect())
    }
}

struct Frozen {
    checkpoint: Option<Checkpoint>,
    objects: BTreeMap<Key, Stored>,
}

impl Snapshot for Frozen {
    fn checkpoint(&self) -> Result<Option<Checkpoint>> {
        Ok(self.checkpoint.clone())
    }

    fn load(&self, keys: &[&Key]) -> Result<Vec<Option<Stored>>> {
        assert!(keys.is_sorted_by_key(|key| (key.slot(), key.as_str())), "a real store would miss some");
        Ok(keys.iter().map(|&key| self.objects.get(key).cloned()).collect())
    }

    /// It takes each object for a KiB, so that even a small cell has many steps.
    fn scan(
        &self,
        after: Option<&Key>,
        max_bytes: usize,
        is_wanted: &dyn Fn(&Key) -> bool,
    ) -> Result<Vec<(Key, Option<Stored>)>> {
        let rest =
            self.objects.range::<Key, _>((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let named = rest.map(|(key, stored)| (key.clone(), is_wanted(key).then(|| stored.clone())));
        Ok(named.take(1 + (max_bytes >> 10)).collect())
    }
}
