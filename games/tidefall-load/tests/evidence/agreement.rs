//! The handlers and the model were written apart. Here they must agree, on ordinary play and at the edges.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidefall::objects::Boss;
use tidefall_load::history::Fate;
use tidefall_load::reply::Field;
use tidefall_load::task::Task::{self, *};
use tidefall_load::traffic::{Generator, Plan, Scenario};

use crate::table::{SIZE, Table};

pub fn play_peak(table: &mut Table, seed: u64) {
    let (timed_us, closed_lots) = (0..20_000_000, Default::default());
    let plan = Plan {
        scenario: Scenario::Peak,
        size: SIZE,
        seed,
        storm_per_s: 1,
        timed_us,
        ramp_us: 0,
        closed_lots,
    };
    for arrival in Generator::new(plan).unwrap() {
        table.fire_timers();
        table.play(arrival.player, arrival.task);
    }
    table.fire_timers();
}

/// A few players, and arguments that are often wrong or extreme.
fn mischief(rng: &mut impl Rng) -> Task {
    let mut number = || *[0, 0, 1, 1, 2, 3, 4, 9_999].choose(rng).unwrap();
    let (n, targets) = (number(), (0..number().min(9)).map(|_| number()).collect());
    let amount = *[-1, 0, 1, 7, 99, 255, 256, 400_000_000, i64::MAX].choose(rng).unwrap();
    match rng.random_range(0..1_500) {
        0 => CloseLot { lot: n, after_ms: 0 },
        choice => match choice % 15 {
            0 => Sail { sector: n, x: -3, y: 4 },
            1 => Strike { target: n },
            2 => Broadside { targets },
            3 => Gather {},
            4 => Craft { recipe: n },
            5 => Quest { quest: amount },
            6 => Buy { seller: n, price: amount },
            7 => Deposit { gold: amount },
            8 => Withdraw { gold: amount },
            9 => Join { guild: n },
            10 => Bid { lot: n, raise: amount },
            11 => HitBoss { boss: n },
            12 => Inspect { target: n },
            13 => Retune { recipe: n, xp: amount },
            _ => Settle { lot: n },
        },
    }
}

#[test]
fn peak_traffic_passes_on_a_new_world_and_on_a_used_one() {
    let mut table = Table::new();
    play_peak(&mut table, 1);
    assert_eq!(table.broken_rules(), []);
    table.begin_another_run();
    play_peak(&mut table, 2);
    assert_eq!(table.broken_rules(), []);
}

#[test]
fn wrong_and_extreme_arguments_are_judged_alike() {
    let (mut table, mut rng) = (Table::new(), Xoshiro256PlusPlus::seed_from_u64(3));
    for _ in 0..20_000 {
        table.play(rng.random_range(0..4), mischief(&mut rng));
        table.fire_timers();
    }
    assert_eq!(table.broken_rules(), []);
    table.overlap_all();
    assert_eq!(table.broken_rules(), []);
}

#[test]
fn tasks_of_unknown_fate_fail_nothing_whether_or_not_they_committed() {
    let (mut table, mut rng) = (Table::new(), Xoshiro256PlusPlus::seed_from_u64(4));
    for _ in 0..5_000 {
        let (player, task, before) = (rng.random_range(0..4), mischief(&mut rng), table.objects.clone());
        match rng.random_range(0..200) {
            0 => table.play_unanswered(player, task),
            1 => {
                table.play_unanswered(player, task);
                (table.objects, table.timers) = (before, Vec::new());
            }
            _ => drop(table.play(player, task)),
        }
        table.fire_timers();
    }
    assert_eq!(table.broken_rules(), []);
}

#[test]
fn a_pack_is_sold_empty_and_its_buyer_scraps_the_excess() {
    let mut table = Table::new();
    table.play(1, Craft { recipe: 0 });
    for _ in 0..33 {
        assert!(table.play(0, Buy { seller: 1, price: 1 }).reply().is_some());
    }
    assert!(matches!(table.play(0, Buy { seller: 1, price: 1 }).fate, Fate::Rejected(_)));
    assert_eq!(table.play(1, Inspect { target: 0 }).reply().unwrap().values[2], (Field::Items, 64));
    assert_eq!(table.broken_rules(), []);
}

#[test]
fn the_killing_blow_earns_a_thousand_xp_and_revives_the_boss() {
    let mut table = Table::new();
    table.tamper(0, |boss: &mut Boss| (boss.hp, boss.rev) = (3, 1));
    table.begin_another_run();
    let reply = table.play(9, HitBoss { boss: 0 }).reply().unwrap();
    assert_eq!(reply.values[..], [(Field::Hp, 1_000_000), (Field::Xp, 1_001)]);
    assert_eq!(table.broken_rules(), []);
}

#[test]
fn a_seller_may_outbid_itself_and_win_its_own_lot() {
    let mut table = Table::new();
    table.play(0, Bid { lot: 0, raise: 600_000_000 });
    assert!(table.play(0, Bid { lot: 0, raise: 19 }).reply().is_some());
    table.play(1, CloseLot { lot: 0, after_ms: 5 });
    table.play(2, CloseLot { lot: 0, after_ms: 5 });
    table.fire_timers();
    assert_eq!(table.play(1, Inspect { target: 0 }).reply().unwrap().values[0], (Field::Gold, 970_000_000));
    assert_eq!(table.broken_rules(), []);
}

#[test]
fn seeding_again_changes_nothing() {
    let mut table = Table::new();
    table.play(0, Buy { seller: 1, price: 5 });
    table.seed();
    assert_eq!(table.broken_rules(), []);
}
