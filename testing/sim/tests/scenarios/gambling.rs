//! A task has won, and its prize is out of reach. See journal/740-a-draw-binds-its-task.md.

use std::time::Duration;

use unzoned_cell::{CellId, NodeId};
use unzoned_check::Answer;
use unzoned_sim::{Coverage, Fault, Kind, MS, SECOND, Seed, Setup, run};

use crate::stage::{A, Stage, play_on};

struct Win {
    player: usize,
    home: CellId,
}

/// The prize's cell loses its majority, and a player of another cell wins. After `meanwhile`, that cell returns.
fn wins_once_after(meanwhile: impl Fn(&mut Stage, &Win)) {
    let setup = |seed| {
        let mut setup = Setup::quiet(seed, 6, 3);
        setup.policy.replace_after = Duration::from_secs(3600);
        setup
    };
    play_on(setup, |stage| {
        let layout = stage.cluster.layout();
        let is_apart =
            |&cell: &CellId| !layout.replicas(cell).iter().any(|it| layout.replicas(A).contains(it));
        let home = layout.cell_ids().find(is_apart).expect("some cell shares no node with A");
        let (player, prize) = (stage.player_in(home), stage.list_in(A, "prize"));
        let dead: Vec<NodeId> = layout.replicas(A)[..2].to_vec();
        dead.iter().for_each(|&node| stage.apply(Fault::Crash(node)));
        let mut marks = std::iter::repeat_with(|| {
            let mark = stage.gamble(player, &prize);
            stage.run_for(100 * MS);
            stage.has_won(mark).expect("it has drawn").then_some(mark)
        });
        let mark = marks.find_map(|it| it).expect("it wins in the end");
        let win = &Win { player, home };
        meanwhile(stage, win);
        stage.run_for(12 * SECOND);
        assert_eq!(stage.answer(mark), None);
        let heard = stage.history().tasks.into_iter().find(|task| task.mark == mark).unwrap().heard;
        assert!(heard.is_empty(), "{heard:?}");

        stage.cluster.node_ids().into_iter().for_each(|node| stage.apply(Fault::Start(node)));
        stage.run_for(35 * SECOND);
        let reader = stage.add_player(None);
        let read = stage.send(reader, &[&prize], &[], None);
        assert!(
            matches!(stage.await_answer(read), Answer::Committed(reply) if reply.reads[0].marks == [mark])
        );
    });
}

#[test]
fn a_win_waits_for_its_prize_and_is_never_refused() {
    wins_once_after(|_, _| {});
}

#[test]
fn a_win_outlasts_a_resume_that_would_give_it_up() {
    wins_once_after(|stage, win| {
        let node = stage.cluster.layout().replicas(win.home)[1];
        stage.move_player_to_give_up(win.player, node)
    });
}

#[test]
fn a_win_outlasts_a_failover_and_its_player() {
    wins_once_after(|stage, win| {
        stage.lose_players();
        stage.apply(Fault::Crash(stage.leader(win.home)));
    });
}

#[test]
fn under_random_faults_wins_are_undone_no_more_often_than_losses() {
    let kinds =
        ["plain", "hooks", "reshaping", "backups", "rash-logouts", "storms", "overloads", "full-disks"];
    let coverage = std::thread::scope(|scope| {
        let play = |kind| {
            let mut coverage = Coverage::default();
            for seed in Seed::named(kind).onwards().take(6) {
                let mut setup = Setup::draw(seed);
                let weight = setup.workload.mix.iter().map(|(_, weight)| weight).sum();
                setup.workload.mix.push((Kind::Gamble, weight));
                let outcome = run(setup);
                assert_eq!(outcome.failure, None, "seed {seed}");
                coverage.merge(&outcome.coverage);
            }
            coverage
        };
        let mut all = Coverage::default();
        kinds
            .map(|kind| scope.spawn(move || play(kind)))
            .map(|it| it.join().unwrap())
            .iter()
            .for_each(|it| all.merge(it));
        all
    });
    let [wins, wins_undone, losses_undone] =
        ["sim_wins", "sim_wins_undone", "sim_losses_undone"].map(|it| coverage.times(it));
    println!("{wins} wins, {wins_undone} undone, {losses_undone} losses undone");
    assert!(
        wins > 1000 && wins_undone <= 2 * losses_undone + 10,
        "{wins_undone} against {losses_undone}, of {wins}"
    );
}
