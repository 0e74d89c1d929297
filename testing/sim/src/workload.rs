//! What players ask for. Each kind of task is there to provoke one of the runtime's policies.

use strum::IntoEnumIterator;
use unzoned_api::{Ref, Task};
use unzoned_check::messages::Deed;
use unzoned_check::{Key, Mark};
use unzoned_client::Call;

use crate::dice::Dice;
use crate::game::{self, Ending, List, MARK_STEP, PURSES, Schedule, named};
use crate::unruly::{self, Unruly};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Kind {
    /// Reads and appends among a few lists: conflicts, loans and recalls.
    Few,
    /// The same among many: cold reads, eviction and drift.
    Many,
    /// Lists that are read often and written seldom: copies.
    ReadMostly,
    /// One or two lists that everybody writes: travel.
    Hot,
    /// Lists that one player uses again and again, and others now and then: keeps.
    Own,
    /// Large values with small changes: deltas.
    Large,
    Transfer,
    /// Needs that keep changing: reservations.
    Chase,
    /// Creation, deletion and absence.
    Flag,
    /// Minted keys.
    Shelf,
    Timer,
    /// Objects named after the player, with a shared one that changes now and then: households.
    Roam,
    /// Several hot lists that are never needed together: shedding.
    Market,
    /// One hot list, each of whose tasks needs what the last one brought: trails.
    Auction,
    /// Maps and a queue that grow and shrink.
    Collections,
    /// Objects that are named after minted keys, random numbers and the time.
    Christen,
    /// Tasks that only read, or seldom write, what others write: remote reads.
    Look,
    /// Many objects that are deleted and made again, by one player after another.
    Churn,
    /// Values of 1 MB, some of which are mostly read.
    Huge,
    /// Draws that decide which lists are needed: bound tasks.
    Gamble,
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub mix: Vec<(Kind, u64)>,
    pub few: usize,
    pub many: usize,
    /// The chance that a task changes a read-mostly list.
    pub rewrite: f64,
    /// The chance that a task has a caller's id.
    pub ids: f64,
    /// How far apart the machines' clocks can be, if there is a bound.
    pub skew_ms: Option<u64>,
}

/// A task, and what the history should know of it beforehand.
#[derive(Clone, Debug)]
pub struct Order {
    pub(crate) mark: Mark,
    pub(crate) call: Call,
    pub(crate) intends: Vec<Key>,
    /// How many runs its timer has, and which lists they append to.
    pub(crate) timer: Option<(u64, Vec<Key>)>,
    /// What it does with channels and inboxes.
    pub(crate) deeds: Vec<Deed>,
}

impl Order {
    pub(crate) fn new<T: Task>(mark: Mark, task: T, intends: &[Ref<List>]) -> Order {
        let call = Call::new(T::NAME, &task).expect("arguments are plain data");
        Order {
            mark,
            call,
            intends: intends.iter().map(|list| list.name().into()).collect(),
            timer: None,
            deeds: Vec::new(),
        }
    }

    pub(crate) fn update(
        mark: Mark,
        reads: Vec<Ref<List>>,
        appends: Vec<Ref<List>>,
        ending: Ending,
    ) -> Order {
        Order::new(mark, game::update(mark, reads, appends.clone(), ending), &appends)
    }
}

impl Workload {
    pub(crate) fn draw(dice: &mut Dice, skew_ms: Option<u64>) -> Workload {
        let share = dice.pick(&[0.15, 0.5, 1.0]);
        let kinds: Vec<_> = Kind::iter()
            .filter(|kind| {
                !matches!(
                    kind,
                    Kind::Roam
                        | Kind::Market
                        | Kind::Auction
                        | Kind::Collections
                        | Kind::Christen
                        | Kind::Look
                        | Kind::Churn
                        | Kind::Huge
                        | Kind::Gamble
                )
            })
            .collect();
        let mut mix: Vec<_> = kinds.iter().copied().filter(|_| dice.chance(share)).collect();
        mix.push(dice.pick(&kinds));
        Workload {
            mix: mix.into_iter().map(|kind| (kind, dice.scale(1..=16))).collect(),
            few: dice.scale(2..=12) as usize,
            many: dice.scale(20..=200) as usize,
            rewrite: dice.pick(&[0.003, 0.02, 0.1]),
            ids: dice.pick(&[0.0, 0.05, 0.5]),
            skew_ms,
        }
    }

    /// `armed` are the marks of the tasks that have set timers so far.
    pub(crate) fn order(&self, dice: &mut Dice, mark: Mark, player: usize, armed: &[Mark]) -> Order {
        let some = |dice: &mut Dice, family: &str, size: usize, counts: &[usize]| -> Vec<Ref<List>> {
            (0..dice.pick(counts)).map(|_| named(family, dice.below(size))).collect()
        };
        let own = |dice: &mut Dice, counts: &[usize]| {
            let owner = if dice.chance(0.03) { player / 2 } else { player };
            some(dice, &format!("own{owner}"), 3, counts)
        };
        let (reads, appends) = match dice.weighted(&self.mix).expect("a mix has a kind") {
            Kind::Few => {
                (some(dice, "few", self.few, &[0, 1, 2]), some(dice, "few", self.few, &[0, 1, 1, 2, 3]))
            }
            Kind::Many => {
                (some(dice, "many", self.many, &[0, 1, 3]), some(dice, "many", self.many, &[0, 1, 2, 4]))
            }
            Kind::ReadMostly if dice.chance(self.rewrite) => (vec![], some(dice, "rule", 3, &[1, 1, 2])),
            Kind::ReadMostly => (some(dice, "rule", 3, &[1, 1, 2]), own(dice, &[0, 1, 1])),
            Kind::Hot => (vec![], [some(dice, "hot", 2, &[1, 1, 1, 2]), own(dice, &[0, 1])].concat()),
            Kind::Own => (own(dice, &[0, 1]), own(dice, &[1, 2])),
            Kind::Large => (some(dice, "large", 3, &[0, 1]), some(dice, "large", 3, &[1, 1, 2])),
            Kind::Huge if dice.chance(0.5) => (some(dice, "huge", 12, &[1, 1, 3]), own(dice, &[0, 1])),
            Kind::Huge if dice.chance(0.3) => (vec![], some(dice, "huge", 12, &[1, 2, 6])),
            Kind::Huge => (vec![], some(dice, "huge", 4, &[1, 1, 2])),
            Kind::Market => (vec![], some(dice, "stall", 10, &[1])),
            Kind::Transfer => return transfer(dice, mark),
            Kind::Chase => {
                let task =
                    game::chase(mark, dice.below(self.few) as u64, self.few as u64, dice.pick(&[1, 2, 4]));
                return Order::new(mark, task, &[]);
            }
            Kind::Auction => return Order::new(mark, game::bid(mark, self.many as u64), &[]),
            Kind::Collections => return crate::collections::order(dice, mark, self.many),
            Kind::Christen => return unruly::order(mark, Unruly::Christen(dice.pick(&[1, 3, 6]))),
            Kind::Gamble => {
                let tables = some(dice, "many", self.many, &[0, 0, 1]);
                let (family, size) = dice.pick(&[("few", self.few), ("many", self.many), ("hot", 2)]);
                let prize = named(family, dice.below(size)).name().into();
                return crate::gambling::order(
                    mark,
                    tables.iter().map(|it| it.name().into()).collect(),
                    prize,
                );
            }
            Kind::Look => {
                let (family, size) = dice.pick(&[("few", self.few), ("many", self.many), ("hot", 2)]);
                let lists = some(dice, family, size, &[1, 1, 1, 2]);
                let ending = if dice.chance(0.1) { Ending::Refuse } else { Ending::Commit };
                match dice.below(10) {
                    0..=5 => return Order::new(mark, game::look(mark, lists, ending), &[]),
                    6 => return Order::new(mark, game::glance(mark, lists[0].clone()), &[]),
                    _ => (vec![], lists),
                }
            }
            Kind::Churn => {
                // A player stays with a flag for a while, so that its cell keeps it.
                let near = player * 7 + (mark / MARK_STEP) as usize / 40 + dice.below(2);
                let list =
                    named("flag", if dice.chance(0.7) { near } else { dice.below(self.many) } % self.many);
                return match dice.chance(0.7) {
                    true => Order::new(mark, game::toggle(mark, list.clone()), &[list]),
                    false => Order::new(mark, game::peek(mark, list), &[]),
                };
            }
            Kind::Flag => return flag(dice, mark, self.few),
            Kind::Shelf => return shelf(dice, mark, self.few),
            Kind::Timer => return self.timer(dice, mark, armed),
            Kind::Roam => return roam(dice, mark, account_of(player), self.few),
        };
        let ending = dice.weighted(&[(Ending::Commit, 40), (Ending::Refuse, 4), (Ending::Panic, 1)]);
        Order::update(mark, reads, appends, ending.unwrap_or(Ending::Commit))
    }

    fn timer(&self, dice: &mut Dice, mark: Mark, armed: &[Mark]) -> Order {
        if !armed.is_empty() && dice.chance(0.4) {
            let alarm = named("alarm", dice.pick(&armed[armed.len().saturating_sub(8)..]));
            return Order::new(mark, game::disarm(mark, alarm.clone()), &[alarm]);
        }
        let runs = if dice.chance(0.3) { dice.within(2..=MARK_STEP - 5) } else { 1 };
        let schedule = Schedule { period_ms: dice.scale(1..=1000), runs, skew_ms: self.skew_ms };
        let (alarm, target) = (named("alarm", mark), named("few", dice.below(self.few)));
        let timer = Some((runs, vec![alarm.name().into(), target.name().into()]));
        Order { timer, ..Order::new(mark, game::arm(mark, target, schedule), &[alarm]) }
    }
}

fn transfer(dice: &mut Dice, mark: Mark) -> Order {
    if dice.chance(0.2) {
        return Order::new(mark, game::count_gold(mark), &[]);
    }
    let (from, to) = (named("purse", dice.below(PURSES)), named("purse", dice.below(PURSES)));
    Order::new(mark, game::transfer(mark, from.clone(), to.clone(), dice.scale(1..=150)), &[from, to])
}

/// Players come in pairs that share an account, and so race with each other's ids and objects.
pub(crate) fn account_of(player: usize) -> usize {
    player / 2
}

fn roam(dice: &mut Dice, mark: Mark, account: usize, places: usize) -> Order {
    if dice.chance(0.05) {
        let other = Ref::named(dice.below(account + 2).to_string());
        return Order::new(mark, game::toggle(mark, other.clone()), &[other]);
    }
    // Some accounts move on after twenty of the world's tasks, and others after hundreds.
    let stay = 20 << (2 * (account % 3));
    let here = account / 2 + (mark / MARK_STEP) as usize / stay;
    let visited: Vec<_> =
        (0..dice.pick(&[0, 1, 1, 1, 1, 2])).map(|n| named("place", (here + n) % places)).collect();
    let intends = [visited.clone(), vec![Ref::named(account.to_string())]].concat();
    Order::new(mark, game::roam(mark, visited), &intends)
}

fn flag(dice: &mut Dice, mark: Mark, flags: usize) -> Order {
    // The first is mostly looked at, so that its absence gets copied.
    let number = dice.below(flags);
    let list = named("flag", number);
    match dice.chance(if number == 0 { 0.05 } else { 0.6 }) {
        true => Order::new(mark, game::toggle(mark, list.clone()), &[list]),
        false => Order::new(mark, game::peek(mark, list), &[]),
    }
}

fn shelf(dice: &mut Dice, mark: Mark, shelves: usize) -> Order {
    let shelf = named("shelf", dice.below(shelves));
    match dice.chance(0.3) {
        true => Order::new(mark, game::shelve(mark, shelf.clone()), &[shelf]),
        false => Order::new(mark, game::visit(mark, shelf, dice.chance(0.35)), &[]),
    }
}
