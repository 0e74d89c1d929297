//! The game that the tests play. Its tasks leave traces from which a loss, a repeat or a reordering shows.

mod hooks;
mod names;
mod runaways;

use std::process::ExitCode;
use std::time::Duration;

use unzoned::prelude::*;
use unzoned::watch::anyone;

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Wallet {
    /// May be negative, so that no payment is refused.
    gold: i64,
    payments: u64,
}

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct List {
    entries: Vec<u64>,
    timer: Option<TimerHandle>,
}

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Blob {
    filling: Bytes,
}

fn change<T: Object + Default, R>(tx: &Tx, object: &Ref<T>, how: impl FnOnce(&mut T) -> R) -> Result<R> {
    if !tx.exists(object)? {
        tx.create(object, T::default())?;
    }
    Ok(how(&mut *tx.write(object)?))
}

/// Returns how many payments the caller has made.
#[task]
fn pay(tx: &mut Tx, to: Ref<Wallet>, gold: i64) -> Result<u64> {
    change(tx, &to, |wallet| wallet.gold += gold)?;
    change(tx, &Ref::<Wallet>::named(tx.caller()), |wallet| {
        wallet.gold -= gold;
        wallet.payments += 1;
        wallet.payments
    })
}

#[task]
fn gold(tx: &mut Tx, of: Ref<Wallet>) -> Result<i64> {
    Ok(tx.read(of)?.gold)
}

/// Returns the list's new length.
#[task]
fn append(tx: &mut Tx, list: Ref<List>, entry: u64) -> Result<usize> {
    change(tx, &list, |list| {
        list.entries.push(entry);
        list.entries.len()
    })
}

#[task]
fn entries(tx: &mut Tx, list: Ref<List>) -> Result<Vec<u64>> {
    Ok(tx.try_read(list)?.map_or(Vec::new(), |list| list.entries.clone()))
}

#[task]
fn append_later(tx: &mut Tx, list: Ref<List>, entry: u64, after_ms: u64) -> Result<()> {
    tx.schedule_after(Duration::from_millis(after_ms), append(list, entry)).map(drop)
}

#[task]
fn stamp(tx: &mut Tx, list: Ref<List>) -> Result<()> {
    change(tx, &list, |list| list.entries.push(tx.now_ms()))
}

/// Has the list stamped with the time: at once if there is no delay. Returns the present time.
#[task]
fn stamp_later(tx: &mut Tx, list: Ref<List>, after_ms: Option<u64>, repeat: bool) -> Result<u64> {
    let task = stamp(list.clone());
    let timer = match after_ms.map(Duration::from_millis) {
        None => tx.schedule(task)?,
        Some(period) if repeat => tx.schedule_every(period, task)?,
        Some(delay) => tx.schedule_after(delay, task)?,
    };
    change(tx, &list, |list| list.timer = Some(timer))?;
    Ok(tx.now_ms())
}

/// Returns whether the list's timer was pending, and the list as it is now.
#[task]
fn cancel(tx: &mut Tx, list: Ref<List>) -> Result<(bool, Vec<u64>)> {
    let list = tx.read(list)?;
    let timer = list.timer.as_ref().ok_or(reject!("the list never had a timer"))?;
    Ok((tx.cancel(timer)?, list.entries.clone()))
}

/// Appends to the list, and then makes an object of this size.
#[task]
fn append_and_fill(tx: &mut Tx, list: Ref<List>, bytes: usize) -> Result<()> {
    change(tx, &list, |list| list.entries.push(0))?;
    tx.insert(Blob { filling: vec![7; bytes].into() }).map(drop)
}

#[task]
fn append_and_panic(tx: &mut Tx, list: Ref<List>) -> Result<()> {
    change(tx, &list, |list| list.entries.push(0))?;
    panic!("as planned");
}

/// Computes for very roughly this long, and adds a gold piece. Returns how many there are.
#[task]
fn toil(tx: &mut Tx, wallet: Ref<Wallet>, micros: u64) -> Result<i64> {
    let gold = change(tx, &wallet, |wallet| {
        wallet.gold += 1;
        wallet.gold
    })?;
    let stir = |state: u64, _| (state ^ state >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    std::hint::black_box((0..500 * micros).fold(gold as u64, stir));
    Ok(gold)
}

#[task]
fn recite(_: &mut Tx, bytes: usize) -> Result<String> {
    Ok("a".repeat(bytes))
}

#[task]
fn fill(tx: &mut Tx, blob: Ref<Blob>, bytes: usize) -> Result<()> {
    change(tx, &blob, |blob| blob.filling = vec![7; bytes].into())
}

/// Deletes the blob, and returns how large it was.
#[task]
fn discard(tx: &mut Tx, blob: Ref<Blob>) -> Result<usize> {
    let bytes = tx.read(&blob)?.filling.len();
    tx.delete(&blob).map(|_| bytes)
}

fn is_in_debt(tx: &Tx, _: &Ref<Wallet>) -> Result<bool> {
    Ok(tx.try_read(Ref::<Wallet>::named(tx.caller()))?.is_some_and(|wallet| wallet.gold < 0))
}

/// A wallet that is named after a time is open until then.
fn is_still_open(tx: &Tx, wallet: &Ref<Wallet>) -> Result<bool> {
    Ok(wallet.name().parse().is_ok_and(|closes_ms: u64| tx.now_ms() < closes_ms))
}

fn found(tx: &mut Tx) -> Result<()> {
    change(tx, &Ref::<List>::named("foundings"), |list| list.entries.push(tx.now_ms()))
}

fn main() -> ExitCode {
    runaways::add_to(names::add_to(hooks::add_to(Game::new())))
        .task(pay)
        .task(gold)
        .task(append)
        .task(entries)
        .task(append_later)
        .scheduled(stamp)
        .task(stamp_later)
        .task(cancel)
        .task(append_and_fill)
        .task(append_and_panic)
        .task(toil)
        .task(recite)
        .task(fill)
        .task(discard)
        .watch(anyone, |list: &List| list.entries.clone())
        .watch(anyone, |blob: &Blob| "a".repeat(blob.filling.len()))
        .watch(is_still_open, |wallet| wallet.gold)
        .watch(is_in_debt, |wallet| wallet.gold)
        .on_new_world(found)
        .main()
}
