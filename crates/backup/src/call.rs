//! What a tool asks of the jobs on a node. A call or its answer may be lost, late or repeated.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join_all, select};
use serde::{Deserialize, Serialize};
use unzoned_api::{Key, sweeps};
use unzoned_cell::flatten::Dealings;
use unzoned_cell::{CellId, Era, NodeId, SlotMap};

use crate::ceded::Ceded;
use crate::frames::{Cursor, Part};
use crate::reach::RETRY;
use crate::{Place, Reach};

/// A job that has not heard from its tool for this long ends, and lets go of all that it holds.
pub(crate) const LEASE: Duration = Duration::from_secs(30);
const RENEW_EVERY: Duration = Duration::from_secs(5);

/// A [`Reach`] that gets at jobs too.
#[allow(async_fn_in_trait, reason = "a tool runs on one thread")]
pub trait Dispatch: Reach {
    /// `None` if the node is down or silent. One that needs more than a moment says [`Answer::Working`].
    async fn call(&self, node: NodeId, call: &Call) -> Option<Answer>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    /// Names one run of a tool.
    pub(crate) run: u64,
    pub(crate) what: What,
}

impl Call {
    /// Whether both it and its answer are, so that no link is too slow for them.
    pub fn is_small(&self) -> bool {
        match &self.what {
            What::Step { step, .. } => matches!(**step, Step::Hold { .. } | Step::Rest | Step::Read { .. }),
            What::Renew | What::End(_) | What::CutIsStored => true,
        }
    }

    /// Whether a tool that follows the world says that it has stored a cut.
    pub fn tells_of_a_stored_cut(&self) -> bool {
        matches!(self.what, What::CutIsStored)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum What {
    /// Starts the job if there is none. Numbers rise, and a step that is sent again has the same.
    Step { job: u32, number: u64, step: Box<Step> },
    /// Renews the leases of the run's jobs.
    Renew,
    /// Ends one job, or all of the run's.
    End(Option<u32>),
    /// For the node's metrics.
    CutIsStored,
}

/// One cell at one cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    pub cell: CellId,
    pub era: Era,
    pub cut: u64,
    pub founders: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Step {
    /// Keep what the cell has at this moment, which is yet to come. Answered by `Done`.
    /// For a layer of a chain, also note what is written from now on. It `follows` the cut with that number, which is 0 for a base.
    Hold { moment: Moment, poll: Duration, follows: Option<u64> },
    /// Let go of the moment, but go on noting what is written. Answered by `Done`.
    Rest,
    /// Replay the log, and return the loans. Answered by `Settled`.
    Settle { moment: Moment, salvage: bool },
    /// Take what the other cells have left for this one. Answered by `Received`.
    Receive { moment: Moment, mail: Vec<Dealings>, travellers: Vec<Key> },
    /// Begin a part. If the folder is `shared`, it must have the tool's claim, which has that name. Answered by `Done`.
    Begin { moment: Moment, prefix: String, part: u32, selection: Selection, shared: Option<(Place, String)> },
    /// Go on with the part, for about this many bytes of the store. Its steps count from 0. Answered by `Copied`.
    Copy { part: u32, step: u64, bytes: usize },
    /// Check a stretch of a backup, and perhaps load it. Answered by `Read`.
    Read { place: Place, part: Part, from: Cursor, load: Option<Load> },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Load {
    pub backup: u64,
    pub patience: Duration,
}

/// Which objects are listed or exported.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Keys {
    #[default]
    All,
    WithPrefix(String),
    /// That includes its singleton, whose key has no slash.
    OfKind(String),
}

impl Keys {
    pub fn has(&self, key: &Key) -> bool {
        match self {
            Keys::All => true,
            Keys::WithPrefix(prefix) => key.as_str().starts_with(prefix),
            Keys::OfKind(kind) => key.kind() == kind,
        }
    }
}

/// Which objects go into a part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Selection {
    pub keys: Keys,
    pub except: Ceded,
    pub page: Option<Page>,
    /// For a cut of a chain.
    pub since: Option<Since>,
}

/// A cell's place in the last layer of a chain, and which objects are wanted beyond that.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Since {
    /// Those that this entry or a later one has changed.
    Changed { cut: u64, index: u64 },
    /// Those of these keys that no such entry has. Another cell has lost them, which does not say that they are deleted.
    UnchangedAmong { index: u64, keys: Vec<Key> },
}

/// Only so many keys, without their values: the first from its start.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Page {
    pub start: PageStart,
    pub limit: usize,
}

/// Where a list of keys starts, and in which order it goes.
#[derive(Clone, Serialize, Deserialize)]
pub enum PageStart {
    /// In the order of their texts.
    After(Option<Key>),
    /// In the order in which a sweep takes them.
    At(sweeps::Place),
}

/// A key with what it is sorted by first.
pub(crate) type Ranked = (Option<sweeps::Place>, Key);

impl PageStart {
    /// `None` if the key comes before the start.
    pub(crate) fn rank(&self, key: Key) -> Option<Ranked> {
        match self {
            PageStart::After(after) => (Some(&key) > after.as_ref()).then_some((None, key)),
            PageStart::At(start) => {
                Some(sweeps::Place::of(&key)).filter(|it| it >= start).map(|it| (Some(it), key))
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Answer {
    /// Send the same call again.
    Working,
    /// The same, and the node is in the middle of a request to a bucket, which ends by itself if it gets no further.
    Transferring,
    /// The node works for as many other runs as it can.
    Full,
    /// The replica has not come that far.
    Later,
    /// The job does not have what the step builds on, and never will.
    Lost,
    /// In words for an operator.
    Failed(String),
    Done,
    /// `on_record` is empty but in a salvage.
    Settled {
        dealings: Dealings,
        on_record: Vec<Key>,
        /// The entry that has the cut.
        index: u64,
    },
    /// `owned` are those of the travellers that the cell owns.
    Received {
        doubts: Vec<String>,
        homes: SlotMap,
        owned: Vec<Key>,
    },
    Copied(Copied),
    /// `None` at the end of the part.
    Read(Option<Cursor>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Copied {
    /// So far.
    pub(crate) part: Part,
    /// How many objects have the prefix, so far.
    pub(crate) matches: u64,
    /// Those of the part so far, before they were compressed.
    pub(crate) plain_bytes: u64,
    /// For [`Since::Changed`]: keys that the cell may have had, and has no more.
    pub(crate) gone: Vec<Key>,
    /// Empty if the node writes the file.
    pub(crate) frames: Bytes,
    pub(crate) doubts: Vec<String>,
    pub(crate) is_last: bool,
}

/// The calls of one run of a tool.
pub(crate) struct Caller<'a, D> {
    reach: &'a D,
    run: u64,
    patience: Duration,
    last_number: Cell<u64>,
    /// The nodes that may have jobs of ours.
    employed: RefCell<BTreeSet<NodeId>>,
}

impl<'a, D: Dispatch> Caller<'a, D> {
    pub fn new(reach: &'a D, run: u64, patience: Duration) -> Caller<'a, D> {
        Caller { reach, run, patience, last_number: Cell::new(0), employed: RefCell::default() }
    }

    /// The jobs last for as long as `work` does.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let renew = async {
            loop {
                self.reach.sleep(RENEW_EVERY).await;
                self.tell_all(What::Renew).await;
            }
        };
        let (Either::Left((outcome, _)) | Either::Right((outcome, _))) =
            select(pin!(work), pin!(renew)).await;
        self.end_all().await;
        outcome
    }

    /// Never `Working` or `Transferring`. `None` if the node is silent.
    pub async fn step(&self, node: NodeId, job: u32, step: Step) -> Option<Answer> {
        self.last_number.update(|number| number + 1);
        let what = What::Step { job, number: self.last_number.get(), step: Box::new(step) };
        let (call, mut began) = (Call { run: self.run, what }, self.reach.now());
        self.employed.borrow_mut().insert(node);
        while self.reach.now() < began + self.patience {
            match self.reach.call(node, &call).await {
                Some(Answer::Working) => {}
                Some(Answer::Transferring) => began = self.reach.now(),
                answer => return answer,
            }
            self.reach.sleep(RETRY).await;
        }
        Some(Answer::Failed(format!("it has got no further for {} s", self.patience.as_secs())))
    }

    pub async fn end(&self, node: NodeId, job: u32) {
        self.reach.call(node, &Call { run: self.run, what: What::End(Some(job)) }).await;
    }

    pub async fn end_all(&self) {
        self.tell_all(What::End(None)).await;
    }

    pub async fn tell_of_a_stored_cut(&self) {
        self.tell_all(What::CutIsStored).await;
    }

    async fn tell_all(&self, what: What) {
        let (call, nodes) = (Call { run: self.run, what }, self.employed.borrow().clone());
        join_all(nodes.into_iter().map(|node| self.reach.call(node, &call))).await;
    }
}
