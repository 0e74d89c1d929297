//! What operators are shown: the leaders' diaries, and the objects that they inspect.

use unzoned_api::Key;
use unzoned_cell::CellId;
use unzoned_cell::finding::{Finding, Standing};
use unzoned_sim::{Cut, Fault, SECOND};

use crate::stage::{A, B, Stage, play, play_with};

fn inspect(stage: &mut Stage, cell: CellId, list: &str) -> Finding {
    let (node, before) = (stage.leader(cell), stage.cluster.findings().len());
    stage.cluster.inspect(node, cell, Key::new("list", list));
    stage.until("a finding", |world| world.cluster.findings().len() > before);
    stage.cluster.findings()[before].clone()
}

#[test]
fn a_write_that_never_commits_is_never_shown() {
    play(3, 3, |stage| {
        let (x, player, leader) = (&stage.list_in(A, "x"), stage.player_in(A), stage.leader(A));
        stage.commit(player, &[], &[x]);
        let committed = inspect(stage, A, x);
        assert!(committed.value.is_some() && committed.standing == Standing::Owned);

        let ran = stage.coverage().times("tasks_committed");
        stage.isolate(leader);
        stage.send(player, &[], &[x], None);
        stage.until("the write to run", |world| world.coverage().times("tasks_committed") > ran);
        stage.cluster.inspect(leader, A, Key::new("list", x));
        stage.run_for(5 * SECOND);
        assert_eq!(stage.cluster.findings().len(), 1);
        assert_eq!(inspect(stage, A, x).value, committed.value);
    });
}

#[test]
fn an_object_is_read_from_disk_however_small_the_cache() {
    let tiny = unzoned_cell::Config { cache_bytes: 1, checkpoint_bytes: 1, ..Default::default() };
    play_with(tiny, 3, 3, |stage| {
        assert_eq!(inspect(stage, A, &stage.list_in(A, "nothing")).value, None);
    });
}

#[test]
fn each_cell_on_the_way_says_where_an_object_is() {
    play(3, 3, |stage| {
        let (x, player) = (&stage.list_in(A, "x"), stage.player_in(B));
        assert_eq!(inspect(stage, B, x).standing, Standing::Elsewhere { ask: A });

        let (borrower, lender) = (stage.leader(B), stage.leader(A));
        let way_back = Cut::one_way(&[borrower], &stage.others(borrower));
        let hold = stage.cut(Cut { holds: true, only: Some("Return {".into()), ..way_back });
        stage.provoke(hold, player, &[], &[x]);
        assert_eq!((stage.leader(A), inspect(stage, A, x).standing), (lender, Standing::Lent { to: B }));
        stage.apply(Fault::Heal(hold));
    });
}

#[test]
fn the_diaries_count_every_task_and_name_what_was_waited_for() {
    play(3, 3, |stage| {
        let (hot, far) = (&stage.list_in(A, "hot"), &stage.list_in(B, "far"));
        let player = stage.player_in(A);
        (0..100).for_each(|_| stage.commit(player, &[], &[hot]));
        stage.commit(player, &[], &[hot, far]);
        stage.run_for(2 * SECOND);

        let page = stage.cluster.diaries();
        let counted: u64 = page.tasks.values().map(|counts| counts.committed).sum();
        assert_eq!(
            (page.tasks["update"].committed, counted),
            (101, stage.coverage().times("tasks_committed"))
        );
        let (hot, far) = (Key::new("list", hot), Key::new("list", far));
        assert_eq!((&page.hottest[0].key, page.hottest[0].owner), (&hot, A));
        // The purses are lent while the world is made, as often as its cells' first leaders race for them.
        let mut moved = page.most_moved.iter().filter(|it| !it.key.name().starts_with("purse"));
        assert_eq!((moved.next().map(|it| &it.key), moved.next()), (Some(&far), None));
        assert!(page.most_retried.iter().any(|tale| tale.waited_for.last() == Some(&far)), "{page:#?}");
    });
}
