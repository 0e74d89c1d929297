//! The game that simulated players play: ordinary handlers, which tell the checkers all that they saw.
//!
//! Every task has a mark, and appends it to each list that it changes. What lists cannot show (gold,
//! deleted objects, the bytes of large values) the handlers check themselves, and report as `impossible`.

use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use unzoned_api::prelude::*;
use unzoned_api::{Error, Handlers, watch};
use unzoned_check::{Mark, Read, Reply};

use crate::{pieces, talk};

/// The code of a rejection that a correct runtime never lets a client hear.
pub const IMPOSSIBLE: &str = "impossible";
/// The code of a refusal whose message is what the handler had read, as JSON.
pub const REFUSED: &str = "refused";
pub const PURSES: usize = 6;
const GOLD_EACH: u64 = 100;
/// The mark of the handler for a new world.
pub const GENESIS: Mark = 1;
/// The marks after a task's own are for the runs of its timer. The last of them must never be seen.
pub const MARK_STEP: Mark = 10;
/// How much of a list an ordinary read reports.
pub const TAIL: usize = 2;
pub const HUGE_BYTES: usize = 1_000_000;

#[derive(Object, Codec, Clone, Default)]
pub struct List {
    pub marks: Vec<Mark>,
    pub gold: u64,
    /// Lists with minted names, which exist for as long as they are named here.
    children: Vec<Ref<List>>,
    /// The pending timer that appends to this list, and when it is next due.
    timer: Option<(TimerHandle, u64)>,
    padding: Bytes,
    checksum: u64,
}

/// Exists while the list of the same name has an odd length, which it holds.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Flag(usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Commit,
    Refuse,
    Panic,
}

/// Whether a task with these arguments asks for a panic. Its player is not told the panic's words.
pub fn is_meant_to_panic(args: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Args {
        ending: Ending,
    }
    matches!(rmp_serde::from_slice(args), Ok(Args { ending: Ending::Panic }))
}

/// A timer's schedule. With more than one run it is periodic, and its last run cancels it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Schedule {
    pub period_ms: u64,
    pub runs: u64,
    /// How far apart the machines' clocks can be, if there is a bound.
    pub skew_ms: Option<u64>,
}

pub fn handlers() -> Handlers {
    let game = Handlers::new().number_views_from_zero();
    let lists = crate::collections::add_to(crate::unruly::add_to(crate::near::add_to(game)))
        .on_new_world(genesis)
        .task(update)
        .task(look)
        .task(glance)
        .task(roll)
        .task(crate::gambling::gamble)
        .task(chase)
        .task(bid)
        .task(mint)
        .task(discover)
        .task(audit);
    let objects = lists.task(transfer).task(count_gold).task(toggle).task(peek).task(shelve).task(visit);
    let objects = objects.task(talk::speak).task(pieces::read_ends).task(pieces::read_piece);
    let watched = objects.watch(is_usher, |list| tail(list, 1)).watch(is_public, |list| tail(list, TAIL));
    watched.watch(watch::anyone, |flag: &Flag| flag.0).task(roam).task(arm).task(disarm).scheduled(ring)
}

pub fn may_be_watched(key: &str) -> bool {
    !key.starts_with("list/alarm")
}

fn is_public(_: &Tx, list: &Ref<List>) -> Result<bool> {
    Ok(may_be_watched(list.key().as_str()))
}

/// For half of the accounts, which view they get hangs on a list that is often elsewhere, and keeps changing.
fn is_usher(tx: &Tx, list: &Ref<List>) -> Result<bool> {
    let is_odd = |list: unzoned_api::ReadGuard<List>| list.marks.len() % 2 == 1;
    let is_asked = tx.caller().ends_with(['1', '3', '5']) && is_public(tx, list)?;
    Ok(is_asked && tx.try_read(named("few", 0))?.is_some_and(is_odd))
}

/// How many marks are left out, and the rest.
fn tail(list: &List, length: usize) -> (usize, Vec<Mark>) {
    let skipped = list.marks.len().saturating_sub(length);
    (skipped, list.marks[skipped..].to_vec())
}

pub fn named(family: &str, number: impl std::fmt::Display) -> Ref<List> {
    Ref::named(format!("{family}-{number}"))
}

/// Whether every append to the list must toggle its [`Flag`]. A list that is just a number is an account's.
pub fn has_flag(list: &str) -> bool {
    list.starts_with("flag") || list.parse::<usize>().is_ok()
}

/// A transaction that keeps notes.
pub(crate) struct Witness<'a, 'b> {
    tx: &'a Tx<'b>,
    pub notes: Reply,
}

impl<'a, 'b> Witness<'a, 'b> {
    pub fn new(tx: &'a Tx<'b>, mark: Mark) -> Self {
        Witness { tx, notes: Reply { mark, ..Reply::default() } }
    }

    /// The list, which is empty if it does not exist. Reports its last `tail` marks, the first time.
    pub fn read(&mut self, name: &Ref<List>, tail: usize) -> Result<List> {
        let list = self.tx.try_read(name)?.map_or_else(List::default, |list| List::clone(&list));
        let sound = list.marks.is_empty() || list.checksum == FxBuildHasher.hash_one(&list.padding);
        require(sound, || format!("the bytes of {name} are not those that were written"))?;
        if self.notes.reads.iter().all(|read| read.key != name.name()) {
            let skipped = list.marks.len().saturating_sub(tail);
            let marks = list.marks[skipped..].to_vec();
            self.notes.reads.push(Read { key: name.name().into(), skipped, marks });
        }
        Ok(list)
    }

    /// Makes the change, and appends the mark unless it is there already.
    pub fn append(&mut self, name: &Ref<List>, change: impl FnOnce(&mut List)) -> Result<()> {
        let exists = self.tx.try_write(name)?.is_some();
        let mut list = self.read(name, TAIL)?;
        if self.notes.appends.iter().all(|key| key != name.name()) {
            self.notes.appends.push(name.name().into());
            list.marks.push(self.notes.mark);
        }
        // One account's list is often too large to move with its session.
        if name.name().starts_with("large") || name.name() == "1" {
            list.padding = scribble(&list.padding, self.notes.mark);
        } else if name.name().starts_with("huge") {
            list.padding = repaint(&list.padding, self.notes.mark);
        }
        list.checksum = FxBuildHasher.hash_one(&list.padding);
        change(&mut list);
        if exists { self.tx.write(name).map(|mut old| *old = list) } else { self.tx.create(name, list) }
    }

    pub fn end(self, ending: Ending) -> Result<Reply> {
        match ending {
            Ending::Commit => Ok(self.notes),
            Ending::Refuse => Err(self.refusal()),
            Ending::Panic => panic!("on purpose"),
        }
    }

    fn refusal(&self) -> Error {
        reject!(code = REFUSED, "{}", serde_json::to_string(&self.notes.reads).expect("reads are plain data"))
    }
}

pub fn require(holds: bool, what: impl FnOnce() -> String) -> Result<()> {
    if holds { Ok(()) } else { Err(reject!(code = IMPOSSIBLE, "{}", what())) }
}

/// Some kilobytes, with a few bytes changed, put in or taken out.
fn scribble(old: &[u8], mark: Mark) -> Bytes {
    let noise = |n: u64| FxBuildHasher.hash_one((mark, n)) as usize;
    let mut bytes = old.to_vec();
    if bytes.len() < 100 {
        bytes = (0..2000 + noise(0) as u64 % 10_000).map(|n| noise(n) as u8).collect();
    }
    for edit in 0..1 + noise(1) as u64 % 3 {
        let at = noise(10 + edit) % (bytes.len() - 8);
        bytes.splice(at..at + noise(20 + edit) % 8, mark.to_le_bytes()[..noise(30 + edit) % 8].to_vec());
    }
    bytes.into()
}

/// A megabyte. One change in three leaves nothing of the last, so that no delta can shorten it.
fn repaint(old: &[u8], mark: Mark) -> Bytes {
    if !old.is_empty() && !(mark / MARK_STEP).is_multiple_of(3) {
        return scribble(old, mark);
    }
    let mut bytes = vec![0; HUGE_BYTES];
    rand::RngCore::fill_bytes(&mut rand_pcg::Pcg64Mcg::new(u128::from(mark) << 8), &mut bytes);
    bytes.into()
}

fn genesis(tx: &mut Tx) -> Result<()> {
    let mut witness = Witness::new(tx, GENESIS);
    (0..PURSES).try_for_each(|n| witness.append(&named("purse", n), |purse| purse.gold += GOLD_EACH))
}

#[task]
pub fn update(
    tx: &mut Tx,
    mark: Mark,
    reads: Vec<Ref<List>>,
    appends: Vec<Ref<List>>,
    ending: Ending,
) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    reads.iter().try_for_each(|list| witness.read(list, TAIL).map(drop))?;
    appends.iter().try_for_each(|list| witness.append(list, |_| ()))?;
    witness.end(ending)
}

/// Shows its first random number in the place of a read, which no checker would believe.
#[task]
pub fn roll(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    let read = Read { key: "die".into(), skipped: tx.rng().random::<u32>() as usize, marks: Vec::new() };
    Ok(Reply { mark, reads: vec![read], ..Reply::default() })
}

/// It never writes, so it may run as a remote read.
#[task]
pub fn look(tx: &mut Tx, mark: Mark, reads: Vec<Ref<List>>, ending: Ending) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    reads.iter().try_for_each(|list| witness.read(list, TAIL).map(drop))?;
    witness.end(ending)
}

/// It seldom writes, so a remote read of it may have to be declined.
#[task]
pub fn glance(tx: &mut Tx, mark: Mark, list: Ref<List>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    if witness.read(&list, TAIL)?.marks.len() % 5 == 4 {
        witness.append(&list, |_| ())?;
    }
    Ok(witness.notes)
}

/// Each list's last mark points at the next list, so every commit changes what the other chasers need.
#[task]
pub fn chase(tx: &mut Tx, mark: Mark, start: u64, links: u64, hops: u8) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let mut at = start;
    for _ in 0..hops {
        let last = witness.read(&named("link", at), TAIL)?.marks.last().copied();
        at = last.map_or(at + 1, |mark| mark / MARK_STEP) % links;
    }
    witness.append(&named("link", at), |_| ())?;
    witness.append(&named("link", start), |_| ())?;
    Ok(witness.notes)
}

/// Its arguments are no references, so nothing can be fetched ahead.
#[task]
pub fn discover(tx: &mut Tx, mark: Mark, names: Vec<String>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    names.iter().try_for_each(|name| witness.append(&Ref::named(name), |_| ()))?;
    Ok(witness.notes)
}

/// A mark names a bidder, and the lot's last mark names the one who is outbid.
#[task]
pub fn bid(tx: &mut Tx, mark: Mark, bidders: u64) -> Result<Reply> {
    let (mut witness, lot) = (Witness::new(tx, mark), named("lot", 0));
    let bidder = |mark: Mark| named("bidder", mark / MARK_STEP % bidders);
    witness.append(&bidder(mark), |_| ())?;
    if let Some(&outbid) = witness.read(&lot, TAIL)?.marks.last() {
        witness.append(&bidder(outbid), |_| ())?;
    }
    witness.append(&lot, |_| ())?;
    Ok(witness.notes)
}

/// The most marks of one list that an audit's reply has room for.
const AUDITED: usize = 40_000;

/// Reads a list, as far back as a reply has room for, and the whole of its children. Refuses while its timer is pending.
#[task]
pub fn audit(tx: &mut Tx, mark: Mark, list: Ref<List>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let list = witness.read(&list, AUDITED)?;
    list.children.iter().try_for_each(|child| witness.read(child, usize::MAX).map(drop))?;
    if list.timer.is_some() { Err(witness.refusal()) } else { Ok(witness.notes) }
}

#[task]
pub fn transfer(tx: &mut Tx, mark: Mark, from: Ref<List>, to: Ref<List>, gold: u64) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    witness.append(&to, |purse| purse.gold += gold)?;
    if witness.read(&from, TAIL)?.gold < gold {
        return Err(witness.refusal());
    }
    witness.append(&from, |purse| purse.gold -= gold)?;
    Ok(witness.notes)
}

#[task]
pub fn count_gold(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let purses: Vec<_> = (0..PURSES).map(|n| named("purse", n)).collect();
    tx.prefetch(purses.iter().map(Ref::for_read))?;
    let total: u64 = purses.iter().map(|purse| Ok(witness.read(purse, TAIL)?.gold)).sum::<Result<_>>()?;
    require(total == PURSES as u64 * GOLD_EACH, || format!("the purses hold {total} gold"))?;
    Ok(witness.notes)
}

#[task]
pub fn toggle(tx: &mut Tx, mark: Mark, list: Ref<List>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    flip(&mut witness, &list)?;
    Ok(witness.notes)
}

/// Toggles the list that is named after the caller, and appends to the places.
#[task]
pub fn roam(tx: &mut Tx, mark: Mark, places: Vec<Ref<List>>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    flip(&mut witness, &Ref::named(tx.caller()))?;
    places.iter().try_for_each(|place| witness.append(place, |_| ()))?;
    Ok(witness.notes)
}

fn flip(witness: &mut Witness<'_, '_>, list: &Ref<List>) -> Result<()> {
    match check_flag(witness, list)? {
        length if length % 2 == 1 => witness.tx.delete(list.sibling::<Flag>())?,
        length => witness.tx.create(list.sibling(), Flag(length + 1))?,
    }
    witness.append(list, |_| ())
}

#[task]
pub fn peek(tx: &mut Tx, mark: Mark, list: Ref<List>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    check_flag(&mut witness, &list)?;
    Ok(witness.notes)
}

fn check_flag(witness: &mut Witness<'_, '_>, list: &Ref<List>) -> Result<usize> {
    let flag = witness.tx.try_read(list.sibling::<Flag>())?.map(|flag| flag.0);
    let length = witness.read(list, TAIL)?.marks.len();
    require(flag == (length % 2 == 1).then_some(length), || {
        format!("{list} is {length} long, its flag {flag:?}")
    })?;
    Ok(length)
}

#[task]
pub fn shelve(tx: &mut Tx, mark: Mark, shelf: Ref<List>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let child = tx.insert(List::default())?;
    witness.append(&child, |_| ())?;
    witness.append(&shelf, |shelf| shelf.children.push(child))?;
    Ok(witness.notes)
}

/// Reads the lists, and appends to a new one.
#[task]
pub fn mint(tx: &mut Tx, mark: Mark, reads: Vec<Ref<List>>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    reads.iter().try_for_each(|list| witness.read(list, TAIL).map(drop))?;
    witness.append(&tx.insert(List::default())?, |_| ())?;
    Ok(witness.notes)
}

/// Appends to one of a shelf's children, or deletes it.
#[task]
pub fn visit(tx: &mut Tx, mark: Mark, shelf: Ref<List>, delete: bool) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let children = witness.read(&shelf, TAIL)?.children;
    let chosen = (mark / MARK_STEP) as usize % children.len().max(1);
    let child = children.get(chosen).ok_or_else(|| witness.refusal())?;
    require(tx.exists(child)?, || format!("{child} is on {shelf}, but does not exist"))?;
    witness.append(child, |_| ())?;
    if delete {
        tx.delete(child)?;
        witness.append(&shelf, |shelf| drop(shelf.children.remove(chosen)))?;
    }
    Ok(witness.notes)
}

/// Sets a timer. Its `n`th run appends `mark + n` to `target`, and to the timer's own list.
#[task]
pub fn arm(tx: &mut Tx, mark: Mark, target: Ref<List>, schedule: Schedule) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let (period, due_ms) = (Duration::from_millis(schedule.period_ms), tx.now_ms() + schedule.period_ms);
    let timer = match schedule.runs {
        1 => tx.schedule_after(period, ring(mark, target, schedule))?,
        _ => tx.schedule_every(period, ring(mark, target, schedule))?,
    };
    witness.append(&named("alarm", mark), |alarm| alarm.timer = Some((timer, due_ms)))?;
    Ok(witness.notes)
}

#[task]
pub fn disarm(tx: &mut Tx, mark: Mark, alarm: Ref<List>) -> Result<Reply> {
    let mut witness = Witness::new(tx, mark);
    let (timer, _) = witness.read(&alarm, TAIL)?.timer.ok_or_else(|| witness.refusal())?;
    require(tx.cancel(&timer)?, || format!("the timer of {alarm} is gone, but never ran"))?;
    witness.append(&alarm, |alarm| alarm.timer = None)?;
    Ok(witness.notes)
}

/// Nobody hears a timer's reply. So a run that is early, or one too many, leaves a mark that no task has.
#[task]
fn ring(tx: &mut Tx, armed_by: Mark, target: Ref<List>, schedule: Schedule) -> Result<()> {
    let name = named("alarm", armed_by);
    let alarm = Witness::new(tx, 0).read(&name, 0)?;
    let is_due = |due_ms: u64| schedule.skew_ms.is_none_or(|skew_ms| tx.now_ms() + skew_ms >= due_ms);
    let Some((timer, due_ms)) = alarm.timer.filter(|&(_, due_ms)| is_due(due_ms)) else {
        return Witness::new(tx, armed_by + MARK_STEP - 1).append(&name, |alarm| alarm.timer = None);
    };
    let run = alarm.marks.len() as u64;
    if run == schedule.runs && run > 1 {
        tx.cancel(&timer)?;
    }
    let mut witness = Witness::new(tx, armed_by + run);
    let next = (run < schedule.runs).then_some((timer, due_ms + schedule.period_ms));
    witness.append(&name, |alarm| alarm.timer = next)?;
    witness.append(&target, |_| ())
}
