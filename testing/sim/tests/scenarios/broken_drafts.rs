//! The executions that broke earlier drafts of the design.

use unzoned_sim::{Cut, Damage, Fault, MS, SECOND};

use crate::stage::{A, B, C, D, Stage, play};

/// Uses `x` from one cell, often enough that the cell would keep it.
fn court(stage: &mut Stage, player: usize, x: &str) {
    for _ in 0..8 {
        stage.send(player, &[], &[x], None);
        stage.run_for(100 * MS);
    }
}

#[test]
pub fn a_slow_notice_of_a_keep_does_not_let_the_object_come_round_to_its_old_owner() {
    play(4, 3, |stage| {
        let (x, heavy) = (&stage.list_in(D, "x"), &stage.list_in(A, "heavy"));
        let [a, b, c] = [A, B, C].map(|cell| stage.player_in(cell));
        court(stage, a, x);
        let notice = stage.hold(B, "Kept {");
        stage.provoke(notice, b, &[], &[x]);
        court(stage, c, x);

        // Once `heavy` has its weight, these travel to A. If C had been allowed to keep `x`, it would go too.
        for round in 0..60 {
            (0..10).for_each(|_| _ = stage.send(a, &[], &[heavy], None));
            if round >= 40 {
                stage.send(c, &[], &[x, heavy], None);
            }
            stage.run_for(20 * MS);
        }
        stage.apply(Fault::Heal(notice));
    });
}

#[test]
pub fn a_slow_notice_of_a_keep_does_not_leave_the_home_pointing_at_a_former_owner() {
    play(4, 3, |stage| {
        let x = &stage.list_in(D, "x");
        let [a, b, c] = [A, B, C].map(|cell| stage.player_in(cell));
        court(stage, a, x);
        let notice = stage.hold(B, "Moved {");
        stage.provoke(notice, b, &[], &[x]);
        let newer = stage.hold(C, "Moved {");
        stage.provoke(newer, c, &[], &[x]);
        stage.apply(Fault::Heal(newer));
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(notice));
        stage.run_for(SECOND);

        // With every hint forgotten, only the home's record can find it.
        stage.cluster.node_ids().into_iter().for_each(|node| stage.apply(Fault::PowerCut(node)));
    });
}

/// Has cell B take a copy of `x`, which is in A. Returns the cut that holds the copy back.
fn provoke_copy(stage: &mut Stage, reader: usize, x: &str) -> u64 {
    let copy = stage.hold(A, "Copy {");
    stage.provoke(copy, reader, &[x], &[]);
    copy
}

#[test]
fn a_deposed_leader_commits_nothing_that_it_read_from_a_recalled_copy() {
    play(3, 3, |stage| {
        let (x, y) = (&stage.list_in(A, "x"), &stage.list_in(B, "y"));
        let [writer, reader] = [A, B].map(|cell| stage.player_in(cell));
        let copy = provoke_copy(stage, reader, x);
        stage.apply(Fault::Heal(copy));
        stage.commit(reader, &[x], &[y]);

        let old = stage.leader(B);
        stage.apply(Fault::Pause(old));
        let wall = stage.isolate(old);
        stage.commit(writer, &[], &[x]);

        stage.send(reader, &[x], &[], None);
        stage.send(reader, &[x], &[y], None);
        stage.run_for(MS);
        stage.apply(Fault::Resume(old));
        stage.run_for(100 * MS);
        stage.apply(Fault::Heal(wall));
    });
}

#[test]
fn a_recall_that_overtakes_its_copy_waits_for_it_and_so_does_a_loan() {
    play(3, 3, |stage| {
        let x = &stage.list_in(A, "x");
        let [owner, reader, borrower] = [A, B, C].map(|cell| stage.player_in(cell));
        let copy = provoke_copy(stage, reader, x);

        let writes = [owner, borrower].map(|player| stage.send(player, &[], &[x], None));
        stage.run_for(SECOND);
        assert_eq!(writes.map(|write| stage.answer(write)), [None, None]);

        stage.apply(Fault::Heal(copy));
        writes.into_iter().for_each(|write| drop(stage.await_answer(write)));
        stage.commit(reader, &[x], &[]);
    });
}

#[test]
pub fn an_entry_outlives_a_replica_that_acknowledged_it_late_and_then_lost_it() {
    for damage in [Damage::Empty, Damage::OldCopy, Damage::ShortLog] {
        play(3, 3, |stage| {
            let x = &stage.list_in(A, "x");
            let (writer, leader) = (stage.player_in(A), stage.leader(A));
            let [forgetful, behind] = stage.others(leader)[..] else { unreachable!() };
            stage.commit(writer, &[], &[x]);
            stage.apply(Fault::BackUp(forgetful));

            let gap = stage.cut(Cut::one_way(&[leader], &[behind]));
            let late = stage.cut(Cut { holds: true, ..Cut::one_way(&[forgetful], &[leader]) });
            stage.send(writer, &[], &[x], None);
            stage.run_for(50 * MS);
            stage.apply(Fault::Damage(forgetful, damage));
            stage.apply(Fault::Heal(late));
            stage.run_for(20 * MS);

            // The two that remain are a majority, and neither has the entry.
            stage.apply(Fault::PowerCut(leader));
            stage.apply(Fault::Start(forgetful));
            stage.apply(Fault::Heal(gap));
            let reader = stage.add_player(Some(behind));
            stage.send(reader, &[x], &[], None);
            stage.run_for(5 * SECOND);

            // The leader is back for the muster, but not for the election that follows.
            stage.cut(Cut { only: Some("Raft".into()), ..Cut::between(&[leader], &[forgetful, behind]) });
            stage.apply(Fault::Start(leader));
            stage.run_for(5 * SECOND);

            // The power cut has closed no connection, so the writer would not ask by itself.
            stage.move_player(writer, behind);
            stage.run_for(SECOND);
        });
    }
}

#[test]
fn a_paused_leader_does_not_answer_a_resume_from_what_it_remembers() {
    play(3, 3, |stage| {
        let x = &stage.list_in(B, "x");
        let (player, old) = (stage.player_in(B), stage.leader(B));
        stage.commit(player, &[], &[x]);

        stage.apply(Fault::Pause(old));
        let wall = stage.isolate(old);
        let elsewhere = stage.leader(A);
        stage.move_player(player, elsewhere);
        stage.commit(player, &[], &[x]);

        stage.move_player(player, old);
        stage.send(player, &[], &[x], None);
        stage.run_for(MS);
        stage.apply(Fault::Resume(old));
        stage.run_for(SECOND);
        stage.apply(Fault::Heal(wall));
    });
}
