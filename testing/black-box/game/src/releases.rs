//! Two releases of a game, with other types and tasks. `INDEPENDENT_RELEASE=2` makes the program the second.
//! The first also has a bug that the second mends: its timers and `on_leave` run away for some accounts.

use std::sync::LazyLock;
use std::time::Duration;
use unzoned::prelude::*;

const TITHE_MS: u64 = 500;

static IS_SECOND: LazyLock<bool> =
    LazyLock::new(|| std::env::var("INDEPENDENT_RELEASE").is_ok_and(|release| release == "2"));

/// Calls a function of the release that this program is.
macro_rules! released {
    ($($call:tt)*) => { if *IS_SECOND { second::$($call)* } else { first::$($call)* } };
}

/// What each release does with an account's objects. `use_gear` counts a use, and says what it found.
mod first {
    use super::*;

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    pub struct Hero {
        pub gold: u64,
    }

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    enum Pet {
        #[default]
        Calm,
    }

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    struct Badge {
        uses: u64,
    }

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    struct Belt {
        uses: u64,
        sword: Option<u64>,
    }

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    struct Chest {
        uses: u64,
        wealth: f32,
    }

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    struct Tent {
        uses: u64,
        pose: Pose,
    }

    #[derive(Serialize, Deserialize, Clone, Default)]
    enum Pose {
        #[default]
        Rest,
    }

    /// A value in a map.
    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    struct Pouch {
        uses: u64,
    }

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    struct Quiver {
        arrows: [Arrow; 2],
    }

    #[derive(Serialize, Deserialize, Clone, Default)]
    struct Arrow {
        uses: u64,
    }

    #[task]
    pub fn gift(tx: &mut Tx, number: u64) -> Result<()> {
        enter(tx, number)
    }

    pub fn enlist(tx: &mut Tx) -> Result<()> {
        tx.create(mine(tx), Hero::default())?;
        tx.create(mine(tx), Pet::default())?;
        tx.create(mine(tx), Badge::default())?;
        tx.create(mine(tx), Belt::default())?;
        tx.create(mine(tx), Chest::default())?;
        tx.create(mine(tx), Quiver::default())?;
        tx.create(mine(tx), Tent::default())
    }

    pub fn earn(tx: &mut Tx) -> Result<u64> {
        let mut hero = tx.write(mine::<Hero>(tx))?;
        hero.gold += 1;
        Ok(hero.gold)
    }

    pub fn stroke(tx: &mut Tx) -> Result<()> {
        tx.read(mine::<Pet>(tx)).map(drop)
    }

    pub fn use_gear(tx: &mut Tx, gear: Gear, _mark: u64) -> Result<Found> {
        Ok(match gear {
            Gear::Badge => (count(&mut tx.write(mine::<Badge>(tx))?.uses), None),
            Gear::Tent => (count(&mut tx.write(mine::<Tent>(tx))?.uses), None),
            Gear::Quiver => (count(&mut tx.write(mine::<Quiver>(tx))?.arrows[1].uses), None),
            Gear::Pouch => {
                Map::<String, Pouch>::named("pouches").update(tx, &tx.caller().to_string(), |pouch| {
                    (count(&mut pouch.get_or_insert_default().uses), None)
                })?
            }
            Gear::Belt => {
                let mut belt = tx.write(mine::<Belt>(tx))?;
                (count(&mut belt.uses), Some(belt.sword.unwrap_or(0)))
            }
            Gear::Chest => {
                let mut chest = tx.write(mine::<Chest>(tx))?;
                (count(&mut chest.uses), Some(chest.wealth as u64))
            }
        })
    }
}

/// Each type has one of the changes that docs/game/changing-types.md allows. `use_gear` also leaves a mark in what is new.
mod second {
    use super::*;
    use std::mem::replace;

    #[derive(Object, Serialize, Deserialize, Clone)]
    #[object(version = 2, upgrade = count_in_pennies)]
    struct Hero {
        pennies: u64,
    }

    fn count_in_pennies(old: first::Hero) -> Hero {
        Hero { pennies: old.gold * 100 }
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    enum Pet {
        Calm,
        Wild,
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Badge {
        uses: u64,
        motto: u64,
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Belt {
        uses: u64,
        #[serde(alias = "sword")]
        weapon: Option<u64>,
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Chest {
        uses: u64,
        wealth: f64,
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Tent {
        uses: u64,
        pose: Pose,
    }

    #[derive(Serialize, Deserialize, Clone)]
    enum Pose {
        Rest { hours: u64 },
    }

    #[derive(Object, Serialize, Deserialize, Clone, Default)]
    struct Pouch {
        uses: u64,
        charm: u64,
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Quiver {
        arrows: [Arrow; 2],
    }

    #[derive(Serialize, Deserialize, Clone)]
    struct Arrow {
        uses: u64,
        feathers: u64,
    }

    /// It has one more parameter, which the first release must not drop.
    #[task]
    pub fn gift(tx: &mut Tx, number: u64, other: Option<u64>) -> Result<()> {
        [number].into_iter().chain(other).try_for_each(|number| enter(tx, number))
    }

    /// The first release lacks it.
    #[task]
    pub fn greet(_tx: &mut Tx) -> Result<()> {
        Ok(())
    }

    pub fn earn(tx: &mut Tx) -> Result<u64> {
        let mut hero = tx.write(mine::<Hero>(tx))?;
        hero.pennies += 100;
        Ok(hero.pennies / 100)
    }

    pub fn stroke(tx: &mut Tx) -> Result<()> {
        *tx.write(mine(tx))? = Pet::Wild;
        Ok(())
    }

    pub fn use_gear(tx: &mut Tx, gear: Gear, mark: u64) -> Result<Found> {
        Ok(match gear {
            Gear::Badge => {
                let mut badge = tx.write(mine::<Badge>(tx))?;
                (count(&mut badge.uses), Some(replace(&mut badge.motto, mark)))
            }
            Gear::Quiver => {
                let arrow = &mut tx.write(mine::<Quiver>(tx))?.arrows[1];
                (count(&mut arrow.uses), Some(replace(&mut arrow.feathers, mark)))
            }
            Gear::Pouch => {
                Map::<String, Pouch>::named("pouches").update(tx, &tx.caller().to_string(), |pouch| {
                    let pouch = pouch.get_or_insert_default();
                    (count(&mut pouch.uses), Some(replace(&mut pouch.charm, mark)))
                })?
            }
            Gear::Tent => {
                let mut tent = tx.write(mine::<Tent>(tx))?;
                let Pose::Rest { hours } = replace(&mut tent.pose, Pose::Rest { hours: mark });
                (count(&mut tent.uses), Some(hours))
            }
            Gear::Belt => {
                let mut belt = tx.write(mine::<Belt>(tx))?;
                (count(&mut belt.uses), Some(belt.weapon.replace(mark).unwrap_or(0)))
            }
            Gear::Chest => {
                let mut chest = tx.write(mine::<Chest>(tx))?;
                (count(&mut chest.uses), Some(replace(&mut chest.wealth, mark as f64) as u64))
            }
        })
    }
}

#[derive(Serialize, Deserialize, Clone, Copy)]
#[serde(rename_all = "snake_case")]
enum Gear {
    Badge,
    Belt,
    Chest,
    Pouch,
    Quiver,
    Tent,
}

/// How often some gear has been used, and its last mark, if this release can see that.
type Found = (u64, Option<u64>);

/// The timers that `promise` can set.
#[derive(Serialize, Deserialize, Clone, Copy)]
#[serde(rename_all = "snake_case")]
enum Work {
    Wage,
    Feed,
    Bonus,
    Gift,
    Gifts,
    Settle,
    Collect,
    Tithe,
}

/// The numbers of an account's timers that have run. It is the same in both releases.
#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Ledger {
    done: Vec<u64>,
    tithes: u64,
    tithes_since_ms: Option<u64>,
}

fn mine<T: Object>(tx: &Tx) -> Ref<T> {
    Ref::named(tx.caller())
}

fn count(uses: &mut u64) -> u64 {
    *uses += 1;
    *uses
}

/// The first release's bug. A vandal's name may end in the way in which it runs away.
fn lapse(tx: &Tx) {
    if !*IS_SECOND && tx.caller().contains("vandal") {
        crate::misbehave(tx.caller().rsplit('-').next().unwrap_or_default());
    }
    if !*IS_SECOND && tx.caller().contains("killer") {
        crate::misbehave("kill");
    }
}

/// What each hook does besides writing the diary.
pub fn hook(tx: &mut Tx, line: &str) -> Result<()> {
    if line == "logout" {
        lapse(tx);
    }
    if tx.caller().contains("hero") && tx.exists(mine::<Ledger>(tx))? {
        released!(earn(tx))?;
    }
    Ok(())
}

/// Makes the caller's objects, as the first release has them.
#[task]
fn enlist(tx: &mut Tx) -> Result<()> {
    tx.create(mine(tx), Ledger::default())?;
    first::enlist(tx)
}

/// In the second release this leaves a hero and a pet that the first cannot read.
#[task]
fn train(tx: &mut Tx) -> Result<u64> {
    released!(stroke(tx))?;
    released!(earn(tx))
}

#[task]
fn use_gear(tx: &mut Tx, gear: Gear, mark: u64) -> Result<(bool, Found)> {
    Ok((*IS_SECOND, released!(use_gear(tx, gear, mark))?))
}

/// Sets a timer, and says whether this release could.
#[task]
fn promise(tx: &mut Tx, number: u64, work: Work, after_ms: u64) -> Result<bool> {
    let after = Duration::from_millis(after_ms);
    match work {
        Work::Wage => tx.schedule_after(after, wage(number))?,
        Work::Feed => tx.schedule_after(after, feed(number))?,
        Work::Bonus | Work::Gifts if !*IS_SECOND => return Ok(false),
        Work::Gift if !*IS_SECOND => tx.schedule_after(after, first::gift(number))?,
        Work::Gift => tx.schedule_after(after, second::gift(number, None))?,
        Work::Gifts => tx.schedule_after(after, second::gift(number, Some(number + 1)))?,
        Work::Bonus => tx.schedule_after(after, bonus(number))?,
        Work::Settle => tx.schedule_after(after, settle(number))?,
        Work::Collect => tx.schedule_after(after, collect(number))?,
        Work::Tithe => {
            tx.write(mine::<Ledger>(tx))?.tithes_since_ms = Some(tx.now_ms());
            tx.schedule_every(Duration::from_millis(TITHE_MS), tithe())?
        }
    };
    Ok(true)
}

fn enter(tx: &mut Tx, number: u64) -> Result<()> {
    tx.write(mine::<Ledger>(tx))?.done.push(number);
    Ok(())
}

#[task]
fn wage(tx: &mut Tx, number: u64) -> Result<()> {
    released!(earn(tx))?;
    enter(tx, number)
}

#[task]
fn feed(tx: &mut Tx, number: u64) -> Result<()> {
    released!(stroke(tx))?;
    enter(tx, number)
}

/// Only the second release has this.
#[task]
fn bonus(tx: &mut Tx, number: u64) -> Result<()> {
    enter(tx, number)
}

#[task]
fn settle(tx: &mut Tx, number: u64) -> Result<()> {
    lapse(tx);
    enter(tx, number)
}

/// Sets more timers than it uses up, so it can meet its account's quota.
#[task]
fn collect(tx: &mut Tx, number: u64) -> Result<()> {
    tx.schedule(settle(number))?;
    tx.schedule(settle(number + 1)).map(drop)
}

#[task]
fn tithe(tx: &mut Tx) -> Result<()> {
    released!(earn(tx))?;
    tx.write(mine::<Ledger>(tx))?.tithes += 1;
    Ok(())
}

/// The timers that have run, and how often the periodic one has run and has been due.
#[task]
fn ledger(tx: &mut Tx, of: Ref<Ledger>) -> Result<(Vec<u64>, u64, u64)> {
    let ledger = tx.read(of)?;
    let due = ledger.tithes_since_ms.map_or(0, |since| tx.now_ms().saturating_sub(since) / TITHE_MS);
    Ok((ledger.done.clone(), ledger.tithes, due))
}

pub fn add_to(game: Game) -> Game {
    let game = game.task(enlist).task(train).task(use_gear).task(promise).task(ledger);
    let game = game.scheduled(wage).scheduled(feed).scheduled(settle).scheduled(collect).scheduled(tithe);
    match *IS_SECOND {
        true => game.scheduled(bonus).scheduled(second::gift).task(second::greet),
        false => game.scheduled(first::gift),
    }
}
