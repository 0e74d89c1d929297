//! In a large cluster, a plan can take longer than the planner's lease lasts.
#![cfg(target_os = "linux")]

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use unzoned_control::{
    Backend, ClusterId, ClusterMap, Control, Health, LedCell, Planner, Policy, Profile, Report, Settings,
};
use unzoned_wire::Time;

const NODES: usize = 1500;

struct Etcd {
    server: Child,
    url: String,
    http: reqwest::Client,
}

impl Etcd {
    fn start(dir: &std::path::Path) -> Etcd {
        let url = format!("http://{}", TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap());
        let mut etcd = Command::new("etcd");
        etcd.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        etcd.args(["--listen-peer-urls", "http://127.0.0.1:0", "--max-txn-ops", "10000"]);
        etcd.arg("--data-dir").arg(dir.join("etcd")).stderr(Stdio::null());
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        Etcd { server: etcd.spawn().expect("etcd is on the PATH"), url, http }
    }

    async fn map(&self) -> Option<ClusterMap> {
        unzoned_control::map_in_etcd(&self.url, "/").await
    }

    /// Tries until etcd is there.
    async fn put(&self, entries: impl Iterator<Item = (String, Value)>) {
        let puts = Vec::from_iter(entries.map(|(key, value)| {
            let [key, value] = [key, value.to_string()].map(|text| BASE64_STANDARD.encode(text));
            json!({"request_put": {"key": key, "value": value}})
        }));
        let request = || self.http.post(format!("{}/v3/kv/txn", self.url)).json(&json!({"success": puts}));
        while !request().send().await.is_ok_and(|answer| answer.status().is_success()) {
            sleep(Duration::from_millis(50)).await;
        }
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        drop(self.server.kill().and_then(|()| self.server.wait()));
    }
}

/// The processor time that this thread has had, in the kernel's ticks. A crowded machine does not add to it.
fn ticks() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
    fields.skip(11).take(2).map(|field| field.parse::<u64>().unwrap()).sum()
}

/// An open world that has lost one zone of three, and what the others report.
fn world_without_a_zone() -> (ClusterMap, Health) {
    let mut map = ClusterMap::new(ClusterId(1));
    let mut health = Health::from_iter((1..=NODES).map(|number| {
        let (name, zone) = (format!("n{number}"), (number % 3).to_string());
        (map.register(Profile { name, zone, share: 1, ..Profile::default() }), Report::default())
    }));
    let mut map = Planner::new(Policy::default()).plan(Time(0), &map, &health).unwrap();
    map.opened = true;
    for member in map.nodes.iter_mut().filter(|member| member.profile.zone == "0") {
        member.lost = true;
        health.remove(&member.id);
    }
    for (&cell, wish) in &map.cells {
        let leader = wish.seats.iter().find(|id| health.contains_key(id)).unwrap();
        let led = LedCell {
            cell,
            term: 1,
            voters: wish.seats.clone(),
            unfilled: Vec::new(),
            roll: None,
            estate: None,
        };
        health.get_mut(leader).unwrap().led.push(led);
    }
    (map, health)
}

/// The node runs on the one worker, and the test beside it.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_thread_that_renews_the_planners_lease_does_not_make_its_plans() {
    let dir = tempfile::tempdir().unwrap();
    let (etcd, (map, health)) = (Etcd::start(dir.path()), world_without_a_zone());
    let before = ticks();
    Planner::new(Policy::default()).plan(Time(0), &map, &health).unwrap();
    let plan_ticks = ticks() - before;

    let staged = async {
        let others = health.iter().skip(1);
        let records =
            others.map(|(id, report)| (format!("/live/n{}", id.0), json!({"peer": "", "report": report})));
        etcd.put(records).await;
        etcd.put([("/map".into(), json!(map))].into_iter()).await;
        let settings = Settings {
            profile: map.nodes[0].profile.clone(),
            dir: dir.path().into(),
            owner: None,
            backend: Backend::Etcd { endpoints: vec![etcd.url.clone()], prefix: "/".into() },
            policy: Policy::default(),
            credentials: None,
        };
        let worker_ticks = async || tokio::spawn(async { ticks() }).await.unwrap();
        let joining = async { (Control::join(settings).await.unwrap(), ticks()) };
        let (_control, before) = tokio::spawn(joining).await.unwrap();
        while etcd.map().await.is_none_or(|next| next.cells == map.cells) {
            sleep(Duration::from_millis(100)).await;
        }
        worker_ticks().await - before
    };
    let ticks = timeout(Duration::from_secs(120), staged).await.expect("the zone is never rebuilt");
    assert!(ticks < plan_ticks / 2, "the thread worked for {ticks} ticks, and a plan takes {plan_ticks}");
}
