//! An open data folder, as a node sees it.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use unzoned_wire::disk::{DiskReply, MapWrite, Milestone, Recovered};
use unzoned_wire::{CellId, Latencies, LostWrites};

use crate::alarm::Alarm;
use crate::disk::Tenant;
use crate::engines::Engines;
use crate::folder::Folder;
use crate::lineage::{CaughtUp, History, Loss};
use crate::workers::{self, Queues, Thread};
use crate::{
    DEFAULT_PROOF_DIR, Disk, Doubt, Fault, Identity, ObjectBytes, OpenError, PRESERVED, Snapshot, opening,
    preserved,
};

/// A replica starts with so much of its log from before its checkpoint. What it had kept for others may not fit in memory.
const EARLIER_LOG_BYTES: usize = 8 << 20;

/// Where a store is, and how much it may use. The sizes are for all of its cells together.
#[derive(Clone, Debug)]
pub struct Options {
    pub dir: PathBuf,
    pub identity: Identity,
    /// For copies of replicas. Keep it outside `dir`, if that may be set aside as a whole.
    pub preserved_dir: PathBuf,
    /// A folder on a tmpfs, for the note that proves to the next start that the disk is current.
    pub proof_dir: PathBuf,
    /// Without this, any note in that folder is removed, and every start has a new lineage.
    pub proves: bool,
    /// etcd keeps its milestones, and it gives none until [`Store::note_checked`].
    pub awaits_check: bool,
    /// What the folder's cluster map was made from, oldest first, unless a build of format 9 has saved that map. It tells a
    /// milestone of an earlier format from one that the folder has outlived.
    pub earlier_maps: Vec<MapWrite>,
    /// The size of a file of objects. Garbage is collected, and the scrub reads, this much at a time.
    pub file_bytes: u64,
    /// The hypervisor's count of the times that this machine was resumed. To the note, each is a reboot.
    pub generation: u64,
    /// The pause before each scrub, which reads every file of objects to find damage that nobody has met yet.
    pub scrub_pause: Duration,
    /// The first scrub has no pause before it, and takes half of the disk's time.
    pub scrubs_at_once: bool,
    /// Some of its data has no other replica. A store that is damaged, or whose log is short, is then refused as it is.
    pub is_only_copy: bool,
    /// How far the log grows before its oldest files are deleted. Entries that are still needed by then are
    /// written a second time, if they are few. So it should exceed what the cells log between checkpoints.
    pub log_bytes: u64,
    /// How many threads load objects.
    pub readers: usize,
    /// How many cells can write a checkpoint at once.
    pub writers: usize,
    /// Makes each sync of the log take this much longer, to simulate a slower disk.
    pub sync_delay: Option<RangeInclusive<Duration>>,
}

impl Options {
    pub fn new(dir: impl Into<PathBuf>, identity: Identity) -> Options {
        let dir = dir.into();
        Options {
            preserved_dir: dir.join(PRESERVED),
            dir,
            identity,
            proof_dir: DEFAULT_PROOF_DIR.into(),
            proves: true,
            awaits_check: false,
            earlier_maps: Vec::new(),
            file_bytes: 32 << 20,
            generation: 0,
            scrub_pause: Duration::from_secs(600),
            scrubs_at_once: false,
            is_only_copy: false,
            log_bytes: 1 << 30,
            readers: 3,
            writers: 2,
            sync_delay: None,
        }
    }
}

/// Totals since the store was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Bytes really written to the log's files, with framing and with entries copied forward.
    pub wal_bytes: u64,
    pub wal_syncs: u64,
    /// Of writing one group of entries, and syncing it.
    pub sync_latencies: Latencies,
}

/// An open data folder. Share it with an `Arc`. Dropping it finishes the writes that were submitted, stops
/// its threads and unlocks the folder, so do not drop it from one of its own callbacks.
pub struct Store {
    // Dropped in this order: the threads end once the queues are gone, and the lock outlasts the engines.
    tenants: Tenants,
    queues: Queues,
    threads: Threads,
    engines: Arc<Engines>,
    alarm: Arc<Alarm>,
    _folder: Arc<Folder>,
}

impl Store {
    /// Blocks. Damaged data is set aside, and the store then starts empty, unless it [is the only copy](Options::is_only_copy).
    ///
    /// `on_fault` is called at most once, from any thread; after it nothing more is answered.
    pub fn open(
        options: Options,
        on_fault: impl Fn(Fault) + Send + Sync + 'static,
    ) -> Result<Store, OpenError> {
        let copies = options.preserved_dir.clone();
        let store = Store::open_quietly(options, on_fault)?;
        preserved::take_stock(&copies).map_err(|error| OpenError::io(&copies, error))?;
        store.engines.verdict.log();
        Ok(store)
    }

    /// Says nothing of its lineage, and leaves `preserved_dir` alone.
    pub(crate) fn open_quietly(
        options: Options,
        on_fault: impl Fn(Fault) + Send + Sync + 'static,
    ) -> Result<Store, OpenError> {
        let folder = Arc::new(Folder::claim(&options.dir, &options.identity)?);
        let engines = Arc::new(opening::open(&folder, &options)?);
        let alarm = Arc::new(Alarm::new(folder.clone(), engines.synced.clone(), on_fault));
        let (queues, threads) = workers::start(&engines, &alarm, &options)
            .map_err(|error| OpenError::io(folder.root(), error))?;
        let tenants = Tenants::default();
        Ok(Store { tenants, queues, threads: Threads(threads), engines, alarm, _folder: folder })
    }

    /// Whether some of its data has no other replica by now. Each write of the log then takes a second sync, by which a later
    /// start knows if that write has been lost. Never waits for the disk.
    pub fn set_only_copy(&self, is_only_copy: bool) {
        self.engines.log.receipts.want(is_only_copy);
    }

    /// Why this start could not prove that the disk is current, and so has a new lineage.
    pub fn doubt(&self) -> Option<&Doubt> {
        self.engines.verdict.doubt.as_ref()
    }

    /// It changes while the store is open only if it is withdrawn.
    pub fn lineage(&self) -> u64 {
        self.engines.synced.witness.lineage()
    }

    /// How far the disk has got, for somebody else to remember. `None` if no note is kept, or while it [awaits a
    /// check](Options::awaits_check).
    pub fn milestone(&self) -> Option<Milestone> {
        self.engines.synced.witness.milestone()
    }

    /// Judges a milestone that the store does not remember giving. One that is not from its past shows a loss, and ends a
    /// proof. A lineage that has only just been drawn has nothing to be withdrawn for. Nor has any for a cell of which the disk
    /// has nothing: its replica may have moved away before this disk came, and an empty one is never relied on.
    pub fn hear_of(&self, witnessed: &Milestone) -> Result<(), Fault> {
        let (witness, mut loss) = (&self.engines.synced.witness, self.engines.loss.lock());
        // A process that was resumed with its machine may find a milestone of its own successors.
        let has_a_past =
            self.doubt().is_none() || witness.has_testified() || witnessed.lineage == self.lineage();
        self.alarm.guard(|| {
            let cells = self.engines.cells();
            let is_loss = self.engines.log.amend(|history| {
                Ok(witness.hear_of(witnessed, history, &mut loss, |cell| cells.contains(cell))?)
            })?;
            if has_a_past && (is_loss || witness.is_superseded_by(witnessed)) {
                witness.withdraw(self.lineage())?;
            }
            Ok(())
        })
    }

    /// Says that etcd has been asked, and that [`Store::hear_of`] has been given whatever it had.
    pub fn note_checked(&self) {
        self.engines.synced.witness.note_checked();
    }

    /// From now on, what the node has logged of these cells in other folders is not held against this one, unless their groups
    /// may be of old disks. It may wait for the disk.
    pub fn note_caught_up(&self, replicas: &[CaughtUp]) -> Result<(), Fault> {
        let (witness, log) = (&self.engines.synced.witness, &self.engines.log);
        if !log.with_history(|history| replicas.iter().any(|it| history.is_news(it, witness.run()))) {
            return Ok(());
        }
        let loss = self.engines.loss.lock();
        self.alarm.guard(|| {
            let ends = self.engines.ends()?;
            log.amend(|history| {
                for &replica in replicas {
                    // Without etcd it cannot know whether it lacks writes.
                    let needs_mending = loss.is_lost(replica.cell) || !witness.is_checked();
                    if let Some(&end) = ends.get(&replica.cell)
                        && history.is_news(&replica, witness.run())
                    {
                        history.note_caught_up(replica, witness.run(), end, needs_mending);
                    }
                }
                Ok(())
            })
        })
    }

    fn amend_history(&self, loss: &mut Loss, change: fn(&mut History)) -> Result<(), Fault> {
        let change = |history: &mut History| {
            change(history);
            loss.follow(history);
            Ok(())
        };
        self.alarm.guard(|| self.engines.log.amend(change))
    }

    /// The disk has lost something that it answered for under this lineage.
    pub fn withdraw(&self, lineage: u64) -> Result<(), Fault> {
        let mut loss = self.engines.loss.lock();
        if lineage != self.lineage() {
            return Ok(());
        }
        self.alarm.guard(|| {
            loss.record(true)?;
            self.engines.synced.witness.withdraw(lineage)
        })
    }

    /// Whether the disk is known to lack writes of this cell that it had synced. That is so before the lineage changes for it, and
    /// stays so through restarts, until [`Store::review_loss`] ends it.
    pub fn has_lost_writes(&self, cell: CellId) -> bool {
        self.engines.loss.lock().is_lost(cell)
    }

    /// Whether it lacks writes of this cell that an operator has given up. That is so from the moment that
    /// [`Store::has_lost_writes`] is not, until every replica has caught up.
    pub fn has_accepted_loss(&self, cell: CellId) -> bool {
        self.engines.loss.lock().is_given_up(cell)
    }

    /// Those two, as of one moment.
    pub fn lost_writes(&self, cell: CellId) -> LostWrites {
        match &*self.engines.loss.lock() {
            loss if loss.is_lost(cell) => LostWrites::Missed,
            loss if loss.is_given_up(cell) => LostWrites::Accepted,
            _ => LostWrites::NoneKnown,
        }
    }

    /// Whether [`Store::review_loss`] has anything to end. That may be a loss from before format 9, which etcd has yet to tell of.
    pub fn has_loss_to_review(&self) -> bool {
        let is_marked = self.engines.loss.lock().has_any_mark();
        is_marked || self.engines.log.with_history(History::awaits_review)
    }

    /// What [`accept_loss`](crate::accept_loss) must be given, while the disk has lost writes.
    pub fn loss_code(&self) -> Option<String> {
        self.engines.loss.lock().code().map(String::from)
    }

    /// Ends a loss if an operator has accepted it, or if every replica has caught up under the present lineage. It is a fault if
    /// its mark has gone otherwise.
    pub fn review_loss(&self, caught_up_under: Option<u64>) -> Result<(), Fault> {
        let mut loss = self.engines.loss.lock();
        if caught_up_under == Some(self.lineage()) {
            self.amend_history(&mut loss, History::end_loss)?;
            self.alarm.guard(|| Ok(loss.forget().and_then(|()| loss.forget_accepted())?))?;
        } else if loss.is_accepted().map_err(|error| self.alarm.stop(error))? {
            self.amend_history(&mut loss, History::accept_loss)?;
            self.alarm.guard(|| Ok(loss.forget()?))?;
        }
        Ok(())
    }

    /// Whether every file of objects that this start found has since been read, or is no longer in use.
    pub fn is_scrubbed(&self) -> bool {
        self.engines.is_scrubbed.load(Ordering::Acquire)
    }

    /// The cells that have data here, in order.
    pub fn cells(&self) -> Vec<CellId> {
        self.engines.cells()
    }

    /// The space that the cell's objects take. Never waits for the disk.
    pub fn object_bytes(&self, cell: CellId) -> ObjectBytes {
        self.engines.objects.bytes(cell)
    }

    /// About what the log's files take. Never waits for the disk.
    pub fn log_bytes(&self) -> u64 {
        self.engines.log.bytes()
    }

    /// See [`Options::log_bytes`].
    pub fn usual_log_bytes(&self) -> u64 {
        self.engines.log.limit_bytes
    }

    /// While the disk `is_tight`, garbage is collected sooner. No step of that writes over `scratch_bytes` before it frees any.
    pub fn set_leeway(&self, is_tight: bool, scratch_bytes: u64) {
        self.engines.objects.leeway.set(is_tight, scratch_bytes);
        if is_tight {
            self.queues.tidy_up();
        }
    }

    /// About what the cell's objects in these slots take, without garbage. It reads the disk.
    pub fn slot_bytes(&self, cell: CellId, slots: std::ops::Range<u32>) -> Result<u64, Fault> {
        self.alarm.guard(|| self.engines.objects.slot_bytes(cell, slots))
    }

    /// Deletes what the last process left half written in `dir`, such as a snapshot, for a start that would otherwise have no
    /// room for its first write. The store must not be open. It is judged as for [`Store::open`], and left alone if anything is amiss.
    pub fn make_room(dir: &Path) {
        opening::make_room(dir);
    }

    /// The cell's objects and checkpoint as they are now. It costs nothing to take.
    pub fn snapshot(&self, cell: CellId) -> Snapshot {
        Snapshot::new(&self.engines.objects, cell, self.alarm.clone())
    }

    /// Begins to note the keys that the cell's checkpoints write. All such notes together may take `max_bytes`.
    pub fn note_written(&self, cell: CellId, max_bytes: usize) -> crate::WrittenKeys {
        self.engines.objects.written.begin(cell, max_bytes)
    }

    /// The last state that was written to the cell's log.
    pub fn state(&self, cell: CellId) -> Option<Bytes> {
        self.engines.log.state(cell)
    }

    /// Starts a replica's use of the disk. Blocks until the writes of the cell's previous [`Disk`] are
    /// done; that one is answered no more. `reply` runs on the store's threads and must not block.
    pub fn recover(
        &self,
        cell: CellId,
        reply: impl Fn(DiskReply) + Send + Sync + 'static,
    ) -> Result<(Disk, Recovered), Fault> {
        let mut tenants = self.tenants.0.lock();
        self.vacate(cell, tenants.remove(&cell));
        let recovered = self.alarm.guard(|| {
            let checkpoint = self.engines.objects.last_checkpoint(cell)?;
            let needed = checkpoint.as_ref().map_or(0, |it| it.index);
            let (state, entries) = self.engines.log.read_recent(cell, needed, EARLIER_LOG_BYTES)?;
            Ok(Recovered { lineage: self.lineage(), checkpoint, state, entries })
        })?;
        let (tenant, disk) = Tenant::admit(cell, self.queues.clone(), reply);
        tenants.insert(cell, tenant);
        Ok((disk, recovered))
    }

    /// Atomically and durably forgets a cell, and ends its [`Disk`]. Blocks.
    pub fn erase(&self, cell: CellId) -> Result<(), Fault> {
        let mut tenants = self.tenants.0.lock();
        self.vacate(cell, tenants.remove(&cell));
        self.alarm.guard(|| self.engines.erase(cell))?;
        self.queues.tidy_up();
        Ok(())
    }

    fn vacate(&self, cell: CellId, tenant: Option<Tenant>) {
        if let Some(tenant) = tenant {
            tenant.evict();
            self.engines.objects.abandon_staged(cell);
            self.queues.tidy_up();
        }
    }

    /// For each thread that requests wait for, always in the same order: what it does, and its [`Progress::read`].
    /// Never waits for the disk.
    ///
    /// [`Progress::read`]: crate::Progress::read
    pub fn progress(&self) -> impl Iterator<Item = (&'static str, Option<u64>)> {
        let pieces = || self.engines.objects.pieces_written();
        self.threads
            .0
            .iter()
            .filter_map(move |thread| Some((thread.duty?, thread.progress.read_with(pieces))))
    }

    pub fn stats(&self) -> Stats {
        self.engines.log.stats()
    }
}

#[derive(Default)]
struct Tenants(Mutex<HashMap<CellId, Tenant>>);

impl Drop for Tenants {
    fn drop(&mut self) {
        self.0.get_mut().drain().for_each(|(_, tenant)| tenant.evict());
    }
}

struct Threads(Vec<Thread>);

impl Drop for Threads {
    fn drop(&mut self) {
        for thread in self.0.drain(..) {
            // A thread that failed has raised the alarm.
            let _ = thread.handle.join();
        }
    }
}
