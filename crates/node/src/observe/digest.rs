//! `/api/digest`: one node's part of the overview. Its size does not depend on the cluster's, or on the load.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use unzoned_cell::page::Page;

use super::Refusal;
use super::asking::{self, Reply};
use super::history::Step;
use crate::NodeStatus;
use crate::admin::Admin;

#[derive(Clone, Serialize, Deserialize)]
pub struct Digest {
    /// Without its counters.
    pub status: NodeStatus,
    pub vitals: Vitals,
    /// The last step, and all that ended after the time that was asked for.
    pub steps: Vec<Step>,
    pub recent: Page,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Vitals {
    pub cores: usize,
    pub etcd_reachable: bool,
    /// What is free and the size, if the system will say.
    pub disk_bytes: Option<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
pub struct Since {
    #[serde(default)]
    pub after_s: u64,
}

pub async fn serve(
    State(admin): State<Arc<Admin>>,
    Query(since): Query<Since>,
) -> Result<Json<Reply<Digest>>, Refusal> {
    asking::reply(&admin, Digest::of(&admin, since))
}

impl Digest {
    pub fn of(admin: &Admin, Since { after_s }: Since) -> Digest {
        let status = NodeStatus { counters: Default::default(), names: Default::default(), ..admin.status() };
        let (vitals, history) = (Vitals::of(admin), admin.observer.history.lock());
        let known = history.steps.partition_point(|step| step.at_s <= after_s);
        let steps = history.steps.range(known.min(history.steps.len().saturating_sub(1))..);
        Digest { status, vitals, steps: steps.cloned().collect(), recent: history.recent() }
    }
}

impl Vitals {
    pub fn of(admin: &Admin) -> Vitals {
        let config = &admin.observer.config;
        Vitals {
            cores: config.cores(),
            etcd_reachable: admin.joined.get().is_some_and(|(control, _)| control.is_in_touch()),
            disk_bytes: crate::space::free_and_size(&config.data),
        }
    }
}
