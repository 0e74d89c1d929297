//! What each task does to the model, and what its reply must be.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tidefall::Size;

use super::*;
use crate::object::Kind;
use crate::reply::{Field, Reply};
use crate::task::Task;

/// Why the rules reject a task.
pub type Refusal = &'static str;

/// Why this task must be rejected whatever state the world is in, if it must.
pub fn always_refused(me: u32, task: &Task, size: Size) -> Option<Refusal> {
    let exists = |kind: Kind, n: u32| (!kind.at(n).exists(size)).then_some("it names a missing object");
    let other = |n: u32| exists(Kind::Player, n).or((n == me).then_some("it names its own sender"));
    let amount = |amount: i64| (amount < 1).then_some("an amount is below 1");
    match *task {
        Task::Sail { sector, .. } => exists(Kind::Sector, sector),
        Task::Strike { target } | Task::Inspect { target } => other(target),
        Task::Broadside { ref targets } if !(1..=8).contains(&targets.len()) => {
            Some("it needs 1 to 8 targets")
        }
        Task::Broadside { ref targets } => targets.iter().enumerate().find_map(|(nth, target)| {
            other(*target).or(targets[..nth].contains(target).then_some("it repeats a target"))
        }),
        Task::Say { ref text } => {
            (!(1..=200).contains(&text.chars().count())).then_some("it is empty or too long")
        }
        Task::Gather {} | Task::Settle { .. } => None,
        Task::Craft { recipe } => exists(Kind::Recipe, recipe),
        Task::Quest { quest } => u8::try_from(quest).is_err().then_some("there is no such quest"),
        Task::Buy { seller, price } => other(seller).or(amount(price)),
        Task::Deposit { gold } | Task::Withdraw { gold } => amount(gold),
        Task::Join { guild } => exists(Kind::Vault, guild),
        Task::Bid { lot, raise } => exists(Kind::Lot, lot).or(amount(raise)),
        Task::CloseLot { lot, .. } => exists(Kind::Lot, lot),
        Task::HitBoss { boss } => exists(Kind::Boss, boss),
        Task::Retune { recipe, xp } => exists(Kind::Recipe, recipe).or(amount(xp)),
    }
}

impl Model {
    /// Runs a task. A refused one changes nothing.
    pub fn run(&mut self, me: u32, task: &Task) -> Result<Reply, Refusal> {
        if let Some(refusal) = always_refused(me, task, self.size) {
            return Err(refusal);
        }
        let mut step = Step { model: self, me, reply: Reply::default(), written: SmallVec::new() };
        step.run(task)?;
        Ok(step.reply.sorted())
    }
}

/// One task in progress. There is no undo, so every rule refuses before its first write.
struct Step<'a> {
    model: &'a mut Model,
    me: u32,
    reply: Reply,
    written: SmallVec<[Object; 10]>,
}

impl Step<'_> {
    fn run(&mut self, task: &Task) -> Result<(), Refusal> {
        let me = self.me;
        match *task {
            Task::Sail { sector, x, y } => self.sail(sector, x, y),
            Task::Strike { target } => self.strike(&[target], Field::Hull),
            Task::Broadside { ref targets } => self.strike(targets, Field::Hulls),
            Task::Gather {} => {
                let sector = self.read::<Ship>(me).sector;
                let ore = add(&mut self.write::<Pack>(me).ore, 1);
                let gathered = add(&mut self.write::<Sector>(sector).gathered, 1);
                self.say([(Field::Ore, ore), (Field::Gathered, gathered)]);
            }
            Task::Craft { recipe } => {
                let Recipe { kind, xp } = *self.read::<Recipe>(recipe);
                let pack = self.write::<Pack>(me);
                pack.crafted += 1;
                let item = Item { maker: me, count: STARTING_ITEMS + pack.crafted, kind, wear: 0 };
                self.give(me, item);
                self.say_item(item);
                self.earn(xp);
            }
            Task::Quest { quest } => {
                let progress = add(self.write::<Journal>(me).begun.entry(quest as u8).or_default(), 1);
                self.say([(Field::Progress, progress)]);
                self.earn(1);
            }
            Task::Buy { seller, price } => self.buy(seller, price as u64)?,
            Task::Deposit { gold } => self.bank(gold)?,
            Task::Withdraw { gold } => self.bank(-gold)?,
            Task::Join { guild } => {
                self.write::<Player>(me).guild = guild;
                let vault = self.read::<Vault>(guild).gold;
                self.say([(Field::Vault, vault)]);
            }
            Task::Bid { lot, raise } => self.bid(lot, raise as u64)?,
            Task::CloseLot { lot, .. } => {
                let price = self.read::<Lot>(lot).price;
                self.say([(Field::Price, price)]);
            }
            Task::Settle { lot } => self.settle(lot)?,
            Task::Say { .. } => _ = self.read::<Ship>(me),
            Task::HitBoss { boss } => self.hit_boss(boss),
            Task::Inspect { target } => {
                let Player { gold, xp, .. } = *self.read::<Player>(target);
                let hull = self.read::<Ship>(target).hull;
                let items = self.read::<Pack>(target).items.len() as u64;
                self.say([(Field::Gold, gold), (Field::Xp, xp), (Field::Hull, hull), (Field::Items, items)]);
            }
            Task::Retune { recipe, xp } => {
                self.read::<Player>(me);
                self.write::<Recipe>(recipe).xp = xp as u64;
                self.say([(Field::Xp, xp as u64)]);
            }
        }
        Ok(())
    }

    fn sail(&mut self, sector: u32, x: i32, y: i32) {
        let ship = self.write::<Ship>(self.me);
        let old = ship.sector;
        (ship.sector, ship.x, ship.y) = (sector, x, y);
        if old != sector {
            self.write::<Sector>(old).ships -= 1;
            self.write::<Sector>(sector).ships += 1;
        }
        let ships = self.read::<Sector>(sector).ships;
        self.say([(Field::Ships, ships)]);
    }

    fn strike(&mut self, targets: &[u32], field: Field) {
        let guns = self.read::<Ship>(self.me).guns;
        for &target in targets {
            let ship = self.write::<Ship>(target);
            let sinks = ship.hull <= guns;
            ship.hull = if sinks { FULL_HULL } else { ship.hull - guns };
            ship.sunk += u64::from(sinks);
            let hull = ship.hull;
            self.say([(field, hull)]);
        }
        self.earn(targets.len() as u64);
    }

    fn hit_boss(&mut self, boss: u32) {
        let me = self.me;
        let guns = self.read::<Ship>(me).guns;
        let boss = self.write::<Boss>(boss);
        let dies = boss.hp <= guns;
        boss.hp = if dies { FULL_HP } else { boss.hp - guns };
        boss.kills += u64::from(dies);
        remember(&mut boss.hitters, me, 32);
        let hp = boss.hp;
        self.say([(Field::Hp, hp)]);
        self.earn(if dies { 1_001 } else { 1 });
    }

    fn buy(&mut self, seller: u32, price: u64) -> Result<(), Refusal> {
        let gold = self.read::<Player>(self.me).gold.checked_sub(price).ok_or("the buyer lacks the gold")?;
        let item = *self.read::<Pack>(seller).items.back().ok_or("the seller has no item")?;
        self.write::<Player>(self.me).gold = gold;
        self.write::<Player>(seller).gold += price;
        self.write::<Pack>(seller).items.pop_back();
        self.give(self.me, item);
        self.say([(Field::Gold, gold)]);
        self.say_item(item);
        Ok(())
    }

    fn bank(&mut self, paid_in: i64) -> Result<(), Refusal> {
        let me = self.me;
        let Player { gold, guild, .. } = *self.read::<Player>(me);
        let gold = gold.checked_add_signed(-paid_in).ok_or("the player lacks the gold")?;
        let left =
            self.read::<Vault>(guild).gold.checked_add_signed(paid_in).ok_or("the vault lacks the gold")?;
        self.write::<Player>(me).gold = gold;
        let vault = self.write::<Vault>(guild);
        vault.gold = left;
        remember(&mut vault.ledger, (me, paid_in), 100);
        self.say([(Field::Gold, gold), (Field::Vault, left)]);
        Ok(())
    }

    fn bid(&mut self, lot: u32, raise: u64) -> Result<(), Refusal> {
        let me = self.me;
        let Lot { open, price: held, bidder, .. } = *self.read::<Lot>(lot);
        if !open {
            return Err("the lot is closed");
        }
        let price = held + raise;
        let means = self.read::<Player>(me).gold + if bidder == Some(me) { held } else { 0 };
        let gold = means.checked_sub(price).ok_or("the bidder lacks the gold")?;
        self.read::<House>(0);
        if let Some(bidder) = bidder {
            self.write::<Player>(bidder).gold += held;
        }
        self.write::<Player>(me).gold = gold;
        let lot = self.write::<Lot>(lot);
        (lot.price, lot.bidder) = (price, Some(me));
        self.say([(Field::Price, price), (Field::Gold, gold)]);
        Ok(())
    }

    fn settle(&mut self, lot: u32) -> Result<(), Refusal> {
        let Lot { open, seller, item, price, bidder } = *self.read::<Lot>(lot);
        if !open {
            return Err("the lot was closed already");
        }
        self.write::<Lot>(lot).open = false;
        if let (Some(winner), Some(item)) = (bidder, item) {
            let house = self.write::<House>(0);
            let fee = price * house.fee_percent / 100;
            house.gold += fee;
            self.write::<Player>(seller).gold += price - fee;
            self.write::<Lot>(lot).item = None;
            self.give(winner, item);
        }
        Ok(())
    }

    fn give(&mut self, account: u32, item: Item) {
        let pack = self.write::<Pack>(account);
        pack.scrapped += u64::from(pack.items.len() == 64);
        remember(&mut pack.items, item, 64);
    }

    fn earn(&mut self, xp: u64) {
        let xp = add(&mut self.write::<Player>(self.me).xp, xp);
        self.say([(Field::Xp, xp)]);
    }

    fn say_item(&mut self, item: Item) {
        self.say([(Field::Item, item.maker.into()), (Field::Item, item.count.into())]);
    }

    fn say<const N: usize>(&mut self, values: [(Field, u64); N]) {
        self.reply.values.extend(values);
    }

    fn read<T: Fields>(&mut self, number: u32) -> &T {
        T::of(&mut self.touch(T::KIND.at(number)).state)
    }

    fn write<T: Fields>(&mut self, number: u32) -> &mut T {
        let object = T::KIND.at(number);
        let first = !self.written.contains(&object);
        self.written.extend(first.then_some(object));
        let entry = self.touch(object);
        entry.rev += u64::from(first);
        T::of(&mut entry.state)
    }

    fn touch(&mut self, object: Object) -> &mut Entry {
        let entry = self.model.get_mut(object);
        if self.reply.seen.iter().all(|&(seen, _)| seen != object) {
            self.reply.seen.push((object, entry.rev));
        }
        entry
    }
}

fn add(total: &mut u64, more: u64) -> u64 {
    *total = total.saturating_add(more);
    *total
}

/// Keeps the last `limit` of a list.
fn remember<T>(list: &mut VecDeque<T>, newest: T, limit: usize) {
    if list.len() == limit {
        list.pop_front();
    }
    list.push_back(newest);
}
