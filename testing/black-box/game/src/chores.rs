//! Timers in bulk, names that a task makes up, and tasks that never settle, for `run.py --chores`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use unzoned::prelude::*;

/// Something that a step does besides appending. The step's tag names what it leaves behind.
#[derive(Serialize, Deserialize, Clone)]
#[serde(rename_all = "snake_case")]
pub enum Chore {
    Coin,
    Wind { count: usize, at_ms: u64, apart_ms: u64, bell: Bell },
    Unwind { batch: u64, from: usize, to: usize },
    Flounder,
    Mend,
}

/// What a timer does before it is counted.
#[derive(Serialize, Deserialize, Clone, Copy)]
#[serde(rename_all = "snake_case")]
pub enum Bell {
    Plain,
    Coin,
    Flounder,
    /// The same under another task's name, so that it can be cancelled by that name.
    Doomed,
}

/// How often each timer of a batch has rung, and has been cancelled.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Tally {
    rung: Vec<u8>,
    cancelled: Vec<u8>,
    early: u64,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Handles {
    all: Vec<TimerHandle>,
}

/// An object under a name that was made up.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Coin {
    owner: String,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Purse {
    drawn: u64,
    coins: Vec<Ref<Coin>>,
}

/// Once this exists, nothing flounders.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Mended {}

/// Returns the number that was drawn, or how many timers were set or cancelled.
pub fn carry_out(tx: &mut Tx, chore: &Chore, tag: u64) -> Result<u64> {
    match *chore {
        Chore::Coin => coin(tx, tag.to_string()),
        Chore::Wind { count, at_ms, apart_ms, bell } => {
            let mut all = Vec::new();
            for i in 0..count {
                let due_ms = at_ms + i as u64 * apart_ms;
                let delay = Duration::from_millis(due_ms.saturating_sub(tx.now_ms()));
                all.push(match bell {
                    Bell::Doomed => tx.schedule_after(delay, doomed(tag, i))?,
                    _ => tx.schedule_after(delay, ring(tag, i, due_ms, bell))?,
                });
            }
            tx.create(Ref::named(tag), Handles { all })?;
            tx.create(Ref::named(tag), Tally { rung: vec![0; count], cancelled: vec![0; count], early: 0 })?;
            Ok(count as u64)
        }
        Chore::Unwind { batch, from, to } => {
            let (handles, mut count) = (Handles::clone(&*tx.read(Ref::named(batch))?), 0);
            for i in from..to {
                if tx.cancel(&handles.all[i])? {
                    tx.write(Ref::<Tally>::named(batch))?.cancelled[i] += 1;
                    count += 1;
                }
            }
            Ok(count)
        }
        Chore::Flounder => flounder(tx).map(|()| 0),
        Chore::Mend => tx.create(Ref::singleton(), Mended {}).map(|()| 0),
    }
}

/// Names objects after minted keys, random numbers and the time, each only once the one before has been found free.
fn coin(tx: &mut Tx, owner: String) -> Result<u64> {
    let (mut coins, mut drawn) = (Vec::new(), 0);
    for round in 0..2 {
        let minted = tx.insert(Coin { owner: owner.clone() })?;
        drawn = tx.rng().random_range(0..1u64 << 52);
        let names = [
            format!("of{}", minted.name()),
            format!("r{drawn}"),
            format!("t{}.{owner}.{round}", tx.now_ms()),
        ];
        if drawn % 8 == 0 {
            let (party, guest) = (format!("party/{}", minted.name()), format!("guest{}", drawn % 1024));
            tx.join(&party, &guest)?;
            tx.leave(&party, &guest)?;
        }
        coins.push(minted);
        for name in names {
            let coin = Ref::<Coin>::named(name);
            if round == 0 && tx.exists(&coin)? {
                return Err(reject!(code = "torn", "{} was made up twice", coin.name()));
            }
            tx.create(&coin, Coin { owner: owner.clone() })?;
            coins.push(coin);
        }
    }
    tx.create(Ref::named(owner), Purse { drawn, coins })?;
    Ok(drawn)
}

/// Breaks the rules: each attempt asks for other objects.
fn flounder(tx: &mut Tx) -> Result<()> {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    if !tx.exists(Ref::<Mended>::singleton())? {
        for _ in 0..32 {
            tx.exists(Ref::<Coin>::named(format!(
                "{}.{}",
                std::process::id(),
                NEXT.fetch_add(1, Ordering::Relaxed)
            )))?;
        }
    }
    Ok(())
}

#[task]
fn ring(tx: &mut Tx, batch: u64, i: usize, due_ms: u64, bell: Bell) -> Result<()> {
    match bell {
        Bell::Plain => {}
        Bell::Coin => drop(coin(tx, format!("{batch}.{i}"))?),
        Bell::Flounder | Bell::Doomed => flounder(tx)?,
    }
    let early = tx.now_ms() < due_ms;
    let mut tally = tx.write(Ref::<Tally>::named(batch))?;
    tally.rung[i] += 1;
    tally.early += u64::from(early);
    Ok(())
}

#[task]
fn doomed(tx: &mut Tx, batch: u64, i: usize) -> Result<()> {
    ring(batch, i, 0, Bell::Doomed).run(tx)
}

#[task]
fn tallies(tx: &mut Tx, batches: Vec<Ref<Tally>>) -> Result<Vec<Option<Tally>>> {
    batches.iter().map(|batch| Ok(tx.try_read(batch)?.map(|tally| Tally::clone(&tally)))).collect()
}

#[task]
fn handles(tx: &mut Tx, batch: Ref<Handles>) -> Result<Handles> {
    Ok(Handles::clone(&*tx.read(batch)?))
}

/// A purse, and whom its coins say that they belong to.
type Counted = (Purse, Vec<String>);

#[task]
fn purses(tx: &mut Tx, owners: Vec<Ref<Purse>>) -> Result<Vec<Option<Counted>>> {
    let mut found = Vec::new();
    for owner in &owners {
        found.push(tx.try_read(owner)?.map(|purse| (Purse::clone(&purse), Vec::new())));
    }
    tx.prefetch(found.iter().flatten().flat_map(|(purse, _)| &purse.coins).map(|coin| coin.for_read()))?;
    for (purse, owners) in found.iter_mut().flatten() {
        for coin in &purse.coins {
            owners.push(tx.try_read(coin)?.map(|coin| coin.owner.clone()).unwrap_or_default());
        }
    }
    Ok(found)
}

pub fn add_to(game: Game) -> Game {
    game.task(tallies).task(handles).task(purses).scheduled(ring).scheduled(doomed)
}
