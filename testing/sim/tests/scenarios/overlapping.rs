//! Tools that run at once.

use unzoned_sim::{Cut, Fault, MS, SECOND, Setup};

use crate::one_death::{N1, N2, N3};
use crate::stage::{A, B, C, Stage, play};

#[test]
fn of_two_backups_into_one_folder_one_is_refused_and_the_other_is_whole() {
    play(3, 3, |stage| {
        for apart in [0, MS, 20 * MS, 5 * SECOND] {
            assert_eq!(stage.back_up_twice(apart).unwrap(), 1);
        }
    });
}

#[test]
fn a_ninth_backup_waits_for_longer_than_its_patience() {
    let mut stage = Stage::new(Setup::quiet(0, 3, 3));
    // Their few hundred bytes take minutes.
    (0..8).for_each(|_| stage.begin_backup(1));
    stage.run_for(2 * SECOND);
    stage.begin_backup(u64::MAX);
    while stage.is_backing_up() {
        stage.run_for(SECOND);
    }
    stage.finish_backup();
}

/// Each node may have let another eight in.
#[test]
fn backups_that_wait_do_not_wait_for_each_other() {
    play(3, 3, |stage| {
        (0..20).for_each(|_| stage.begin_backup(u64::MAX));
        (0..20).for_each(|_| drop(stage.finish_backup()));
    });
}

#[test]
fn a_restore_opens_no_world_from_which_recover_has_taken_objects() {
    let (mut stage, mut opened) = (Stage::new(Setup::quiet(0, 3, 3)), 0);
    let (player, [x, y, z]) = (stage.add_player(None), &[A, B, C].map(|cell| stage.list_in(cell, "x")));
    stage.commit(player, &[], &[x, y, z]);
    let objects = stage.count_objects();
    for delay in (0..40).map(|step| step * 4 * MS) {
        let mut had_opened = false;
        let restored = stage.restored_while(|world| {
            world.run_for(delay);
            world.cluster.apply(Fault::Cut(u64::MAX, Cut::between(&[N1], &[N2, N3])));
            world.run_for(25 * MS);
            had_opened = world.cluster.statuses().any(|(_, it)| it.begun);
            [Fault::Crash(N2), Fault::Crash(N3), Fault::Heal(u64::MAX)]
                .into_iter()
                .for_each(|it| world.cluster.apply(it));
            drop(world.tries_to_recover(vec![N2, N3]));
        });
        if let Some(mut world) = restored.filter(|_| !had_opened) {
            assert_eq!(world.count_objects(), objects, "with n1 cut off after {delay} µs");
            opened += 1;
        }
    }
    assert!(opened > 0, "no restore has outlived the recovery");
}
