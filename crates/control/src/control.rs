//! A node's handle on the control plane.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;
use unzoned_wire::NodeId;
use unzoned_wire::disk::Milestone;

use crate::etcd::milestones::Milestones;
use crate::memory::Memory;
use crate::{
    ClusterId, ClusterMap, ControlError, Credentials, DrainError, Policy, Profile, Report, embedded, etcd,
};

const ORDER_TIMEOUT: Duration = Duration::from_secs(5);

/// Where the cluster map is kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Backend {
    /// In the node's own folder. The cluster is this one node.
    Embedded,
    /// In etcd, under keys that start with `prefix`. Endpoints look like `https://10.0.0.1:2379`.
    Etcd { endpoints: Vec<String>, prefix: String },
}

/// All that the control plane needs to know of a node.
#[derive(Clone, Debug)]
pub struct Settings {
    pub profile: Profile,
    /// The node's data folder, where it keeps `map.json`.
    pub dir: PathBuf,
    /// Whose data the folder holds, if any. This guards the folder when `map.json` is lost.
    pub owner: Option<Owner>,
    pub backend: Backend,
    /// Its `nodes` does not count. With etcd, only [`order_world`](crate::order_world) has a world founded.
    pub policy: Policy,
    /// `None` for a node without TLS. What it says replaces the profile's `trust`.
    pub credentials: Option<watch::Receiver<Credentials>>,
}

#[derive(Clone, Debug)]
pub struct Owner {
    pub cluster: ClusterId,
    pub name: String,
    /// The store has this build's newest format already.
    pub is_converted: bool,
    /// The folder has been put together by hand, to read a copy.
    pub is_scratch: bool,
}

/// A node's membership of its cluster. A background task keeps it up until the last clone is dropped.
#[derive(Clone, Debug)]
pub struct Control {
    id: NodeId,
    world: ClusterId,
    maps: watch::Receiver<Arc<ClusterMap>>,
    reports: watch::Sender<Report>,
    orders: mpsc::Sender<Order>,
    expulsion: watch::Receiver<Option<Arc<ControlError>>>,
    contact: watch::Receiver<Option<u64>>,
    /// `None` for a node that is a whole cluster by itself.
    may_drop_until: Option<watch::Receiver<Option<Instant>>>,
    milestones: Arc<Milestones>,
    /// See [`Report::process`].
    process: u64,
    _task: Arc<JoinSet<()>>,
}

impl Control {
    /// Registers the node, and returns once the world is founded, which waits for the other founders.
    /// A node that has been in the cluster before does not wait for an etcd that is down.
    ///
    /// Lock the folder and bind the peer address first. Holding the address is what proves that an
    /// earlier process of this name is dead.
    pub async fn join(settings: Settings) -> Result<Control, ControlError> {
        let memory = Memory::load(&settings)?;
        let (reports, reported) = watch::channel(Report::starting());
        let (admit, admission) = oneshot::channel();
        let (expel, expulsion) = watch::channel(None);
        let (touch, contact) = watch::channel((settings.backend == Backend::Embedded).then_some(0));
        let (lease, may_drop_until) = watch::channel(None);
        let may_drop_until = (settings.backend != Backend::Embedded).then_some(may_drop_until);
        let (orders, mut ordered) = mpsc::channel(16);
        let milestones = Arc::<Milestones>::default();
        let mut link = Link {
            reports: reported,
            contact: touch,
            may_drop_until: lease,
            milestones: milestones.clone(),
            admit: Some(admit),
            maps: None,
        };
        let (mut task, copy) = (JoinSet::new(), settings.profile.copy.clone());
        task.spawn(async move {
            let Err(error) = match &settings.backend {
                Backend::Embedded => {
                    drop(ordered);
                    embedded::run(&settings, memory, &mut link).await
                }
                Backend::Etcd { endpoints, prefix } => {
                    etcd::run(&settings, endpoints, prefix, memory, &mut link, &mut ordered).await
                }
            };
            match link.admit {
                Some(admit) => drop(admit.send(Err(error))),
                None => drop(expel.send(Some(Arc::new(error)))),
            }
        });
        let (id, maps) = admission.await.expect("the control plane's task does not panic")?;
        let (process, _task) = (rand::random(), Arc::new(task));
        let world = maps.borrow().cluster.of_copy(copy.as_deref());
        Ok(Control {
            world,
            id,
            maps,
            reports,
            orders,
            expulsion,
            contact,
            may_drop_until,
            milestones,
            process,
            _task,
        })
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    /// What tells this world from all others, its copies too: see [`ClusterId::of_copy`].
    pub fn world(&self) -> ClusterId {
        self.world
    }

    /// The latest map. It is always founded, and its version only rises.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
    }

    /// For waiting on changes to [`Control::map`].
    pub fn maps(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.maps.clone()
    }

    /// Whether the node holds its lease in etcd, or needs none.
    pub fn is_in_touch(&self) -> bool {
        self.contact.borrow().is_some()
    }

    /// For a node that drops fields: whether all members run its build and do so too, and no other build can have started.
    pub fn may_drop_fields(&self) -> bool {
        self.may_drop_until.as_ref().is_none_or(|until| until.borrow().is_some_and(|it| Instant::now() < it))
    }

    /// Names the present spell of being in touch. After any hiccup it is another. There is none while etcd has a
    /// milestone that the node has yet to judge.
    pub fn contact(&self) -> Option<u64> {
        let contact = *self.contact.borrow();
        contact.filter(|_| self.milestones.are_judged())
    }

    /// Says how this node's cells are doing. Never blocks, works from any thread, and costs nothing if
    /// the report is the same as the last, so call it several times a second.
    pub fn report(&self, report: Report) {
        let report = Report { process: Some(self.process), ..report };
        self.reports.send_if_modified(|last| std::mem::replace(last, report) != *last);
    }

    /// Lets etcd be a witness of how far the node's disk has got. `node` is given what etcd has of that, if it is news and
    /// this process does not remember saying it, and returns how far the disk is now. Call it before any replica starts,
    /// and then several times a second. Never blocks.
    pub fn exchange_milestones<E>(
        &self,
        node: impl FnOnce(Option<Milestone>) -> Result<Option<Milestone>, E>,
    ) -> Result<(), E> {
        self.milestones.exchange(node)
    }

    /// Returns when [`Control::exchange_milestones`] has been given whatever etcd has now. It waits a quarter of a second
    /// at most for etcd.
    pub async fn check_milestone(&self) {
        self.milestones.check().await
    }

    /// Has these nodes give up all that they hold and leave the cluster, or calls that off.
    pub async fn set_draining(&self, names: Vec<String>, draining: bool) -> Result<(), DrainError> {
        let (answer, answered) = oneshot::channel();
        let asking = async {
            self.orders.send(Order { names, draining, answer }).await.map_err(|_| DrainError::Alone)?;
            answered.await.unwrap_or(Err(DrainError::NoAnswer))
        };
        tokio::time::timeout(ORDER_TIMEOUT, asking).await.unwrap_or(Err(DrainError::NoAnswer))
    }

    /// Returns only if the node must stop: it has been drained, it cannot save the map, the map refuses its build, or while it
    /// was out of touch another process took its name.
    pub async fn expelled(&self) -> Arc<ControlError> {
        let error = self.expulsion.clone().wait_for(Option::is_some).await.ok().and_then(|seen| seen.clone());
        match error {
            Some(error) => error,
            None => std::future::pending().await,
        }
    }
}

pub(crate) struct Order {
    pub names: Vec<String>,
    pub draining: bool,
    pub answer: oneshot::Sender<Result<(), DrainError>>,
}

type Admission = Result<(NodeId, watch::Receiver<Arc<ClusterMap>>), ControlError>;

/// A backend's end of a [`Control`].
pub(crate) struct Link {
    pub reports: watch::Receiver<Report>,
    pub contact: watch::Sender<Option<u64>>,
    pub may_drop_until: watch::Sender<Option<Instant>>,
    pub milestones: Arc<Milestones>,
    admit: Option<oneshot::Sender<Admission>>,
    maps: Option<watch::Sender<Arc<ClusterMap>>>,
}

impl Link {
    /// Whether [`Control::join`] has returned, so that the node is running.
    pub fn is_admitted(&self) -> bool {
        self.maps.is_some()
    }

    /// Hands the node a map. The first one lets [`Control::join`] return.
    pub fn publish(&mut self, memory: &Memory) {
        let map = memory.map.clone();
        if let Some(maps) = &self.maps {
            maps.send_if_modified(|last| std::mem::replace(last, map) != *last);
        } else if let Some(admit) = self.admit.take() {
            let (maps, receiver) = watch::channel(map);
            self.maps = Some(maps);
            drop(admit.send(Ok((memory.id, receiver))));
        }
    }
}
