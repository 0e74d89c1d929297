//! A handover of the lead that fails, after which the same replica starts leading afresh, in the same term.

use unzoned_cell::{Config, NodeId};
use unzoned_sim::{Cut, Fault, MS};

use crate::stage::{A, D, Stage, play_with};

struct Scene {
    x: String,
    /// Two more players in D, who are idle.
    idle: [usize; 2],
    /// Loses the packets that carry the second hail.
    hail: u64,
}

/// Loses the packets that mention `text`.
fn lose(stage: &mut Stage, from: &[NodeId], to: &[NodeId], text: &str) -> u64 {
    stage.cut(Cut { only: Some(text.into()), ..Cut::one_way(from, to) })
}

/// Two leaders of one term each hail D. The second hail is lost for now, and the answer to the first gets through.
fn hail_twice(stage: &mut Stage) -> Scene {
    let layout = stage.cluster.layout();
    let (ours, theirs) = (layout.replicas(A).to_vec(), layout.replicas(D).to_vec());
    let (x, owner) = (stage.list_in(A, "x"), stage.player_in(A));
    let [first, second, third, fourth, fifth] = [D; 5].map(|cell| stage.player_in(cell));
    stage.commit(owner, &[], &[&x]);
    stage.move_player(owner, ours[1]);
    stage.run_for(6000 * MS);

    let founder = stage.leader(A);
    stage.apply(Fault::Crash(founder));
    stage.until("a successor", |world| world.cluster.leader(A).is_some());
    stage.run_for(500 * MS);
    let (lender, status) = stage.cluster.leader(A).expect("it leads");

    // The first loan hails D, whose answer is lost for a while.
    let answer = lose(stage, &theirs, &ours, "Hailed {");
    let list = stage.list_in(A, "first");
    stage.commit(first, &[], &[&list]);

    lose(stage, &[lender], &[founder], "MsgTimeoutNow");
    let started = stage.coverage().times("leaders_started");
    stage.apply(Fault::Start(founder));
    stage.until("the handover to fail", |world| world.coverage().times("leaders_started") > started);
    let again = stage.cluster.leader(A).map(|(node, status)| (node, status.term));
    assert_eq!(again, Some((lender, status.term)));

    // The next loan hails D again, and that is lost for a while. The answer to the first hail gets through.
    let hail = lose(stage, &ours, &theirs, "Hail {");
    let list = stage.list_in(A, "second");
    stage.send(second, &[], &[&list], None);
    stage.run_for(20 * MS);
    stage.apply(Fault::Heal(answer));
    stage.run_for(700 * MS);

    // This loan would open the line, if that answer counted.
    let list = stage.list_in(A, "third");
    stage.send(third, &[], &[&list], None);
    stage.run_for(20 * MS);
    Scene { x, idle: [fourth, fifth], hail }
}

#[test]
fn an_advance_is_not_lent_a_second_time_after_a_handover_has_failed() {
    play_with(Config { advances: true, ..Config::default() }, 6, 3, |stage| {
        let Scene { x, idle: [one, other], hail } = hail_twice(stage);
        let (borrower, ours) = (stage.leader(D), stage.cluster.layout().replicas(A).to_vec());
        let returns = lose(stage, &[borrower], &ours, "Return {");
        for player in [one, other] {
            stage.send(player, &[], &[&x], None);
            stage.run_for(10 * MS);
        }
        stage.apply(Fault::Heal(hail));
        stage.run_for(1000 * MS);
        if let Err(anomaly) = unzoned_check::check(&stage.history()) {
            panic!("{anomaly}");
        }
        stage.apply(Fault::Heal(returns));
        stage.run_for(1000 * MS);
    });
}

#[test]
fn an_advance_is_not_returned_twice_after_a_handover_has_failed() {
    play_with(Config { advances: true, ..Config::default() }, 6, 3, |stage| {
        let Scene { x, idle: [one, _], hail } = hail_twice(stage);
        stage.send(one, &[], &[&x], None);
        stage.run_for(10 * MS);
        stage.apply(Fault::Heal(hail));
        stage.run_for(1000 * MS);
    });
}
