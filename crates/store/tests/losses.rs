//! When a folder is marked as having lost writes, case by case. `evidence.rs` tries them at random.
#![cfg(target_os = "linux")]

mod support;

use std::num::NonZeroU32;

use support::image::Image;
use support::machine::{Machine, catch_up, go_on, lineage, write_log};
use support::{Node, append, format7};
use unzoned_store::{Doubt, Identity, Options, accept_loss, drop_proof};
use unzoned_wire::CellId;
use unzoned_wire::disk::{DiskRequest, Milestone};

#[test]
fn a_loss_is_remembered_through_restarts_until_the_replicas_have_caught_up_under_the_present_lineage() {
    let machine = Machine::new();
    let (first, copy) = (machine.run(), machine.copy());
    machine.run();
    assert!(!machine.start().store.has_lost_writes(CellId(1)));
    machine.put_back(&copy);
    assert!(machine.start().store.has_lost_writes(CellId(1)));
    let node = Node::with(Options { proves: false, ..machine.options() }).unwrap();
    for caught_up_under in [None, Some(first)] {
        node.store.review_loss(caught_up_under).unwrap();
        assert!(node.store.has_lost_writes(CellId(1)));
    }
    node.store.review_loss(Some(lineage(&node))).unwrap();
    drop(node);
    assert!(!machine.start().store.has_lost_writes(CellId(1)));
}

#[test]
fn a_milestone_from_further_on_shows_a_loss_with_or_without_a_reboot() {
    for reboots in [false, true] {
        let machine = Machine::new();
        let (node, early) = machine.start_and_copy_note();
        let (reached, copy) = (node.store.milestone().unwrap(), machine.copy());
        write_log(&node);
        let further = node.store.milestone().unwrap();
        drop(node);
        machine.put_back(&copy);
        machine.put_note_back(early);
        if reboots {
            drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
        }
        let node = machine.start();
        node.store.hear_of(&reached).unwrap();
        assert!(!node.store.has_lost_writes(CellId(1)));
        node.store.hear_of(&further).unwrap();
        drop(node);
        assert!(machine.start().store.has_lost_writes(CellId(1)));
    }
}

/// As when a volume has not mounted, or the wrong one has.
#[test]
fn the_right_folder_that_is_put_back_has_lost_only_what_was_logged_in_the_wrong_one() {
    for (is_empty, is_touched) in [(true, false), (false, false), (true, true)] {
        let machine = Machine::new();
        machine.run();
        let wrong = if is_empty { Image::default() } else { machine.copy() };
        let (last, right) = (machine.run(), machine.copy());
        machine.put_back(&wrong);
        drop(machine.start());
        let node = machine.start();
        assert!(node.store.has_lost_writes(CellId(1)));
        if is_touched {
            node.replica(2).unwrap().ask(append(1..=1, 1)).unwrap();
        }
        let witnessed = Milestone { write: 1000, ..node.store.milestone().unwrap() };
        drop(node);

        machine.put_back(&right);
        let node = machine.start();
        node.store.hear_of(&witnessed).unwrap();
        assert_ne!(lineage(&node), last);
        drop(node);
        let node = machine.start();
        assert_eq!([1, 2].map(|cell| node.store.has_lost_writes(CellId(cell))), [false, is_touched]);
        assert_eq!((node.store.loss_code().is_some(), node.store.doubt()), (is_touched, None));
    }
}

#[test]
fn the_folder_from_before_a_loss_that_has_been_made_good_is_an_old_copy() {
    let machine = Machine::new();
    let (_, right) = (machine.run(), machine.copy());
    machine.put_back(&Image::default());
    let node = machine.start();
    write_log(&node);
    node.store.review_loss(Some(lineage(&node))).unwrap();
    drop(node);
    assert_eq!(machine.start().store.doubt(), None);
    machine.put_back(&right);
    assert!(machine.start().store.has_lost_writes(CellId(1)));
}

#[test]
fn an_old_copy_is_marked_though_the_right_folder_is_still_running() {
    let machine = Machine::new();
    let (_, old) = (machine.run(), machine.copy());
    let is_marked = || {
        let copy = old.restore();
        let twin = Node::with(Options { dir: copy.path().into(), ..machine.options() }).unwrap();
        twin.store.has_lost_writes(CellId(1))
    };
    let running = machine.start();
    write_log(&running);
    assert!(is_marked(), "beside its twin");
    drop(running);
    assert!(is_marked(), "after its twin");
    assert_eq!(machine.start().store.loss_code(), None);
    assert_eq!(std::fs::read_dir(machine.note().parent().unwrap()).unwrap().count(), 1);
    assert!(is_marked(), "after the right folder's next start");
}

#[test]
fn what_a_node_logs_after_a_twin_has_taken_its_note_is_missed_in_the_twins_folder() {
    let machine = Machine::new();
    let (_, copy) = (machine.run(), machine.copy().restore());
    let twin = || Node::with(Options { dir: copy.path().into(), ..machine.options() }).unwrap();
    let running = machine.start();
    assert_eq!([(); 2].map(|()| twin().store.loss_code()), [None, None]);
    write_log(&running);
    drop(running);
    assert!(twin().store.has_lost_writes(CellId(1)));
    assert_eq!(machine.start().store.loss_code(), None);
}

#[test]
fn a_clock_that_has_gone_back_is_no_sign_of_a_loss() {
    for restarts in [false, true] {
        let machine = Machine::new();
        let reached = machine.start().store.milestone().unwrap();
        drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
        if restarts {
            machine.run();
        }
        let node = machine.start();
        node.store.hear_of(&Milestone { at_ms: reached.at_ms + 3_600_000, ..reached }).unwrap();
        assert_eq!(node.store.loss_code(), None);
    }
}

/// Starts, hears what etcd has, and logs so many writes. Returns what etcd then has.
fn run_after(machine: &Machine, witnessed: &Option<Milestone>, writes: usize) -> Option<Milestone> {
    let node = machine.start();
    witnessed.iter().for_each(|it| node.store.hear_of(it).unwrap());
    (0..writes).for_each(|_| go_on(&node, 1));
    catch_up(&node, false);
    node.store.milestone()
}

fn shows_a_loss_after_a_reboot(machine: &Machine, witnessed: &Option<Milestone>) -> bool {
    drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
    let node = machine.start();
    node.store.hear_of(&Milestone { at_ms: 0, ..witnessed.clone().unwrap() }).unwrap();
    node.store.loss_code().is_some()
}

#[test]
fn a_new_disk_counts_on_from_the_old_one_even_if_it_is_restarted_before_its_first_entry() {
    for idle_runs in [0, 2] {
        let (old, new) = (Machine::new(), Machine::new());
        let of_old = run_after(&old, &None, 30);
        // etcd never hears of these.
        run_after(&old, &of_old, 30);
        let idle = (0..idle_runs).fold(of_old.clone(), |witnessed, _| run_after(&new, &witnessed, 0));
        let of_new = run_after(&new, &idle, 1);
        assert!(!shows_a_loss_after_a_reboot(&new, &of_old) && !shows_a_loss_after_a_reboot(&new, &of_new));
        assert!(shows_a_loss_after_a_reboot(&old, &of_new));
    }
}

/// As when a volume did not mount, and a reboot has mended that.
#[test]
fn a_run_on_an_empty_folder_that_logged_no_entry_is_not_held_against_the_right_one() {
    let (right, empty) = (Machine::new(), Machine::new());
    let witnessed = run_after(&empty, &run_after(&right, &None, 30), 0);
    assert!(!shows_a_loss_after_a_reboot(&right, &witnessed));
}

#[test]
fn what_an_old_disk_writes_before_it_hears_from_etcd_does_not_hide_its_loss() {
    for is_old in [false, true] {
        let machine = Machine::new();
        let (_, copy, witnessed) = (machine.run(), machine.copy(), run_after(&machine, &None, 5));
        if is_old {
            machine.put_back(&copy);
        }
        drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
        let start = || Node::with(Options { awaits_check: true, ..machine.options() }).unwrap();
        (0..9).for_each(|_| write_log(&start()));
        let node = start();
        assert_eq!(node.store.milestone(), None);
        node.store.hear_of(&witnessed.unwrap()).unwrap();
        node.store.note_checked();
        assert_eq!(node.store.loss_code().is_some(), is_old);

        node.store.review_loss(Some(lineage(&node))).unwrap();
        let reached = node.store.milestone().unwrap();
        drop(node);
        let node = start();
        node.store.hear_of(&reached).unwrap();
        assert_eq!(node.store.loss_code(), None);
    }
}

/// As a pod does that has a network volume.
#[test]
fn a_folder_that_returns_to_a_machine_has_lost_nothing_unless_it_left_as_an_old_copy() {
    for is_old in [false, true] {
        let (here, there) = (Machine::new(), Machine::new());
        let (_, copy) = (here.run(), here.copy());
        if is_old {
            here.run();
        }
        there.put_back(&copy);
        for _ in 0..4 {
            there.run();
            drop_proof(there.memory.path(), &there.options().identity).unwrap();
        }
        here.put_back(&there.copy());
        let node = here.start();
        assert_eq!(
            (node.store.doubt(), node.store.loss_code().is_some()),
            (Some(&Doubt::OtherHistory), is_old)
        );
    }
}

#[test]
fn a_folder_that_was_left_is_marked_though_its_successor_began_with_an_empty_etcd() {
    let (old, new) = (Machine::new(), Machine::new());
    run_after(&old, &None, 30);
    let node = old.start();
    let proved = node.store.milestone().unwrap().lineage;
    node.store.hear_of(&Milestone { at_ms: 0, ..run_after(&new, &None, 1).unwrap() }).unwrap();
    assert!(node.store.has_lost_writes(CellId(1)));
    assert_ne!(lineage(&node), proved);
}

#[test]
fn a_folder_that_has_caught_up_while_etcd_was_away_is_not_marked_when_it_returns() {
    let (old, new) = (Machine::new(), Machine::new());
    let witnessed = run_after(&old, &None, 30);
    let node = Node::with(Options { awaits_check: true, ..new.options() }).unwrap();
    go_on(&node, 1);
    catch_up(&node, false);
    drop(node);
    assert!(!shows_a_loss_after_a_reboot(&new, &witnessed));
}

#[test]
fn a_folder_that_is_refused_leaves_etcd_able_to_refuse_the_next() {
    let machine = Machine::new();
    let (_, old, witnessed) = (machine.run(), machine.copy(), run_after(&machine, &None, 5));
    let other = Machine::new();
    let refused = other.start();
    refused.store.hear_of(&witnessed.unwrap()).unwrap();
    machine.put_back(&old);
    assert!(shows_a_loss_after_a_reboot(&machine, &refused.store.milestone()));
}

#[test]
fn a_boot_on_an_empty_folder_is_not_held_against_the_right_one() {
    let machine = Machine::new();
    let (_, right) = (machine.run(), machine.copy());
    drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
    machine.put_back(&Image::default());
    drop(machine.start());
    machine.put_back(&right);
    assert_eq!(machine.start().store.loss_code(), None);
}

#[test]
fn a_loss_keeps_its_code_through_restarts_and_can_be_accepted_between_two() {
    let machine = Machine::new();
    let mut witnessed = run_after(&machine, &None, 5);
    machine.put_back(&Image::default());
    let mut run = || {
        let node = machine.start();
        node.store.hear_of(witnessed.as_ref().unwrap()).unwrap();
        write_log(&node);
        witnessed = node.store.milestone();
        node.store.loss_code()
    };
    let code = run().unwrap();
    assert_eq!(run().as_ref(), Some(&code));
    assert!(accept_loss(machine.disk.path(), &code).unwrap());
    assert_eq!(run(), None);
}

#[test]
fn a_folder_of_format_7_is_judged_by_the_number_of_its_last_write_in_that_format() {
    let machine = Machine::new();
    let dir = format7::unpack(machine.disk.path());
    let options = Options { identity: Identity::read(&dir).unwrap().unwrap(), dir, ..machine.options() };
    // A start makes one write.
    let last = Node::with(options.clone()).unwrap().store.milestone().unwrap().write - 1;
    for write in [last, last + 1] {
        let node = Node::with(options.clone()).unwrap();
        node.store.hear_of(&Milestone { lineage: 1, run: 2, write, ..Milestone::default() }).unwrap();
        assert_eq!(node.store.loss_code().is_some(), write > last);
    }
}

#[test]
fn a_folder_that_began_with_an_empty_etcd_is_not_marked_when_an_earlier_etcd_is_restored() {
    let (old, new) = (Machine::new(), Machine::new());
    let restored = run_after(&old, &None, 1);
    let node = Node::with(Options { awaits_check: true, ..new.options() }).unwrap();
    node.store.note_checked();
    go_on(&node, 1);
    catch_up(&node, false);
    drop(node);
    assert!(!shows_a_loss_after_a_reboot(&new, &restored), "the new folder is marked");
}

/// An empty folder catches up without etcd, and one cell then goes on. Returns what etcd learns, by a clock that is years behind.
fn catch_up_in_the_past(machine: &Machine, cell: u32) -> Option<Milestone> {
    let node = Node::with(Options { awaits_check: true, ..machine.options() }).unwrap();
    go_on(&node, 1);
    catch_up(&node, false);
    node.store.note_checked();
    go_on(&node, cell);
    node.store.milestone().map(|it| Milestone { at_ms: 0, ..it })
}

#[test]
fn a_new_disk_that_caught_up_without_etcd_is_not_marked_though_its_clock_is_far_behind() {
    let (old, new) = (Machine::new(), Machine::new());
    let witnessed = run_after(&old, &None, 1);
    catch_up_in_the_past(&new, 1);
    assert!(!shows_a_loss_after_a_reboot(&new, &witnessed), "the new folder is marked");
}

#[test]
fn a_return_to_the_old_disk_is_noticed_though_the_clock_of_the_new_one_was_far_behind() {
    let (old, new) = (Machine::new(), Machine::new());
    run_after(&old, &None, 1);
    assert!(
        shows_a_loss_after_a_reboot(&old, &catch_up_in_the_past(&new, 1)),
        "the old folder is not marked"
    );
}

#[test]
fn the_note_shows_that_return_too() {
    let machine = Machine::new();
    let (_, old) = (run_after(&machine, &None, 1), machine.copy());
    drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
    machine.put_back(&Image::default());
    catch_up_in_the_past(&machine, 1);
    machine.put_back(&old);
    assert!(machine.start().store.has_lost_writes(CellId(1)));
}

#[test]
fn neither_its_own_later_terms_nor_its_milestones_hide_that_return_until_the_loss_is_accepted() {
    return_after_a_successor_that_logged_in(1);
}

#[test]
fn that_return_is_noticed_though_the_new_disk_logged_only_in_another_cell() {
    return_after_a_successor_that_logged_in(2);
}

fn return_after_a_successor_that_logged_in(cell: u32) {
    let (old, new) = (Machine::new(), Machine::new());
    run_after(&old, &None, 1);
    old.start().replica(cell).unwrap().ask(append(4..=9, 1 << 40)).unwrap();
    let (copy, of_new) = (old.copy(), catch_up_in_the_past(&new, cell));
    let node = old.start();
    node.store.hear_of(of_new.as_ref().unwrap()).unwrap();
    assert!(node.store.has_lost_writes(CellId(cell)));
    let passed_on = node.store.milestone();
    drop(node);
    old.put_back(&copy);
    assert!(shows_a_loss_after_a_reboot(&old, &passed_on));
    let code = old.start().store.loss_code().unwrap();
    assert!(accept_loss(old.disk.path(), &code).unwrap());
    assert!(!shows_a_loss_after_a_reboot(&old, &of_new));
}

/// Both disks have `cells` cells with the same entries, but that the new one has one more in the first cell to catch up.
fn return_after_a_successor_with(cells: u32) {
    let (old, new) = (Machine::new(), Machine::new());
    let run = |machine: &Machine, first_cells_end| {
        let node = Node::with(Options { awaits_check: true, ..machine.options() }).unwrap();
        for cell in 1..=cells {
            let end = if cell == 1 { first_cells_end } else { 3 };
            node.replica(cell).unwrap().ask(append(1..=end, 1)).unwrap();
        }
        catch_up(&node, false);
        node.store.note_checked();
        node.store.milestone()
    };
    run(&old, 3);
    let of_new = run(&new, 4);
    assert!(shows_a_loss_after_a_reboot(&old, &of_new), "the old folder is not marked");
}

#[test]
fn that_return_is_noticed_however_many_other_cells_have_logged_since() {
    [32, 33, 300].into_iter().for_each(return_after_a_successor_with);
}

/// With no witness, a majority of old copies go on in a later term. So does a disk that its own old machine still proves.
#[test]
fn an_old_folder_that_has_caught_up_only_with_its_like_is_marked_when_a_witness_returns() {
    for is_mustered in [true, false] {
        let (old, new) = (Machine::new(), Machine::new());
        let witnessed = run_after(&new, &run_after(&old, &None, 1), 1);
        if is_mustered {
            drop_proof(old.memory.path(), &old.options().identity).unwrap();
        }
        let node = old.start();
        go_on(&node, 1);
        catch_up(&node, is_mustered);
        drop(node);
        assert!(shows_a_loss_after_a_reboot(&old, &witnessed), "mustered: {is_mustered}");
    }
}

#[test]
fn an_old_folder_that_a_running_group_has_taken_in_is_not_marked_when_a_witness_returns() {
    let (old, new) = (Machine::new(), Machine::new());
    let witnessed = run_after(&new, &run_after(&old, &None, 1), 1);
    drop_proof(old.memory.path(), &old.options().identity).unwrap();
    run_after(&old, &None, 1);
    assert!(!shows_a_loss_after_a_reboot(&old, &witnessed));
}

#[test]
fn a_folder_whose_tail_has_been_replaced_by_an_earlier_one_has_lost_nothing() {
    let machine = Machine::new();
    let node = machine.start();
    go_on(&node, 1);
    let witnessed = node.store.milestone();
    write_log(&node);
    drop(node);
    assert!(!shows_a_loss_after_a_reboot(&machine, &witnessed));
}

#[test]
fn a_cell_that_had_left_before_the_disk_came_costs_it_neither_its_proof_nor_its_other_cells() {
    let (old, new) = (Machine::new(), Machine::new());
    let node = old.start();
    [1, 65].into_iter().for_each(|cell| go_on(&node, cell));
    let restored = node.store.milestone().unwrap();
    run_after(&new, &None, 1);
    let node = new.start();
    let proved = node.store.lineage();
    node.store.hear_of(&restored).unwrap();
    assert_eq!((node.store.lineage(), node.store.has_lost_writes(CellId(1))), (proved, false));
    catch_up(&node, false);
    drop(node);
    assert!(!shows_a_loss_after_a_reboot(&new, &Some(restored)));
}

#[test]
fn an_old_copy_is_marked_for_a_cell_that_has_since_left_and_a_claim_does_not_grow_with_such_cells() {
    let machine = Machine::new();
    let (_, old) = (machine.run(), machine.copy());
    let node = machine.start();
    for cell in (1..=100).rev() {
        go_on(&node, cell);
        node.store.erase(CellId(cell)).unwrap();
    }
    assert!(node.store.milestone().unwrap().claim.unwrap().cells.len() <= 16);
    drop(node);
    drop(machine.start());
    machine.put_back(&old);
    assert!(machine.start().store.has_lost_writes(CellId(1)));
}

#[test]
fn an_etcd_that_is_restored_under_a_marked_folder_is_told_the_later_of_the_two_claims() {
    let (right, empty) = (Machine::new(), Machine::new());
    let node = right.start();
    go_on(&node, 1);
    let (early, copy) = (node.store.milestone().unwrap(), right.copy());
    go_on(&node, 1);
    let late = node.store.milestone().unwrap();
    drop(node);
    let refused = empty.start();
    [late, early].iter().for_each(|it| refused.store.hear_of(it).unwrap());
    assert!(!shows_a_loss_after_a_reboot(&right, &refused.store.milestone()));
    right.put_back(&copy);
    assert!(shows_a_loss_after_a_reboot(&right, &refused.store.milestone()));
}

/// Puts back a copy that lacks an entry. Returns an etcd that is as old, and one that knows of that entry.
fn go_back(machine: &Machine) -> [Option<Milestone>; 2] {
    let (early, copy) = (run_after(machine, &None, 1), machine.copy());
    let witnessed = run_after(machine, &early, 1);
    machine.put_back(&copy);
    [early, witnessed]
}

fn reboot(machine: &Machine) {
    drop_proof(machine.memory.path(), &machine.options().identity).unwrap();
}

#[test]
fn an_old_folder_that_its_like_have_taken_in_again_is_marked_when_a_witness_returns() {
    let machine = Machine::new();
    let [early, witnessed] = go_back(&machine);
    // All reboot with an etcd as old, and muster. Then this node reboots alone.
    for is_mustered in [true, false, false] {
        reboot(&machine);
        let node = machine.start();
        node.store.hear_of(early.as_ref().unwrap()).unwrap();
        go_on(&node, 1);
        catch_up(&node, is_mustered);
    }
    assert!(shows_a_loss_after_a_reboot(&machine, &witnessed), "the loss goes unnoticed");
}

/// Another node holds a muster.
fn muster_elsewhere() {
    let other = Machine::new();
    let node = other.start();
    go_on(&node, 1);
    catch_up(&node, true);
}

#[test]
fn an_old_folder_that_joins_its_like_after_their_muster_is_marked_when_a_witness_returns() {
    let machine = Machine::new();
    let [early, witnessed] = go_back(&machine);
    muster_elsewhere();
    reboot(&machine);
    run_after(&machine, &early, 1);
    assert!(shows_a_loss_after_a_reboot(&machine, &witnessed), "the loss goes unnoticed");
}

#[test]
fn a_folder_that_its_old_machine_has_proved_is_marked_by_a_later_witness_though_it_has_since_rebooted_alone()
{
    let (old, new) = (Machine::new(), Machine::new());
    let early = run_after(&old, &None, 1);
    let witnessed = run_after(&new, &early, 1);
    run_after(&old, &early, 1);
    reboot(&old);
    run_after(&old, &early, 1);
    assert!(shows_a_loss_after_a_reboot(&old, &witnessed), "the loss goes unnoticed");
}

#[test]
fn an_old_folder_that_was_marked_or_could_not_ask_etcd_is_mended_by_a_group_that_has_had_a_muster() {
    for hears_etcd in [true, false] {
        let machine = Machine::new();
        let [_, witnessed] = go_back(&machine);
        muster_elsewhere();
        reboot(&machine);
        let node = Node::with(Options { awaits_check: !hears_etcd, ..machine.options() }).unwrap();
        witnessed.iter().filter(|_| hears_etcd).for_each(|it| node.store.hear_of(it).unwrap());
        go_on(&node, 1);
        catch_up(&node, false);
        drop(node);
        assert!(!shows_a_loss_after_a_reboot(&machine, &witnessed), "hears etcd: {hears_etcd}");
    }
}

/// A known bug: `journal/bugs/old-majority-excuses-itself.md`.
#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn known_bug_a_node_of_an_old_majority_is_marked_when_a_witness_returns_though_it_has_got_an_empty_disk() {
    let machine = Machine::new();
    let [early, witnessed] = go_back(&machine);
    muster_elsewhere();
    reboot(&machine);
    machine.put_back(&Image::default());
    run_after(&machine, &early, 1);
    assert!(shows_a_loss_after_a_reboot(&machine, &witnessed), "the loss goes unnoticed");
}

/// A known bug, of the same page.
#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn known_bug_a_node_of_an_old_majority_is_marked_when_a_witness_returns_though_it_has_caught_up_without_etcd()
{
    let machine = Machine::new();
    let [early, witnessed] = go_back(&machine);
    muster_elsewhere();
    reboot(&machine);
    run_after(&machine, &early, 1);
    reboot(&machine);
    let node = Node::with(Options { awaits_check: true, ..machine.options() }).unwrap();
    go_on(&node, 1);
    catch_up(&node, false);
    drop(node);
    assert!(shows_a_loss_after_a_reboot(&machine, &witnessed), "the loss goes unnoticed");
}

/// A known bug, of the same page. The others have gone back to machines that they had left, and serve with no muster.
#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn known_bug_an_old_folder_that_joins_its_like_on_their_old_notes_is_marked_when_a_witness_returns() {
    let (other, other_moved, machine) = (Machine::new(), Machine::new(), Machine::new());
    let others_early = run_after(&other, &None, 1);
    let others_witnessed = run_after(&other_moved, &others_early, 1);
    let [early, witnessed] = go_back(&machine);
    run_after(&other, &others_early, 1);
    reboot(&machine);
    run_after(&machine, &early, 1);
    assert!(shows_a_loss_after_a_reboot(&other, &others_witnessed), "the group is not one of old disks");
    assert!(shows_a_loss_after_a_reboot(&machine, &witnessed), "the loss goes unnoticed");
}

/// Catches up in that founding of cell 1, whose log ends in `term`. Returns what etcd then has.
fn run_in(founding: u32, term: u64, machine: &Machine, witnessed: &Option<Milestone>) -> Option<Milestone> {
    let node = machine.start();
    witnessed.iter().for_each(|it| node.store.hear_of(it).unwrap());
    let log = |index, founding| {
        let DiskRequest::Append(mut append) = append(index..=index, term) else { unreachable!() };
        append.founding = founding;
        node.replica(1).unwrap().ask(DiskRequest::Append(append)).unwrap();
    };
    // A map names the founding only when the cell has had a leader.
    log(1, None);
    catch_up(&node, false);
    log(2, NonZeroU32::new(founding));
    node.store.milestone()
}

#[test]
fn a_folder_lacks_the_entries_of_another_founding_wherever_the_two_logs_end_until_that_is_accepted() {
    for (terms, knows_the_first) in [([9, 1], true), ([9, 1], false), ([1, 9], true), ([1, 1], false)] {
        let (first, second) = (Machine::new(), Machine::new());
        let of_first = run_in(7, terms[0], &first, &None);
        let of_second = run_in(8, terms[1], &second, &of_first.filter(|_| knows_the_first));
        assert!(!shows_a_loss_after_a_reboot(&second, &of_second));
        assert!(shows_a_loss_after_a_reboot(&first, &of_second), "{terms:?}, {knows_the_first}");
        let code = first.start().store.loss_code().unwrap();
        assert!(accept_loss(first.disk.path(), &code).unwrap());
        assert!(!shows_a_loss_after_a_reboot(&first, &of_second));
        let of_first = run_in(7, terms[0] + 1, &first, &of_second);
        assert!(shows_a_loss_after_a_reboot(&second, &of_first));
    }
}

#[test]
fn a_new_disk_of_the_same_founding_takes_over_the_record_of_the_old_one() {
    let (old, new) = (Machine::new(), Machine::new());
    let of_old = run_in(7, 1, &old, &None);
    let of_new = run_in(7, 2, &new, &None);
    assert_eq!(of_new.as_ref().unwrap().claim.as_ref().unwrap().cells.len(), 1);
    assert!(!shows_a_loss_after_a_reboot(&new, &of_old) && shows_a_loss_after_a_reboot(&old, &of_new));
}
