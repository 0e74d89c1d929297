//! Counts the leases that a large cluster loses on a real etcd, while its map changes and after etcd has stalled.
//!
//! A few nodes run the real control plane, and one of them plans. The rest are mimics. They make a node's calls, with
//! its timeouts and pauses, but neither parse nor save the map: a thousand nodes would do that on a thousand machines.
//! `bench/crowd.sh` starts an etcd for it. In the environment, `CELLS` is how many each node leads, `SURVIVORS` how many
//! nodes of the lost zone stay, and `PHASE` skips to that one.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use unzoned_cell::NodeId;
use unzoned_control::{
    Backend, ClusterId, ClusterMap, Control, Health, LedCell, Policy, Profile, Report, Settings,
};

type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// None is in the zone that is lost.
const REAL_NODES: u16 = 2;
const MAP: &str = "/crowd/map";
const SECOND: Duration = Duration::from_secs(1);

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (Some(url), Some(Ok(nodes)), Some(pid)) =
        (args.first(), args.get(1).map(|it| it.parse()), args.get(2))
    else {
        return eprintln!("Give the URL of an empty etcd, a number of nodes, and etcd's process id.");
    };
    // A planner that is slow must not hold up the mimics.
    let [real, mimics] = [(); 2].map(|()| Runtime::new().expect("threads"));
    real.block_on(stage(url, nodes, pid, &mimics));
}

async fn stage(url: &str, nodes: u16, etcd_pid: &str, runtime: &Runtime) {
    let (dir, mut first) = (tempfile::tempdir().expect("a temporary folder"), ClusterMap::new(ClusterId(1)));
    (1..=nodes).for_each(|number| _ = first.register(profile(number)));
    while Etcd::at(url).put(MAP, &json!(first), &json!(0)).await.is_err() {
        sleep(SECOND).await;
    }
    let (reports, losses) = (watch::Sender::new(Health::new()), Arc::new(AtomicU64::new(0)));
    let mut mimics = BTreeMap::new();
    for number in REAL_NODES + 1..=nodes {
        let (etcd, seen) = (Etcd::at(url), Arc::new(AtomicU64::new(0)));
        let mimic = Mimic { etcd, number, nodes, reports: reports.subscribe(), seen: seen.clone() };
        mimics.insert(number, (runtime.spawn(mimic.stay(losses.clone())), seen));
    }
    let settings = (1..=REAL_NODES).map(|number| settings(url, dir.path(), number, nodes));
    let controls = JoinSet::from_iter(settings.map(Control::join)).join_all().await;
    let controls = Vec::from_iter(controls.into_iter().map(|it| it.expect("the node is welcome")));
    let mut contacts = Vec::from_iter(controls.iter().map(Control::contact));

    let (etcd, mut real_losses, mut revision, mut began) = (Etcd::at(url), 0, 0, Instant::now());
    let signal = |name| assert!(Command::new("kill").args([name, etcd_pid]).status().unwrap().success());
    let phases = [("founded", 30), ("changing", 60), ("stalled", 10), ("after", 60), ("zone lost", 160)];
    let skipped = phases.iter().position(|it| std::env::var("PHASE").as_deref() == Ok(it.0)).unwrap_or(1);
    for &(phase, seconds) in phases[..1].iter().chain(&phases[skipped..]) {
        match phase {
            "stalled" => signal("-STOP"),
            "after" => signal("-CONT"),
            "zone lost" => mimics
                .extract_if(.., |number, _| number % 3 == 0 && number / 3 > setting("SURVIVORS", 0))
                .for_each(|(_, it)| it.0.abort()),
            _ => {}
        }
        for second in 1..=seconds {
            if matches!(phase, "changing" | "after") {
                let (control, name) = (controls[0].clone(), profile(nodes).name);
                tokio::spawn(async move { control.set_draining(vec![name], second % 2 == 1).await });
            }
            sleep(SECOND).await;
            let map =
                controls.iter().map(Control::map).max_by_key(|map| map.version).expect("there are some");
            let is_running = |id: NodeId| id.0 <= REAL_NODES || mimics.contains_key(&id.0);
            let health = come_true(&map, is_running);
            for (control, contact) in controls.iter().zip(&mut contacts) {
                control.report(health.get(&control.id()).cloned().unwrap_or_default());
                let before = std::mem::replace(contact, control.contact());
                real_losses += u64::from(before.is_some() && before != *contact);
            }
            reports.send_replace(health);
            if second % 10 == 0 {
                let live = json!({"key": encode("/crowd/live/"), "range_end": encode("/crowd/live0"), "count_only": true});
                let live = if phase == "stalled" {
                    Value::Null
                } else {
                    etcd.call("kv/range", live).await.unwrap_or_default()
                };
                let behind = mimics.values().filter(|it| it.1.load(Relaxed) < revision).count();
                revision =
                    if phase == "stalled" { revision } else { etcd.map_revision().await.unwrap_or(revision) };
                let stranded =
                    map.cells.values().filter(|it| !it.seats.iter().all(|&id| is_running(id))).count();
                let wronged = map.nodes.iter().filter(|it| it.lost && is_running(it.id)).count();
                println!(
                    "{phase:9} {:3.0} s: map {}, open {}, {} alive, {behind} lack the map of the last line; leases lost: \
                     {} by mimics, {real_losses} real; {wronged} running nodes given up; {stranded} cells to rebuild",
                    began.elapsed().as_secs_f64(),
                    map.version,
                    map.opened,
                    number(&live["count"]),
                    losses.load(Relaxed),
                );
            }
        }
        began = Instant::now();
    }
}

/// What the running nodes would report if their cells did at once as the map says.
fn come_true(map: &ClusterMap, is_running: impl Fn(NodeId) -> bool) -> Health {
    let mut health = Health::new();
    for (&cell, wish) in &map.cells {
        for (place, &id) in wish.seats.iter().filter(|&&id| is_running(id)).enumerate() {
            let (report, voters, roll) =
                (health.entry(id).or_default(), wish.seats.clone(), Some(wish.roll.clone()));
            report.led.extend((place == 0).then_some(LedCell {
                cell,
                term: 1,
                voters,
                unfilled: Vec::new(),
                roll,
                estate: None,
            }));
            report.voting.push(cell);
        }
    }
    health
}

fn setting(name: &str, default: u16) -> u16 {
    std::env::var(name).map_or(default, |text| text.parse().expect("a number"))
}

fn profile(number: u16) -> Profile {
    let [play, peer, admin] =
        [7000, 7001, 7002].map(|port| format!("10.0.{}.{}:{port}", number / 250, number % 250));
    let (name, zone) = (format!("n{number}"), format!("zone{}", number % 3));
    let share = setting("CELLS", 3);
    Profile { name, zone, peer, play, admin, share, ..Profile::default() }
}

fn settings(url: &str, dir: &Path, number: u16, nodes: u16) -> Settings {
    let dir = dir.join(number.to_string());
    std::fs::create_dir(&dir).expect("a temporary folder");
    unzoned_control::order_world(&dir, usize::from(nodes).try_into().expect("some nodes"))
        .expect("a new folder");
    Settings {
        profile: profile(number),
        dir,
        owner: None,
        backend: Backend::Etcd { endpoints: vec![url.into()], prefix: "/crowd/".into() },
        policy: Policy::default(),
        credentials: None,
    }
}

/// Its times are those of `src/etcd`, for a cluster so large that nobody watches the map.
struct Mimic {
    etcd: Etcd,
    number: u16,
    nodes: u16,
    reports: watch::Receiver<Health>,
    /// The revision of the last map that it has read.
    seen: Arc<AtomicU64>,
}

impl Mimic {
    async fn stay(self, losses: Arc<AtomicU64>) {
        let mut failures = 0;
        loop {
            let mut has_lease = false;
            drop(self.attend(&mut has_lease).await);
            losses.fetch_add(has_lease.into(), Relaxed);
            failures = if has_lease { 1 } else { failures + 1 };
            sleep(self.read_pause().mul_f32(rand::random_range(0.0..(2 * failures).min(6) as f32))).await;
            sleep(Duration::from_millis(rand::random_range(100..500))).await;
        }
    }

    fn read_pause(&self) -> Duration {
        Duration::from_micros(5) * u32::from(self.nodes).pow(2)
    }

    async fn attend(&self, has_lease: &mut bool) -> Outcome<Infallible> {
        let (etcd, Profile { name, peer, .. }) = (&self.etcd, profile(self.number));
        let (key, milestone) = (format!("/crowd/live/{name}"), format!("/crowd/disk/{name}"));
        self.read_map().await?;
        etcd.map_revision().await?;
        let holder = etcd.get(&key).await?["kvs"][0]["lease"].clone();
        if !holder.is_null() {
            etcd.call("lease/revoke", json!({"ID": holder})).await?;
        }
        let lease = etcd.call("lease/grant", json!({"TTL": 5})).await?["ID"].take();
        let mut written = Report::default();
        etcd.put(&key, &json!({"peer": peer, "report": written}), &lease).await?;
        etcd.get(&milestone).await?;
        *has_lease = true;
        let report = async {
            let (mut reports, id) = (self.reports.clone(), NodeId(self.number));
            loop {
                written =
                    reports.wait_for(|all| all.get(&id).is_some_and(|it| *it != written)).await?[&id].clone();
                etcd.put(&key, &json!({"peer": peer, "report": written}), &lease).await?;
            }
        };
        tokio::select! {
            ended = report => ended,
            ended = self.renew(&lease) => ended,
            ended = self.follow() => ended,
            ended = self.watch_alarms() => ended,
            ended = self.watch_planner() => ended,
            ended = self.keep_milestones(&milestone) => ended,
        }
    }

    async fn renew(&self, lease: &Value) -> Outcome<Infallible> {
        loop {
            sleep(3 * SECOND / 2).await;
            if number(&self.etcd.call("lease/keepalive", json!({"ID": lease})).await?["result"]["TTL"]) == 0 {
                return Err("the lease ran out".into());
            }
        }
    }

    async fn follow(&self) -> Outcome<Infallible> {
        loop {
            if self.etcd.map_revision().await? != self.seen.load(Relaxed) {
                self.etcd.map_revision().await?;
                self.read_map().await?;
            }
            sleep(self.read_pause().mul_f32(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn read_map(&self) -> Outcome<()> {
        self.seen.store(number(&self.etcd.get(MAP).await?["kvs"][0]["mod_revision"]), Relaxed);
        Ok(())
    }

    async fn watch_alarms(&self) -> Outcome<Infallible> {
        loop {
            sleep(5 * SECOND).await;
            drop(self.etcd.call("maintenance/status", json!({})).await);
        }
    }

    async fn watch_planner(&self) -> Outcome<Infallible> {
        loop {
            self.etcd.get("/crowd/planner").await?;
            let request = json!({"create_request": {"key": encode("/crowd/planner")}});
            let watch = async {
                let mut stream = self.etcd.post("watch", &request).send().await?;
                stream.chunk().await?;
                stream.chunk().await
            };
            timeout(30 * SECOND, watch).await.unwrap_or(Ok(None))?;
        }
    }

    async fn keep_milestones(&self, key: &str) -> Outcome<Infallible> {
        loop {
            self.etcd.get(key).await?;
            self.etcd.put(key, &json!(rand::random::<u64>()), &json!(0)).await?;
            sleep(Duration::from_millis(50) * self.nodes.into()).await;
        }
    }
}

struct Etcd {
    http: reqwest::Client,
    url: String,
}

impl Etcd {
    fn at(url: &str) -> Etcd {
        Etcd { http: reqwest::Client::builder().no_proxy().build().expect("plain HTTP"), url: url.into() }
    }

    async fn get(&self, key: &str) -> Outcome<Value> {
        self.call("kv/range", json!({"key": encode(key)})).await
    }

    async fn map_revision(&self) -> Outcome<u64> {
        let reply = self.call("kv/range", json!({"key": encode(MAP), "keys_only": true})).await?;
        Ok(number(&reply["kvs"][0]["mod_revision"]))
    }

    async fn put(&self, key: &str, value: &Value, lease: &Value) -> Outcome<Value> {
        self.call("kv/put", json!({"key": encode(key), "value": encode(&value.to_string()), "lease": lease}))
            .await
    }

    async fn call(&self, method: &str, request: Value) -> Outcome<Value> {
        Ok(self.post(method, &request).timeout(3 * SECOND).send().await?.error_for_status()?.json().await?)
    }

    fn post(&self, method: &str, request: &Value) -> reqwest::RequestBuilder {
        self.http.post(format!("{}/v3/{method}", self.url)).json(request)
    }
}

fn encode(text: &str) -> String {
    BASE64_STANDARD.encode(text)
}

fn number(field: &Value) -> u64 {
    field.as_str().and_then(|text| text.parse().ok()).unwrap_or(0)
}
