//! What the committed log adds up to, as the replica's own thread has it. It decides when entries are [filed](super::filing),
//! and where.

use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;

use super::filing::Filing;
use crate::disk::{Damaged, DiskRequest, Entry, Garbage, Stored};
use crate::leader::warm::{Room, Warm};
use crate::state::books::Books;
use crate::state::overlay::{Layer, Overlay};
use crate::{Era, Time};

/// Entries are filed many at a time, which keeps the code and the tables in the processor's cache.
const BATCH_BYTES: usize = 96 << 10;
const MAX_DELAY: Duration = Duration::from_millis(20);
/// With this much waiting to be filed by another thread, the replica does it itself.
const MAX_UNFILED_BYTES: usize = 8 << 20;
/// The most that one read for warm objects may bring.
const MAX_WARMING_BYTES: usize = 64 << 20;
/// A warm object is put together in about the time that it takes to file so much.
const WORK_BYTES_PER_BASE: usize = 512;
/// A deletion logs a few bytes, and gives its object's space back only in a checkpoint. So it waits no longer than this for
/// one. Many share the wait, down to the least.
const LONGEST_WAIT: Duration = Duration::from_secs(600);
const LEAST_WAIT: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct Ledger {
    filing: Filing,
    /// When filing was last seen to, and about how much has been queued since.
    attended_at: Time,
    fresh_bytes: usize,
    /// While the store reads objects that are to be kept warm: the layers that its answer may lack, beside the recent one.
    unread: Option<Vec<Arc<Layer>>>,
    /// Since a checkpoint last began: how many objects were deleted or given away, and since when they wait.
    deletions: (u32, Time),
    /// The log that has come during that wait.
    waited_bytes: usize,
}

impl Ledger {
    pub fn new(books: Books, overlay: &Overlay, room: Room) -> Ledger {
        let filing = Filing::new(books, overlay.recent().clone(), Warm::new(room));
        let (attended_at, fresh_bytes, unread, deletions, waited_bytes) = Default::default();
        Ledger { filing, attended_at, fresh_bytes, unread, deletions, waited_bytes }
    }

    /// A snapshot replaces everything.
    pub fn start_over(&mut self, books: Books, overlay: &mut Overlay) -> Garbage {
        let (room, old) = (self.filing.warm().room().clone(), std::mem::take(overlay));
        Garbage::new((old, std::mem::replace(self, Ledger::new(books, overlay, room))))
    }

    pub fn push(&mut self, entry: Entry) {
        let mut queue = self.filing.queue();
        queue.entry_bytes += entry.data.len();
        self.fresh_bytes += entry.data.len();
        self.waited_bytes += entry.data.len();
        queue.entries.push_back(entry);
    }

    pub fn is_due(&self, now: Time) -> bool {
        let queue = self.filing.queue();
        let is_idle = queue.entries.is_empty() && queue.bases.is_empty();
        !is_idle && (self.fresh_bytes >= BATCH_BYTES || now - self.attended_at >= MAX_DELAY)
    }

    /// Files what is queued, if that is due. If over `apart_bytes` have come since the last time, it returns that work instead.
    pub fn attend(&mut self, now: Time, apart_bytes: usize) -> Option<Filing> {
        if !self.is_due(now) {
            return None;
        }
        let has_room = self.filing.queue().entry_bytes < MAX_UNFILED_BYTES;
        self.attended_at = now;
        if std::mem::take(&mut self.fresh_bytes) > apart_bytes && has_room {
            return Some(self.filing.clone());
        }
        self.filing.run();
        None
    }

    pub fn file_all(&mut self) -> Result<(), Damaged> {
        self.filing.run();
        self.fresh_bytes = 0;
        self.filing.queue().damage.clone().map_or(Ok(()), |what| Err(Damaged(what)))
    }

    /// Takes up what filing has found since the last call.
    pub fn collect(&mut self, now: Time, disk: &mut Vec<DiskRequest>) -> Result<(), Damaged> {
        if self.deletions.0 == 0 {
            (self.deletions.1, self.waited_bytes) = (now, 0);
        }
        let mut queue = self.filing.queue();
        self.deletions.0 = self.deletions.0.saturating_add(std::mem::take(&mut queue.deletions));
        disk.extend(queue.garbage.drain(..).map(DiskRequest::Free));
        queue.damage.clone().map_or(Ok(()), |what| Err(Damaged(what)))
    }

    /// The last index up to which all is filed, if Raft has handed over all up to `applied`. Reads see no more for certain.
    pub fn filed(&self, applied: u64) -> u64 {
        self.filing.queue().entries.front().map_or(applied, |entry| entry.index - 1)
    }

    /// It may have to wait for an entry to be filed. No other is, until `read` returns.
    pub fn read<T>(&self, read: impl FnOnce(&Books) -> T) -> T {
        self.filing.read(read)
    }

    pub fn released(&self) -> Era {
        self.filing.queue().released
    }

    pub fn begun(&self) -> bool {
        self.filing.queue().begun
    }

    /// The memory that the changes since the last checkpoint began take.
    pub fn recent_bytes(&self) -> usize {
        self.filing.queue().layer_bytes
    }

    /// A cell that logs `busy_bytes` meanwhile will soon write a checkpoint anyway, so the wait then begins again.
    pub fn has_space_to_free(&mut self, now: Time, busy_bytes: usize) -> bool {
        if self.waited_bytes >= busy_bytes {
            (self.deletions.1, self.waited_bytes) = (now, 0);
        }
        let (count, since) = self.deletions;
        count > 0 && now - since >= (LONGEST_WAIT / count).max(LEAST_WAIT)
    }

    /// Starts a checkpoint of all that has been pushed. Returns its books and its changes.
    pub fn freeze(&mut self, overlay: &mut Overlay) -> Result<(Books, Arc<Layer>), Damaged> {
        self.file_all()?;
        let objects = overlay.freeze();
        self.unread.iter_mut().for_each(|layers| layers.push(objects.clone()));
        let (books, layer_bytes) = (self.read(Books::clone), overlay.recent().lock().bytes());
        let mut queue = self.filing.queue();
        (queue.layer_bytes, queue.deletions, self.deletions.0) = (layer_bytes, 0, 0);
        Ok((books, objects))
    }

    pub fn set_room(&mut self, room: Room) {
        *self.filing.warm() = Warm::new(room);
    }

    /// The leader uses these objects. Returns a read of those that are not kept yet. Only one may be under way.
    pub fn name_warm(&mut self, now: Time, overlay: &Overlay, mut keys: Vec<Key>) -> Option<DiskRequest> {
        let mut warm = self.filing.warm();
        keys.retain(|key| !warm.renew(now, key));
        let max_bytes = warm.room().left().min(MAX_WARMING_BYTES);
        (!keys.is_empty() && max_bytes > 0).then(|| {
            self.unread = Some(Vec::from_iter(overlay.frozen().cloned()));
            DiskRequest::Warm { keys, max_bytes }
        })
    }

    /// Takes the answer to that read.
    pub fn handle_warmed(&mut self, objects: Vec<(Key, Option<Stored>)>) {
        let Some(frozen) = self.unread.take().map(Arc::<[_]>::from) else { return };
        self.fresh_bytes += objects.len() * WORK_BYTES_PER_BASE;
        self.filing.queue().bases.extend(objects.into_iter().map(|(key, base)| (key, base, frozen.clone())));
    }

    /// Returns how many objects are still kept.
    pub fn end_lap(&mut self) -> usize {
        let mut warm = self.filing.warm();
        warm.end_lap();
        warm.len()
    }

    /// What a new leader starts from: the books and the warm objects, which are kept no longer. All must have been filed.
    pub fn bequeath(&mut self) -> (Books, Warm) {
        self.unread = None;
        let (books, mut warm) = (self.read(Books::clone), self.filing.warm());
        let empty = Warm::new(warm.room().clone());
        (books, std::mem::replace(&mut *warm, empty))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CellId;
    use crate::disk::Delta;
    use crate::state::books::Op;
    use crate::state::overlay::Change;

    fn ledger() -> (Ledger, Overlay) {
        let overlay = Overlay::default();
        (Ledger::new(Books::new(CellId(0), 1), &overlay, Room::new(1000)), overlay)
    }

    fn entry(index: u64, ops: impl IntoIterator<Item = Op>) -> Entry {
        let mut encoded = Vec::new();
        ops.into_iter().for_each(|op| op.encode(&mut encoded));
        Entry { index, data: Op::entry(&encoded).into(), ..Entry::default() }
    }

    fn write(change: Change) -> Op {
        Op::Write { key: "x".into(), change }
    }

    #[test]
    fn a_warm_object_misses_no_change_though_checkpoints_pass_while_the_store_reads_it() {
        let ((mut ledger, mut overlay), key) = (ledger(), Key::from("x"));
        let grow = |ledger: &mut Ledger, to: usize| {
            let delta = Delta::between(&b"abcde"[..to - 1], &b"abcde"[..to]);
            ledger.push(entry(to as u64, [write(Change::Patch(delta))]));
        };
        grow(&mut ledger, 2);
        ledger.freeze(&mut overlay).unwrap();
        assert!(ledger.name_warm(Time(0), &overlay, vec![key.clone()]).is_some());
        grow(&mut ledger, 3);
        overlay.thaw();
        ledger.freeze(&mut overlay).unwrap();
        overlay.thaw();
        grow(&mut ledger, 4);
        ledger.handle_warmed(vec![(key.clone(), Some(Stored { stamp: 1, bytes: "a".into() }))]);
        ledger.file_all().unwrap();
        grow(&mut ledger, 5);
        ledger.file_all().unwrap();
        assert!(ledger.name_warm(Time(0), &overlay, vec![key]).is_none());
        assert_eq!(ledger.bequeath().1.bytes_of("x"), Some(&b"abcde"[..]));
    }

    #[test]
    fn what_the_store_has_read_before_a_snapshot_is_not_kept() {
        let (mut ledger, mut overlay) = ledger();
        assert!(ledger.name_warm(Time(0), &overlay, vec!["x".into()]).is_some());
        ledger.start_over(Books::default(), &mut overlay);
        ledger.handle_warmed(vec![("x".into(), None)]);
        ledger.file_all().unwrap();
        assert_eq!(ledger.bequeath().1.len(), 0);
        assert!(ledger.name_warm(Time(0), &overlay, vec!["x".into()]).is_some(), "it still has its room");
    }

    #[test]
    fn a_filing_that_is_never_run_is_done_by_the_replica_and_one_from_before_a_snapshot_changes_nothing() {
        let (mut ledger, mut overlay) = ledger();
        ledger.push(entry(1, [Op::Begun]));
        assert!(ledger.attend(Time(0) + MAX_DELAY, 0).is_some() && ledger.filed(1) == 0);
        assert!(
            ledger.attend(Time(0) + 2 * MAX_DELAY, 0).is_none() && ledger.filed(1) == 1 && ledger.begun()
        );
        ledger.push(entry(2, [write(Change::Put("old".into()))]));
        let late = ledger.attend(Time(0) + 3 * MAX_DELAY, 0).unwrap();
        ledger.start_over(Books::default(), &mut overlay);
        late.run();
        assert!(overlay.changes(&"x".into()).needs_base());
    }

    #[test]
    fn damage_that_another_thread_has_found_stops_all_filing_and_is_reported() {
        let (mut ledger, mut overlay) = ledger();
        ledger.push(Entry { index: 1, data: Op::entry(&[0xff; 4]).into(), ..Entry::default() });
        ledger.push(entry(2, [Op::Begun]));
        ledger.attend(Time(0) + MAX_DELAY, 0).unwrap().run();
        assert!(ledger.collect(Time(0), &mut Vec::new()).is_err() && ledger.freeze(&mut overlay).is_err());
        assert_eq!((ledger.filed(2), ledger.begun()), (0, false));
    }

    #[test]
    fn books_that_another_thread_has_left_half_done_go_into_no_checkpoint() {
        let (mut ledger, mut overlay) = ledger();
        ledger.push(entry(1, [Op::Return { key: "x".into(), uses: 0 }]));
        let filing = ledger.attend(Time(0) + MAX_DELAY, 0).unwrap();
        assert!(std::thread::spawn(move || filing.run()).join().is_err());
        let panic = std::thread::spawn(move || drop(ledger.freeze(&mut overlay))).join().unwrap_err();
        assert!(panic.downcast_ref::<&str>().unwrap().starts_with("another thread has panicked"));
    }

    #[test]
    fn deletions_bring_on_a_checkpoint_only_once_the_cell_has_been_quiet_for_a_while() {
        let mut ledger = Ledger { deletions: (100, Time(0)), ..ledger().0 };
        let first_due_s = (1..1000).find(|&second| {
            let now = Time(second * 1_000_000);
            ledger.waited_bytes += if second <= 100 { 10 } else { 1 };
            ledger.collect(now, &mut Vec::new()).unwrap();
            ledger.has_space_to_free(now, 100)
        });
        assert_eq!(first_due_s, Some(120));
    }
}
