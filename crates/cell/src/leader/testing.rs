//! The lower rooms of one leader, for the tests of each room. There is no Raft: an entry commits when a test says so.

use std::sync::Arc;
use std::time::Duration;

use unzoned_api::Key;
use unzoned_api::host::{Access, Call, Effects, Host, Logic, Patience, Rejection, Value};

use super::Context;
use super::commit::Draft;
use super::objects::Objects;
use super::peers::Peers;
use crate::packet::{Body, CellMessage, Input, LeaderNews, Message};
use crate::state::books::Books;
use crate::wire::mail::{Load, Mail};
use crate::{CellId, Config, Layout, NodeId, Now, Time, Workers};

pub const A: CellId = CellId(0);
pub const B: CellId = CellId(1);
pub const C: CellId = CellId(2);

pub struct Bench {
    pub cx: Context,
    pub objects: Objects,
    pub peers: Peers,
}

/// A key whose home is [`A`].
pub fn x() -> Key {
    Key::from("x/~0.1")
}

thread_local! {
    static WORKED: std::cell::Cell<Duration> = const { std::cell::Cell::new(Duration::ZERO) };
}

/// A clock for a stopwatch. It begins at a new bench's time, and only [`work_for`] moves it.
pub fn clock() -> Time {
    Time(10_000_000) + WORKED.get()
}

pub fn work_for(millis: u64) {
    WORKED.set(WORKED.get() + Duration::from_millis(millis));
}

/// A game whose every handler is this.
pub struct Game<F>(pub F);

impl<F: Fn(&Call, &mut dyn Host) -> Result<Effects, Rejection> + Send + Sync> Logic for Game<F> {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        self.0(call, host)
    }

    fn references(&self, _: &str, _: &[u8]) -> Vec<Key> {
        Vec::new()
    }

    fn has_task(&self, _: &str) -> bool {
        true
    }

    fn patience(&self) -> Option<Patience> {
        None
    }
}

/// Has batches run as if on several threads.
pub struct OneThread(pub Arc<dyn Logic>);

impl Workers for OneThread {
    fn threads(&self) -> usize {
        2
    }

    fn run(&self, _: usize, _: bool, work: &(dyn Fn(&dyn Logic) + Sync)) {
        work(&*self.0)
    }
}

pub fn commit(cx: &Context, Objects { draft, .. }: &mut Objects, peers: &mut Peers) {
    draft.seal();
    while draft.poll_entry(cx.now.time).is_some() {}
    while let Some((released, _)) = draft.release(u64::MAX) {
        peers.release(cx.now.time, released);
    }
}

impl Bench {
    pub fn new(cell: CellId) -> Bench {
        let layout =
            Arc::new(Layout::founded(Vec::new(), (1..=3).map(|node| vec![NodeId(node)]).collect(), true));
        let now = Now { time: Time(10_000_000), wall_us: 10_000_000 };
        let mut cx = Context::new(now, Config::default(), layout.clone(), cell);
        let books = Books::new(cell, 3);
        let peers =
            Peers::new(&cx, &books, LeaderNews { cell, leader: layout.replicas(cell)[0], term: 2 }, 1);
        let objects = Objects::new(&mut cx, Draft::new(layout, books, 0), Default::default(), 1);
        Bench { cx, objects, peers }
    }

    /// [`A`], with [`x`] written and committed.
    pub fn owner(value: &'static str) -> Bench {
        let mut bench = Bench::new(A);
        bench.write(value);
        bench.commit();
        bench
    }

    pub fn write(&mut self, value: &'static str) {
        self.objects.write(self.cx.now.time, x(), Some(Value::new(value.into())));
    }

    pub fn read(&self, access: Access) -> Option<&[u8]> {
        Some(self.objects.get(&x(), access)?.as_ref()?.bytes())
    }

    pub fn commit(&mut self) {
        commit(&self.cx, &mut self.objects, &mut self.peers);
    }

    pub fn pass(&mut self, millis: u64) {
        self.cx.now.time = self.cx.now.time + Duration::from_millis(millis);
        self.peers.sweep(&mut self.cx, &self.objects);
    }

    /// What has left for other cells since the last call.
    pub fn sent(&mut self) -> Vec<(CellId, Mail)> {
        self.peers.send(&mut self.cx, Default::default(), Default::default());
        let mail = self.cx.output.packets.drain(..).filter_map(|packet| match packet.body {
            Body::Cell {
                cell,
                message: CellMessage(Message::ForLeader { input: Input::Mail(_, mail), .. }),
            } => Some((cell, mail)),
            _ => None,
        });
        mail.collect()
    }

    /// Mail from that cell tells of its load.
    pub fn hear(&mut self, cell: CellId, load: Load) {
        let mut other = Bench::new(B);
        other.peers.send_receipt(A);
        let (_, mail) = other.sent().remove(0);
        self.peers
            .note_mail(self.cx.now.time, &Mail { from: LeaderNews { cell, ..mail.from }, load, ..mail });
    }

    /// Commits, and has `to` take the letters.
    pub fn deliver(&mut self, to: &mut Bench) {
        self.commit();
        for parcel in self.sent().into_iter().flat_map(|(_, mail)| mail.parcels) {
            to.objects.take(&mut to.cx, self.objects.here(), &x(), parcel);
        }
    }
}

#[test]
fn each_room_uses_only_those_below_it() {
    let floors = [
        &["commit"][..],
        &["objects"],
        &["peers"],
        &["placement"],
        &["rights"],
        &["gate", "route", "run", "batch", "scheduler.rs"],
        &["watch"],
        &["reshape"],
        &["operate"],
    ];
    for (floor, room) in
        floors.iter().enumerate().flat_map(|(floor, rooms)| rooms.iter().map(move |it| (floor, it)))
    {
        let mut paths =
            vec![std::path::PathBuf::from(format!("{}/src/leader/{room}", env!("CARGO_MANIFEST_DIR")))];
        while let Some(path) = paths.pop() {
            if let Ok(files) = std::fs::read_dir(&path) {
                paths.extend(files.map(|file| file.unwrap().path()));
                continue;
            }
            let text = std::fs::read_to_string(&path).unwrap();
            for above in floors[floor + 1..].concat().iter().map(|it| it.trim_end_matches(".rs")) {
                let is_used = ["leader", "super"].iter().any(|by| text.contains(&format!("{by}::{above}::")));
                assert!(!is_used, "{} uses {above}", path.display());
            }
        }
    }
}
