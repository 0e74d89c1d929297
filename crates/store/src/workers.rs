//! The store's threads. Each kind of work has its own, so that a quick request never waits for a slow one.
//!
//! The queues have no limit of their own: a replica has few writes outstanding, and
//! its loads are bounded by the tasks that it admits.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, iter};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded, select_biased, unbounded};
use unzoned_base::Key;
use unzoned_wire::CellId;
use unzoned_wire::disk::{Checkpoint, CheckpointJob, DiskReply, DiskRequest, Garbage, Stored};

use crate::alarm::Alarm;
use crate::disk::Caller;
use crate::engines::Engines;
use crate::log::Change;
use crate::preserved::preserve;
use crate::progress::{self, Progress};
use crate::scrub::Scrub;
use crate::{Fault, Options};

/// A reader with more loads waiting holds its answers back for this long, and wakes each cell once for all.
const GATHER: Duration = Duration::from_micros(200);
/// A group stops growing here, which keeps it far below the most that the engine takes in one write.
const GROUP_BYTES: usize = 8 << 20;
/// How often the objects are looked at while nothing is written. A reader may have let go of a file that is garbage.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Warming rests for this many times as long as it has worked. Most of its time goes to touching fresh memory.
const WARMING_RESTS: u32 = 2;
const LONGEST_REST: Duration = Duration::from_millis(250);

enum Read {
    Log { indexes: Range<u64>, max_bytes: usize },
    Load { ticket: u64, key: Key },
    Scan { ticket: u64, after: Option<Key>, max_bytes: usize },
    List { ticket: u64, slots: Range<u32>, enough: usize },
}

struct Warming {
    keys: Vec<Key>,
    max_bytes: usize,
}

enum Write {
    Checkpoint(Box<CheckpointJob>),
    Stage { first: bool, objects: Vec<(Key, Stored)> },
    Install(Checkpoint),
}

/// The threads end when every clone of this has been dropped.
#[derive(Clone)]
pub(crate) struct Queues {
    log: Sender<(Caller, Change)>,
    loads: Sender<(Caller, Read)>,
    scans: Sender<(Caller, Read)>,
    warmings: Sender<(Caller, Warming)>,
    writes: Sender<(Caller, Write)>,
    copies: Sender<(Caller, String)>,
    garbage: Sender<Garbage>,
    chores: Chores,
    _open: Sender<Infallible>,
}

impl Queues {
    pub(crate) fn push(&self, caller: Caller, request: DiskRequest) {
        match request {
            DiskRequest::Append(append) => send(&self.log, caller, Change::Append(append)),
            DiskRequest::Truncate { before } => send(&self.log, caller, Change::Truncate { before }),
            DiskRequest::ReadLog { indexes, max_bytes } => {
                send(&self.scans, caller, Read::Log { indexes, max_bytes })
            }
            DiskRequest::Load { ticket, key } => send(&self.loads, caller, Read::Load { ticket, key }),
            DiskRequest::Warm { keys, max_bytes } => {
                send(&self.warmings, caller, Warming { keys, max_bytes })
            }
            DiskRequest::Scan { ticket, after, max_bytes } => {
                send(&self.scans, caller, Read::Scan { ticket, after, max_bytes });
            }
            DiskRequest::List { ticket, slots, enough } => {
                send(&self.scans, caller, Read::List { ticket, slots, enough })
            }
            DiskRequest::Checkpoint(job) => send(&self.writes, caller, Write::Checkpoint(Box::new(job))),
            DiskRequest::Stage { first, objects } => {
                send(&self.writes, caller, Write::Stage { first, objects })
            }
            DiskRequest::Install(checkpoint) => send(&self.writes, caller, Write::Install(checkpoint)),
            DiskRequest::Preserve { name } => send(&self.copies, caller, name),
            DiskRequest::Free(garbage) => drop(self.garbage.send(garbage)),
        }
    }

    pub(crate) fn tidy_up(&self) {
        self.chores.wake();
    }
}

fn send<T>(queue: &Sender<(Caller, T)>, caller: Caller, work: T) {
    // Nobody listens after a fault, and then nothing is to be answered.
    let _ = queue.send((caller, work));
}

/// Wakes a thread that gives back disk space.
#[derive(Clone)]
struct Chores(Sender<()>);

impl Chores {
    fn wake(&self) {
        let _already_awake = self.0.try_send(());
    }
}

pub(crate) struct Thread {
    pub(crate) handle: JoinHandle<()>,
    /// If requests wait for it: what it does, in an operator's words.
    pub(crate) duty: Option<&'static str>,
    pub(crate) progress: Arc<Progress>,
}

#[derive(Clone)]
struct Worker {
    engines: Arc<Engines>,
    alarm: Arc<Alarm>,
}

pub(crate) fn start(
    engines: &Arc<Engines>,
    alarm: &Arc<Alarm>,
    options: &Options,
) -> io::Result<(Queues, Vec<Thread>)> {
    let worker = Worker { engines: engines.clone(), alarm: alarm.clone() };
    let (log, changes) = unbounded();
    let (loads, waiting_loads) = unbounded();
    let (scans, waiting_scans) = unbounded();
    let (warmings, waiting_warmings) = unbounded();
    let (writes, waiting_writes) = unbounded();
    let (copies, waiting_copies) = unbounded();
    let (chores, woken) = bounded(1);
    let (upkeep, written) = bounded(1);
    let (garbage, to_free) = unbounded();
    let (_open, closed) = bounded(0);
    let (scrub, closed_for_scrub) = (Scrub::new(options), closed.clone());
    let queues =
        Queues { log, loads, scans, warmings, writes, copies, garbage, chores: Chores(chores), _open };

    let after_log = queues.chores.clone();
    let for_copies = options.clone();
    let mut threads = vec![
        worker
            .spawn("store-log", Some("writing the log"), move |worker| worker.append(&changes, &after_log))?,
        worker.spawn("store-preserve", Some("copying a replica"), move |worker| {
            worker.preserve(&waiting_copies, &for_copies)
        })?,
        worker.spawn("store-warm", None, move |worker| worker.warm(&waiting_warmings))?,
        worker.spawn("store-tidy", None, move |worker| worker.tidy(&woken))?,
        worker.spawn("store-compact", None, move |worker| worker.compact(&written, &closed))?,
        worker.spawn("store-scrub", None, move |worker| worker.scrub(&closed_for_scrub, scrub))?,
        worker.spawn("store-free", None, move |_| {
            to_free.into_iter().for_each(drop);
            Ok(())
        })?,
    ];
    for _ in 0..options.writers.max(1) {
        let (writes, chores) = (waiting_writes.clone(), [queues.chores.clone(), Chores(upkeep.clone())]);
        threads.push(
            worker.spawn("store-write", Some("writing objects"), move |worker| {
                worker.write(&writes, &chores)
            })?,
        );
    }
    for _ in 0..options.readers.max(1) {
        let (loads, scans) = (waiting_loads.clone(), waiting_scans.clone());
        threads.push(
            worker.spawn("store-read", Some("reading objects"), move |worker| worker.read(&loads, &scans))?,
        );
    }
    queues.tidy_up();
    Ok((queues, threads))
}

impl Worker {
    fn spawn(
        &self,
        name: &str,
        duty: Option<&'static str>,
        run: impl FnOnce(&Worker) -> Result<(), Fault> + Send + 'static,
    ) -> io::Result<Thread> {
        let (worker, progress) = (self.clone(), Arc::<Progress>::default());
        let own = progress.clone();
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            progress::adopt(own);
            // The outer guard is for a panic in a reply's callback. A fault has been reported already.
            let _ = worker.alarm.guard(|| Ok(run(&worker)));
        })?;
        Ok(Thread { handle, duty, progress })
    }

    /// Group commit: whatever arrived during the last sync shares the next write and the next sync.
    fn append(&self, changes: &Receiver<(Caller, Change)>, chores: &Chores) -> Result<(), Fault> {
        let log = &self.engines.log;
        let mut group = Vec::new();
        for first in changes {
            progress::advance();
            let mut bytes = 0;
            for (caller, change) in iter::once(first).chain(changes.try_iter()) {
                bytes += change.bytes();
                group.push((caller, change));
                if bytes >= GROUP_BYTES {
                    break;
                }
            }
            self.alarm.guard(|| log.write(group.iter().map(|(caller, change)| (caller.cell(), change))))?;
            group.retain(|(_, change)| matches!(change, Change::Append(_)));
            group.drain(..).try_for_each(|(caller, _)| self.reply(caller, DiskReply::Appended))?;
            if log.wants_purge() {
                chores.wake();
            }
            progress::rest();
        }
        Ok(())
    }

    fn read(&self, loads: &Receiver<(Caller, Read)>, scans: &Receiver<(Caller, Read)>) -> Result<(), Fault> {
        let mut answers = Vec::new();
        // A task is waiting for each load, so they go first.
        while let Ok(first) = select_biased! { recv(loads) -> load => load, recv(scans) -> scan => scan } {
            let began = Instant::now();
            for (caller, read) in iter::once(first).chain(loads.try_iter()) {
                progress::advance();
                answers.push((self.serve(caller.cell(), read)?, caller));
                if began.elapsed() >= GATHER {
                    break;
                }
            }
            answers.drain(..).try_for_each(|(reply, caller)| self.reply(caller, reply))?;
            progress::rest();
        }
        Ok(())
    }

    fn serve(&self, cell: CellId, read: Read) -> Result<DiskReply, Fault> {
        let objects = &self.engines.objects;
        self.alarm.guard(|| match read {
            Read::Log { indexes, max_bytes } => Ok(DiskReply::LogRead {
                first: indexes.start,
                entries: self.engines.log.read_some(cell, indexes, max_bytes)?,
            }),
            Read::Load { ticket, key } => {
                Ok(DiskReply::Loaded { ticket, stored: objects.load(cell, &key)?, key })
            }
            Read::List { ticket, slots, enough } => objects
                .list(cell, slots, enough)
                .map(|(slots, keys)| DiskReply::Listed { ticket, slots, keys }),
            Read::Scan { ticket, after, max_bytes } => {
                Ok(DiskReply::Scanned { ticket, objects: objects.scan(cell, after.as_ref(), max_bytes)? })
            }
        })
    }

    fn warm(&self, warmings: &Receiver<(Caller, Warming)>) -> Result<(), Fault> {
        for (caller, Warming { keys, max_bytes }) in warmings {
            let began = Instant::now();
            let objects =
                self.alarm.guard(|| self.engines.objects.load_many(caller.cell(), &keys, max_bytes))?;
            let took = began.elapsed();
            self.reply(caller, DiskReply::Warmed(objects))?;
            thread::sleep((WARMING_RESTS * took).min(LONGEST_REST));
        }
        Ok(())
    }

    fn write(&self, writes: &Receiver<(Caller, Write)>, chores: &[Chores]) -> Result<(), Fault> {
        let store = &self.engines.objects;
        for (caller, write) in writes {
            progress::advance();
            let cell = caller.cell();
            let reply = self.alarm.guard(|| match write {
                Write::Checkpoint(job) => store.checkpoint(cell, &job).map(DiskReply::Checkpointed),
                Write::Stage { first, objects } => {
                    store.stage(cell, first, objects).map(|()| DiskReply::Staged)
                }
                Write::Install(checkpoint) => store.install(cell, &checkpoint).map(|()| DiskReply::Installed),
            })?;
            self.reply(caller, reply)?;
            chores.iter().for_each(Chores::wake);
            progress::rest();
        }
        Ok(())
    }

    fn preserve(&self, copies: &Receiver<(Caller, String)>, options: &Options) -> Result<(), Fault> {
        for (caller, name) in copies {
            progress::advance();
            self.alarm.guard(|| preserve(&self.engines, options, caller.cell(), &name))?;
            self.reply(caller, DiskReply::Preserved)?;
            progress::rest();
        }
        Ok(())
    }

    fn tidy(&self, woken: &Receiver<()>) -> Result<(), Fault> {
        let Engines { log, objects, .. } = &*self.engines;
        let closing = || woken.try_recv().is_err_and(|error| error.is_disconnected());
        let step = || self.alarm.guard(|| log.purge(&objects.leeway).and_then(|()| objects.sweep()));
        while woken.recv().is_ok() {
            while step()? && !closing() {}
        }
        Ok(())
    }

    fn scrub(&self, closed: &Receiver<Infallible>, mut scrub: Scrub) -> Result<(), Fault> {
        let Engines { objects, is_scrubbed, .. } = &*self.engines;
        let mut pause = scrub.first_pause();
        while closed.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            pause =
                self.alarm.guard(|| scrub.step(objects, || is_scrubbed.store(true, Ordering::Release)))?;
        }
        Ok(())
    }

    fn compact(&self, written: &Receiver<()>, closed: &Receiver<Infallible>) -> Result<(), Fault> {
        let (objects, mut pause) = (&self.engines.objects, Duration::ZERO);
        let is_open = || closed.try_recv().is_err_and(|error| error.is_empty());
        while written.recv_timeout(pause) != Err(RecvTimeoutError::Disconnected) && is_open() {
            let has_more = self.alarm.guard(|| objects.keep_up(is_open))?;
            pause = if has_more { Duration::ZERO } else { UPKEEP_INTERVAL };
        }
        Ok(())
    }

    fn reply(&self, caller: Caller, reply: DiskReply) -> Result<(), Fault> {
        self.alarm.check().map(|()| caller.reply(reply))
    }
}
