//! The game that `testing/black-box` plays. Its world is append-only lists of tags, and each task says
//! how long the lists that it used were, so that the order of all tasks can be worked out from outside.

mod bans;
mod bulk;
mod chores;
mod corners;
mod extras;
mod features;
mod releases;

use std::hint::black_box;
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};
use unzoned::prelude::*;

const PAGE: usize = 32;
const PAD: usize = 1500;
const BEAT_MS: u64 = 200;
/// By these words the check tells the game's own panics from the runtime's.
const STAGED_PANIC: &str = "the game panics on purpose";

/// The end of a list. `pad` changes a little with each append, to exercise deltas.
#[derive(Object, Codec, Clone, Default)]
struct List {
    len: u64,
    hash: u64,
    tail: Vec<u64>,
    pad: Bytes,
    pad_hash: u64,
}

/// An older part of a list.
#[derive(Object, Codec, Clone)]
struct Page {
    tags: Vec<u64>,
}

/// An account's latest timer.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Armed {
    tag: u64,
    handle: TimerHandle,
}

/// Who bid last.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Bid {
    by: String,
}

/// What the one periodic timer has done.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Pulse {
    start_ms: u64,
    beats: u64,
}

#[derive(Serialize, Deserialize, Clone, Default)]
#[serde(default)]
struct Plan {
    reads: Vec<String>,
    writes: Vec<String>,
    /// Also read a list that is chosen by what the others held.
    hop: bool,
    /// Also append to the list of the last caller who did this.
    outbid: bool,
    /// Do it all, and then reject.
    refuse: bool,
    timer_ms: Option<u64>,
    cancel: bool,
    sleep_ms: u64,
    deed: Option<features::Deed>,
    chores: Vec<chores::Chore>,
    extra: Option<extras::Extra>,
}

/// A list's name, length and hash, before the task changed it.
type Seen = (String, u64, u64);

fn mix(hash: u64, value: u64) -> u64 {
    (hash * 1_000_003 + value) % 2_147_483_647
}

fn hash_of(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |hash, &byte| mix(hash, byte.into()))
}

/// A list called `flip...` is deleted and made under its other name at each append, to exercise absence.
fn place(name: &str, len: u64) -> Ref<List> {
    if name.starts_with("flip") && len % 2 == 1 {
        Ref::named(format!("{name}.odd"))
    } else {
        Ref::named(name)
    }
}

fn load(tx: &mut Tx, name: &str) -> Result<List> {
    let mut found = tx.try_read(place(name, 0))?.map(|list| List::clone(&list));
    if name.starts_with("flip")
        && let Some(odd) = tx.try_read(place(name, 1))?
        && found.replace(List::clone(&odd)).is_some()
    {
        return Err(reject!(code = "torn", "{} is in two places", name));
    }
    let list = found.unwrap_or_default();
    if hash_of(&list.pad) != list.pad_hash {
        return Err(reject!(code = "torn", "{} has damaged bytes", name));
    }
    Ok(list)
}

fn append(tx: &mut Tx, name: &str, tag: u64) -> Result<Seen> {
    let mut list = load(tx, name)?;
    let seen = (name.to_owned(), list.len, list.hash);
    let (from, to) = (place(name, list.len), place(name, list.len + 1));
    list.hash = mix(list.hash, tag);
    list.tail.push(tag);
    if list.tail.len() == PAGE {
        let page = Ref::<Page>::named(format!("{name}.{}", list.len / PAGE as u64));
        tx.create(page, Page { tags: std::mem::take(&mut list.tail) })?;
    }
    list.len += 1;
    let mut pad = list.pad.to_vec();
    // Placement treats small objects differently.
    let (least, growth) = if name.starts_with("small") { (8, 1) } else { (PAD, 40) };
    pad.resize(least + (list.len / 8 % 5) as usize * growth, 7);
    pad[list.hash as usize % least] = tag as u8;
    list.pad_hash = hash_of(&pad);
    list.pad = pad.into();
    if list.len == 1 {
        tx.create(to, list)?;
    } else if from == to {
        *tx.write(to)? = list;
    } else {
        tx.delete(from)?;
        tx.create(to, list)?;
    }
    Ok(seen)
}

/// Computes for `INDEPENDENT_TOIL_US`, so that a light load is worth several threads.
fn toil() {
    static MICROS: LazyLock<u64> =
        LazyLock::new(|| std::env::var("INDEPENDENT_TOIL_US").map_or(0, |it| it.parse().expect("a number")));
    let end = Instant::now() + Duration::from_micros(*MICROS);
    while Instant::now() < end {
        std::hint::spin_loop();
    }
}

/// Carries out a plan. `hints` are only there to be fetched ahead. Tags are even, and a timer's is the next.
#[task]
fn step(tx: &mut Tx, tag: u64, plan: Plan, hints: Vec<Ref<List>>) -> Result<(u64, Vec<Seen>, Vec<u64>)> {
    drop(hints);
    let me = tx.caller().to_string();
    let mut seen = Vec::new();
    for name in &plan.reads {
        let list = load(tx, name)?;
        seen.push((name.clone(), list.len, list.hash));
    }
    for name in &plan.writes {
        seen.push(append(tx, name, tag)?);
    }
    if plan.outbid {
        let bid = Ref::<Bid>::singleton();
        if tx.exists(&bid)? {
            let last = std::mem::replace(&mut tx.write(&bid)?.by, me.clone());
            if !plan.writes.contains(&last) {
                seen.push(append(tx, &last, tag)?);
            }
        } else {
            tx.create(&bid, Bid { by: me.clone() })?;
        }
    }
    if plan.hop {
        let name = format!("room{}", seen.iter().map(|seen| seen.2).sum::<u64>() % 6);
        if !plan.writes.contains(&name) {
            let list = load(tx, &name)?;
            seen.push((name, list.len, list.hash));
        }
    }
    let armed = Ref::<Armed>::named(me.as_str());
    if plan.cancel
        && let Some(last) = tx.try_read(&armed)?.map(|last| Armed::clone(&last))
        && tx.cancel(&last.handle)?
    {
        append(tx, &format!("cancelled-{me}"), last.tag)?;
    }
    if let Some(delay) = plan.timer_ms {
        let due_ms = tx.now_ms() + delay;
        let handle = tx.schedule_after(Duration::from_millis(delay), fire(tag + 1, due_ms))?;
        if tx.exists(&armed)? {
            tx.delete(&armed)?;
        }
        tx.create(&armed, Armed { tag: tag + 1, handle })?;
    }
    let mut found = plan.deed.map_or(Ok(Vec::new()), |deed| features::carry_out(tx, &deed, tag))?;
    for chore in &plan.chores {
        found.push(chores::carry_out(tx, chore, tag)?);
    }
    if let Some(extra) = &plan.extra {
        found.extend(extras::carry_out(tx, extra, tag, &seen)?);
    }
    toil();
    // An overload that costs the machine nothing.
    std::thread::sleep(Duration::from_millis(plan.sleep_ms));
    if plan.refuse {
        return Err(reject!(code = "refused", "{:?}", seen));
    }
    Ok((tag, seen, found))
}

/// Like `step`, but its players never have it write, so it may run as a remote read.
#[task]
fn look(tx: &mut Tx, tag: u64, plan: Plan, hints: Vec<Ref<List>>) -> Result<(u64, Vec<Seen>, Vec<u64>)> {
    drop(hints);
    survey(tx, tag, &plan)
}

/// Like `look`, but always of one object. A node learns from each task's name what it needs.
#[task]
fn peek(tx: &mut Tx, tag: u64, plan: Plan, hints: Vec<Ref<List>>) -> Result<(u64, Vec<Seen>, Vec<u64>)> {
    drop(hints);
    survey(tx, tag, &plan)
}

/// Like `look`, but once in a long while it writes after all.
#[task]
fn glance(tx: &mut Tx, tag: u64, plan: Plan, hints: Vec<Ref<List>>) -> Result<(u64, Vec<Seen>, Vec<u64>)> {
    drop(hints);
    survey(tx, tag, &plan)
}

fn survey(tx: &mut Tx, tag: u64, plan: &Plan) -> Result<(u64, Vec<Seen>, Vec<u64>)> {
    let mut seen = Vec::new();
    for name in &plan.reads {
        let list = load(tx, name)?;
        seen.push((name.clone(), list.len, list.hash));
    }
    if plan.hop {
        let name = format!("room{}", seen.iter().map(|seen| seen.2).sum::<u64>() % 6);
        let list = load(tx, &name)?;
        seen.push((name, list.len, list.hash));
    }
    for name in &plan.writes {
        seen.push(append(tx, name, tag)?);
    }
    toil();
    if plan.refuse {
        return Err(reject!(code = "refused", "{:?}", seen));
    }
    Ok((tag, seen, Vec::new()))
}

#[task]
fn fire(tx: &mut Tx, tag: u64, due_ms: u64) -> Result<()> {
    if tx.now_ms() < due_ms {
        append(tx, "early", tag)?;
    }
    let me = tx.caller().to_string();
    append(tx, &format!("fired-{me}"), tag)?;
    append(tx, &format!("room{}", tag / 2 % 6), tag)?;
    Ok(())
}

#[task]
fn beat(tx: &mut Tx) -> Result<()> {
    tx.write(Ref::<Pulse>::singleton())?.beats += 1;
    Ok(())
}

/// How often the periodic timer has run, and how often it has been due by the machine's clock.
/// In a task that has waited, `now_ms` may be older than what it reads.
#[task]
fn pulse(tx: &mut Tx) -> Result<(u64, u64)> {
    let pulse = tx.read(Ref::<Pulse>::singleton())?;
    let clock_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    Ok((pulse.beats, clock_ms.saturating_sub(pulse.start_ms) / BEAT_MS))
}

/// A list's length, and up to 64 pages of its tags from `page` on.
#[task]
fn audit(tx: &mut Tx, name: String, page: u64) -> Result<(u64, Vec<u64>)> {
    let list = load(tx, &name)?;
    let full = list.len / PAGE as u64;
    let pages: Vec<_> =
        (page..full.min(page + 64)).map(|i| Ref::<Page>::named(format!("{name}.{i}"))).collect();
    tx.prefetch(pages.iter().map(|page| page.for_read()))?;
    let mut tags = Vec::new();
    for page in &pages {
        tags.extend(&tx.read(page)?.tags);
    }
    if full < page + 64 {
        tags.extend(list.tail);
    }
    Ok((list.len, tags))
}

fn descend(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(descend(depth + 1)) + 1 }
}

/// Appends, and then never returns.
#[task]
fn run_away(tx: &mut Tx, tag: u64, plan: Plan, how: String) -> Result<u64> {
    for name in &plan.writes {
        append(tx, name, tag)?;
    }
    Ok(misbehave(&how))
}

/// Whether the timer `gorge` uses up memory.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Hunger {
    is_on: bool,
}

/// The first call sets the timer.
#[task]
fn set_hunger(tx: &mut Tx, is_on: bool) -> Result<()> {
    let hunger = Ref::<Hunger>::singleton();
    if tx.exists(&hunger)? {
        tx.write(hunger)?.is_on = is_on;
    } else {
        tx.create(hunger, Hunger { is_on })?;
        tx.schedule_after(Duration::from_secs(1), gorge())?;
    }
    Ok(())
}

#[task]
fn gorge(tx: &mut Tx) -> Result<()> {
    if tx.read(Ref::<Hunger>::singleton())?.is_on {
        misbehave("hoard");
    }
    Ok(())
}

/// `hoard` uses up memory, and stops at 3 GiB for the machine's sake. `kill` has the same end without the memory.
fn misbehave(how: &str) -> u64 {
    match how {
        "abort" => std::process::abort(),
        "exit" => std::process::exit(3),
        "overflow" => descend(0),
        "kill" => {
            drop(std::process::Command::new("sh").args(["-c", "kill -9 $PPID"]).status());
            misbehave("block")
        }
        "hoard" => {
            let _hoard: Vec<_> = (0..3 << 10).map(|_| black_box(vec![1u8; 1 << 20])).collect();
            misbehave("block")
        }
        "block" => loop {
            std::thread::park();
        },
        "allocate" => loop {
            black_box(vec![1u8; 64 << 10]);
        },
        _ => loop {
            std::hint::spin_loop();
        },
    }
}

fn begin(tx: &mut Tx) -> Result<()> {
    let start_ms = tx.now_ms();
    tx.create(Ref::<Pulse>::singleton(), Pulse { start_ms, beats: 0 })?;
    tx.schedule_every(Duration::from_millis(BEAT_MS), beat())?;
    Ok(())
}

fn main() -> std::process::ExitCode {
    // The lists are written through their codecs, and most other objects through serde.
    assert!(unzoned::has_codec::<List>() && unzoned::has_codec::<Page>());
    let game =
        Game::new().task(step).task(audit).task(pulse).task(run_away).task(set_hunger).scheduled(gorge);
    let game = corners::add_to(releases::add_to(game.task(look).task(peek).task(glance)));
    let game = chores::add_to(features::add_to(bulk::add_to(bans::add_to(game))));
    extras::add_to(game).scheduled(fire).scheduled(beat).on_new_world(begin).main()
}
