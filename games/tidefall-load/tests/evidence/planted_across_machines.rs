//! Anomalies that no one machine can see. Players 0, 1 and 2 are on different ones.

use tidefall::objects::{Lot, Pack, Player, Ship};
use tidefall_load::fleet::Summary;
use tidefall_load::fleet::run::Run;
use tidefall_load::history::{Fate, NEVER, Record};
use tidefall_load::object::Kind;
use tidefall_load::play::Share;
use tidefall_load::report::{Passage, Timing};
use tidefall_load::task::Task::*;
use tidefall_load::traffic::SECOND_US;
use tidefall_load::world::batches::lane_of;

use crate::agreement::play_peak;
use crate::machines::{Machines, part, rules};
use crate::table::{SIZE, Table};

const NONE: [&str; 0] = [];
const NOT_DONE: [&str; 2] = ["not done"; 2];

/// The player hits the boss and is told so, but the world forgets it.
fn lose_a_hit(table: &mut Table, player: u32) {
    let before = table.objects.clone();
    table.play(player, HitBoss { boss: 0 });
    table.objects = before;
}

/// The player hits the boss once, and it counts twice.
fn double_a_hit(table: &mut Table, player: u32) {
    table.play(player, HitBoss { boss: 0 });
    table.play(player, HitBoss { boss: 0 });
    table.records.pop();
}

#[test]
fn one_lost_write_among_thousands_is_found_and_named() {
    let (mut table, mut machines) = (Table::new(), Machines::default());
    play_peak(&mut table, 1);
    table.play(0, Gather {});
    let before = table.objects.clone();
    table.play(1, HitBoss { boss: 3 });
    table.objects = before;
    table.play(2, HitBoss { boss: 3 });
    machines.end_run(&mut table);
    machines.audit(&mut table);
    let report = machines.report();
    assert_eq!(rules(&report), ["revs", "final-revs"]);
    assert!(
        report.verdict.check.ends_with("a write was lost (and 1 more like it)"),
        "only the boss and its hitter"
    );
}

#[test]
fn a_doubled_write_is_found() {
    let mut table = Table::new();
    double_a_hit(&mut table, 0);
    table.play(1, HitBoss { boss: 0 });
    assert_eq!(Machines::broken_rules(&mut table), ["revs", "final-revs"]);
}

#[test]
fn a_lost_and_a_doubled_write_do_not_hide_each_other() {
    let mut table = Table::new();
    lose_a_hit(&mut table, 0);
    table.play(1, HitBoss { boss: 0 });
    double_a_hit(&mut table, 0);
    assert_eq!(Machines::broken_rules(&mut table), ["revs"]);
}

#[test]
fn an_invented_write_is_found_in_the_world_and_in_a_reply() {
    let mut table = Table::new();
    table.play(0, Gather {});
    table.tamper(140, |ship: &mut Ship| ship.rev += 1);
    assert_eq!(Machines::broken_rules(&mut table), ["revs", "final-revs"]);

    let mut table = Table::new();
    let Fate::Committed(reply) = &mut table.play(1, Quest { quest: 1 }).fate else { unreachable!() };
    reply.seen[0].1 = 77;
    assert_eq!(Machines::broken_rules(&mut table), ["revs"]);
}

#[test]
fn an_unanswered_task_excuses_one_unseen_write_and_no_lost_one() {
    let after = |harm: fn(&mut Table)| {
        let mut table = Table::new();
        table.play(1, HitBoss { boss: 0 });
        table.play_unanswered(0, HitBoss { boss: 0 });
        harm(&mut table);
        table.play(1, HitBoss { boss: 0 });
        Machines::broken_rules(&mut table)
    };
    assert_eq!(after(|_| {}), NONE);
    assert_eq!(after(|table| double_a_hit(table, 0)), ["revs", "final-revs"]);
    assert_eq!(after(|table| lose_a_hit(table, 0)), ["revs"]);
}

#[test]
fn an_unanswered_deposit_excuses_a_write_to_one_vault_only() {
    let mut table = Table::new();
    table.play_unanswered(0, Deposit { gold: 1 });
    table.tamper(1, |vault: &mut tidefall::objects::Vault| vault.rev += 1);
    assert_eq!(Machines::broken_rules(&mut table), ["revs", "final-revs"]);
}

#[test]
fn too_many_unanswered_tasks_leave_no_verdict_and_as_many_doubled_ones_fail() {
    for (fate, outcome) in [(Fate::Unknown, NOT_DONE), (Fate::Unavailable, ["revs", "final-revs"])] {
        let mut table = Table::new();
        for player in (0..SIZE.players).cycle().take(10_000) {
            let unheard = table.play(player, HitBoss { boss: 0 });
            (unheard.fate, unheard.answered_us) = (fate.clone(), NEVER);
            table.play(player, HitBoss { boss: 0 });
        }
        assert_eq!(Machines::broken_rules(&mut table), outcome);
    }
}

#[test]
fn a_lost_timer_and_an_unreadable_reply_are_found() {
    let mut table = Table::new();
    table.play(1, CloseLot { lot: 1, after_ms: 1_000 });
    assert_eq!(Machines::broken_rules(&mut table), ["settlements"]);
    table.play(2, Inspect { target: 1 }).fate = Fate::Garbled("not a map".into());
    assert_eq!(Machines::broken_rules(&mut table), ["replies"]);
}

#[test]
fn an_item_in_two_shares_is_found_wherever_the_copy_is() {
    let share_of = |pack| lane_of(SIZE, Kind::Pack.at(pack)) % 3;
    let [online, offline] =
        [0, SIZE.players].map(|from| (from..).find(|&it| share_of(it) != share_of(7)).unwrap());
    for holder in [online, offline] {
        let mut table = Table::new();
        table.tamper(holder, |pack: &mut Pack| pack.items[0].id.0 = 7);
        assert_eq!(Machines::broken_rules(&mut table), ["unique-items"]);
    }
    for lot in 0..SIZE.lots() {
        let mut table = Table::new();
        table.tamper(lot, |lot: &mut Lot| lot.item.as_mut().unwrap().id = tidefall::objects::ItemId(7, 0));
        assert_eq!(Machines::broken_rules(&mut table), ["unique-items"]);
    }
}

#[test]
fn the_audits_sums_span_the_shares() {
    let mut table = Table::new();
    table.tamper(1, |player: &mut Player| player.gold += 1);
    table.tamper(2, |pack: &mut Pack| pack.items.truncate(31));
    table.tamper(3, |ship: &mut Ship| ship.sector = unzoned::Ref::named(0));
    table.remove(Kind::Journal.at(149));
    assert_eq!(Machines::broken_rules(&mut table), ["existence", "gold", "item-count", "sector-counts"]);
}

#[test]
fn runs_are_checked_from_one_audit_to_the_next() {
    let (mut table, mut machines) = (Table::new(), Machines::default());
    for seed in 1..=3 {
        play_peak(&mut table, seed);
        machines.end_run(&mut table);
        assert_eq!(rules(&machines.report()), NOT_DONE);
        if seed != 2 {
            machines.audit(&mut table);
            assert_eq!(rules(&machines.report()), NONE);
        }
    }
    assert_eq!(machines.report().fleet.unwrap().runs_checked_together, 2);
    machines.files.drain(..3);
    assert_eq!(rules(&machines.report()), NONE, "the first audit stands for the first run");
    machines.files.remove(0);
    assert_eq!(rules(&machines.report()), NOT_DONE, "but not with a part missing");
}

#[test]
fn a_run_with_a_part_missing_or_repeated_has_no_report() {
    let mut machines = Machines::default();
    machines.end_run(&mut Table::new());
    machines.files[0] = machines.files[1].clone();
    assert!(format!("{:#}", machines.try_report().unwrap_err()).contains("2/3, 2/3, 3/3"));
}

#[test]
fn the_combined_figures_are_those_of_the_whole_history() {
    // A task each millisecond. Those of players 0 to 29 wait from a fault at 5 s until 5.45 s.
    let record = |ms: u64| {
        let (player, due_us) = (ms as u32 % SIZE.players, ms * 1000);
        let is_stuck = player < 30 && (5_000..5_450).contains(&ms);
        let answered_us = if is_stuck { 5_450_000 } else { due_us } + 2_000 + ms * 7 % 9_000;
        let (task, fate) = (Gather {}, Fate::Committed(Default::default()));
        Record {
            player,
            seq: ms,
            task,
            storm: ms.is_multiple_of(5),
            due_us,
            sent_us: due_us,
            answered_us,
            refused: false,
            fate,
        }
    };
    let (records, outage_us): (Vec<_>, _) = ((0..20_000).map(record).collect(), 5 * SECOND_US..9 * SECOND_US);
    let mut machines = Machines::default();
    for share in Share::ALL.split(3) {
        let run = Run::of(&part(&records, share, 1, true), Some(outage_us.clone())).unwrap();
        machines.keep(Summary::Run(Box::new(run)));
    }
    let (report, whole) = (machines.report(), part(&records, Share::ALL, 1, true));
    let json = |timing: Timing| serde_json::to_value(Timing { timeline: Vec::new(), ..timing }).unwrap();
    assert_eq!(json(report.timing), json(Timing::of(&whole.played.history, 0..20 * SECOND_US)));

    let recovery = report.recovery.unwrap();
    assert_eq!((recovery.sessions_affected, recovery.time_to_recover_ms), (30, Some(500)));
    let alone = Passage::by_waits(&whole.played, outage_us, 0..20 * SECOND_US).finish(&[]);
    assert_eq!(serde_json::to_value(recovery).unwrap(), serde_json::to_value(alone).unwrap());
    assert_eq!(report.fleet.unwrap().stalls[0].from_s, 5.0);
}
