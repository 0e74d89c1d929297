//! What formats 7 and 8 left as evidence of a loss, judged after the upgrade.
//!
//! The store of 298533c1 wrote the fixture. It has one node's folder, note and milestone from each of these moments:
//!
//! | moment | the node has |
//! |---|---|
//! | `left` | made more writes to its first disk than it ever will to the second |
//! | `copy` | caught up on its second disk |
//! | `late-copy` | restarted, and logged more |
//! | `right` | logged yet more in that run. Each moment below follows this one |
//! | `tried-empty`, `tried-left` | been started on an empty folder, or on the first disk |
//! | `touched` | been started on an empty folder, and logged an entry of cell 2 |
//! | `moved` | gone on with the right folder, on another machine |
//!
//! That of 92b0118b wrote another, with the same moments. Its first disk also has cell 3, which then leaves. It has these too:
//!
//! | moment | the node has |
//! |---|---|
//! | `spare` | got a new disk after `left`, and has no cell any more |
//! | `mending` | logged on its second disk, and is about to catch up |
//! | `accepted` | been started on `late-copy`, and the loss has been accepted |
//! | `wide-copy`, `wide` | 33 cells. It has then gone on in one, which its claim has no room for |
#![cfg(target_os = "linux")]

mod support;

use std::fs;
use std::path::PathBuf;

use support::Node;
use support::image::Image;
use support::machine::{Machine, catch_up, go_on};
use tempfile::{TempDir, tempdir, tempdir_in};
use unzoned_store::{DEFAULT_PROOF_DIR, Options, accept_loss};
use unzoned_wire::CellId;
use unzoned_wire::disk::{MapWrite, Milestone};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// An empty folder, a rebooted machine, or an etcd that has nothing.
const NONE: &str = "none";

/// The cluster's, while the node had its first disk, and since.
const FIRST_MAP: MapWrite = (1, 7);
const SECOND_MAP: MapWrite = (2, 7);

struct Upgrade {
    fixture: TempDir,
    machine: Machine,
    /// Makes this boot the one in which the notes were written.
    generation: u64,
    etcd: Option<Milestone>,
    proves: bool,
    knows_its_map: bool,
    /// Those of the folder.
    maps: Vec<MapWrite>,
}

impl Upgrade {
    fn with(note: &str, etcd: &str) -> Upgrade {
        Upgrade::of_format(7, note, etcd)
    }

    fn of_format(format: u8, note: &str, etcd: &str) -> Upgrade {
        let fixture = tempdir().unwrap();
        support::unpack(&format!("format-{format}-witnesses.tar.gz"), fixture.path());
        let then = *fs::read(fixture.path().join("right/note")).unwrap().first_chunk().unwrap();
        let now = xxh3_64(&fs::read("/proc/sys/kernel/random/boot_id").unwrap());
        let machine = Machine { disk: tempdir_in(DEFAULT_PROOF_DIR).unwrap(), ..Machine::new() };
        // It makes the note's file.
        machine.start();
        let mut upgrade = Upgrade {
            fixture,
            machine,
            generation: u64::from_le_bytes(then) ^ now,
            etcd: None,
            proves: true,
            knows_its_map: true,
            maps: Vec::new(),
        };
        upgrade.note(note).etcd(etcd);
        upgrade
    }

    fn part(&self, moment: &str, part: &str) -> Option<PathBuf> {
        (moment != NONE).then(|| self.fixture.path().join(moment).join(part))
    }

    fn folder(&mut self, moment: &str) -> &mut Upgrade {
        self.maps = if moment == "left" { vec![FIRST_MAP] } else { vec![FIRST_MAP, SECOND_MAP] };
        self.put_back(&self.part(moment, "disk").map(|it| Image::of(&it)).unwrap_or_default())
    }

    fn put_back(&mut self, image: &Image) -> &mut Upgrade {
        fs::remove_dir_all(&self.machine.disk).unwrap();
        image.write_to(self.machine.disk.path());
        self
    }

    fn note(&mut self, moment: &str) -> &mut Upgrade {
        let bytes = self.part(moment, "note").map(|it| fs::read(it).unwrap());
        fs::write(self.machine.note(), bytes.unwrap_or_default()).unwrap();
        self
    }

    fn etcd(&mut self, moment: &str) -> &mut Upgrade {
        self.etcd = self.part(moment, "etcd").map(|path| {
            let text = fs::read_to_string(path).unwrap();
            if text.starts_with('{') {
                return serde_json::from_str(&text).unwrap();
            }
            let numbers = Vec::from_iter(text.split_whitespace().map(|it| it.parse::<u64>().unwrap()));
            let [lineage, run, write, at_ms] = numbers.try_into().unwrap();
            Milestone { lineage, run, write, at_ms: at_ms as i64, ..Milestone::default() }
        });
        self.etcd
            .iter_mut()
            .for_each(|it| it.beside_map = Some(if moment == "left" { FIRST_MAP } else { SECOND_MAP }));
        self
    }

    /// A note that is older than its file proves nothing. So both witnesses move a century on.
    fn let_the_note_prove(&mut self) -> &mut Upgrade {
        const CENTURY_MS: i64 = 36_500 * 86_400_000;
        let mut note = fs::read(self.machine.note()).unwrap();
        let (body, checksum) = note[..72].split_last_chunk_mut().unwrap();
        let written_ms = body.last_chunk_mut().unwrap();
        *written_ms = (i64::from_le_bytes(*written_ms) + CENTURY_MS).to_le_bytes();
        *checksum = xxh3_64_with_seed(body, xxh3_64(b"note")).to_le_bytes();
        fs::write(self.machine.note(), note).unwrap();
        self.etcd.as_mut().unwrap().at_ms += CENTURY_MS;
        self
    }

    /// As far as a node gets before it logs anything.
    fn start(&mut self) -> Node {
        let options = Options {
            generation: self.generation,
            awaits_check: true,
            proves: self.proves,
            earlier_maps: if self.knows_its_map { self.maps.clone() } else { Vec::new() },
            ..self.machine.options()
        };
        let node = Node::with(options).unwrap();
        self.etcd.iter().for_each(|it| node.store.hear_of(it).unwrap());
        node.store.note_checked();
        if self.proves {
            self.etcd = node.store.milestone();
        }
        node
    }

    fn refuses(&mut self, folder: &str) -> bool {
        self.folder(folder).is_refused()
    }

    fn is_refused(&mut self) -> bool {
        self.start().store.loss_code().is_some()
    }
}

#[test]
fn what_format_7_refused_is_still_refused_and_the_right_folder_is_still_served() {
    let mut upgrade = Upgrade::with(NONE, NONE);
    // What 298533c1 made of each folder, with each note and each milestone.
    let verdicts = fs::read_to_string(upgrade.fixture.path().join("verdicts")).unwrap();
    assert_eq!(verdicts.lines().count(), 7 * 7 * 7);
    let worse = Vec::from_iter(verdicts.lines().filter(|line| {
        let [folder, note, etcd, verdict] = Vec::from_iter(line.split(' ')).try_into().unwrap();
        let is_whole = folder == "right" && ![note, etcd].iter().any(|it| ["touched", "moved"].contains(it));
        match upgrade.note(note).etcd(etcd).refuses(folder) {
            true => verdict == "served" && folder == "right",
            false => verdict == "refused" && !is_whole,
        }
    }));
    // An etcd from before the second disk knows of nothing that its copies lack. It made 298533c1 refuse the right folder too.
    let unwitnessed = ["copy copy", "late-copy late-copy"];
    assert_eq!(worse[..2], unwitnessed.map(|it| format!("{it} left refused")));
    assert!(verdicts.contains("right none left refused"));
    // It ignored etcd if a folder had been put back. But this milestone is later than the note, and further on than the folder.
    assert_eq!(worse[2..], ["right tried-empty tried-left served"]);
    // So is this one, which shows a real loss.
    assert!(upgrade.note("tried-empty").etcd("moved").refuses("right"));
}

#[test]
fn a_disk_that_was_replaced_is_refused_though_it_had_made_more_writes() {
    let mut upgrade = Upgrade::with("right", "right");
    for folder in ["left", "left", NONE, "copy", "late-copy", "left", "right", "left", "right"] {
        assert_eq!(upgrade.refuses(folder), folder != "right", "{folder}");
    }
}

#[test]
fn a_disk_that_was_left_with_its_machine_is_refused_though_its_note_proves_it() {
    let mut upgrade = Upgrade::with("left", "right");
    let node = upgrade.let_the_note_prove().folder("left").start();
    assert_eq!(node.store.doubt(), None);
    assert!(node.store.loss_code().is_some());
    drop(node);
    assert!(upgrade.note(NONE).refuses("left"));
    assert!(!upgrade.note("right").refuses("right"));
}

#[test]
fn a_start_that_logs_nothing_after_a_reboot_tells_the_folders_apart_as_before() {
    let mut upgrade = Upgrade::with(NONE, NONE);
    assert!(!upgrade.refuses("copy") && !upgrade.refuses("right"));
    assert!(upgrade.refuses("left") && upgrade.refuses("late-copy") && !upgrade.refuses("right"));
    for wrong in [NONE, "copy", "late-copy"] {
        assert!(upgrade.note(NONE).etcd("right").refuses(wrong) && !upgrade.refuses("right"), "{wrong}");
    }
}

#[test]
fn a_start_on_a_wrong_folder_before_the_upgrade_does_not_change_which_is_the_right_one() {
    let mut upgrade = Upgrade::with(NONE, NONE);
    for tried in ["tried-empty", "tried-left"] {
        assert!(!upgrade.note(tried).etcd(tried).refuses("right"), "{tried}");
        assert!(!upgrade.etcd(tried).is_refused(), "{tried}, restarted before etcd has heard");
        for wrong in [tried, NONE, "left", "copy", "late-copy"] {
            assert!(upgrade.note(tried).etcd(tried).refuses(wrong), "{tried}, {wrong}");
            assert!(!upgrade.refuses("right"), "{tried}, {wrong}");
        }
    }
}

#[test]
fn the_right_folder_lacks_only_the_cells_that_logged_in_a_wrong_one_before_the_upgrade() {
    let mut upgrade = Upgrade::with("touched", "touched");
    let node = upgrade.folder("right").start();
    assert_eq!([1, 2].map(|cell| node.store.has_lost_writes(CellId(cell))), [false, true]);
}

#[test]
fn a_loss_from_before_the_upgrade_can_be_accepted_by_its_code_before_or_after_the_first_start() {
    for is_started in [false, true] {
        let mut upgrade = Upgrade::with("tried-empty", "tried-empty");
        let files = upgrade.folder("tried-empty").machine.copy().0;
        let code = files.keys().find_map(|it| it.to_str()?.strip_prefix("lost-writes-")).unwrap();
        assert!(!is_started || upgrade.is_refused());
        assert!(accept_loss(upgrade.machine.disk.path(), code).unwrap());
        assert!(!upgrade.is_refused());
    }
}

#[test]
fn a_folder_that_etcd_knew_at_the_upgrade_is_not_marked_by_an_earlier_etcd() {
    for format in [7, 8] {
        let mut upgrade = Upgrade::of_format(format, "right", "right");
        go_on(&upgrade.folder("right").start(), 1);
        for etcd in ["left", "copy"] {
            assert!(!upgrade.note(NONE).etcd(etcd).is_refused(), "{format}, {etcd}");
        }
    }
}

/// The first identity that it reports may be from before the upgrade.
#[test]
fn a_folder_that_a_running_group_has_taken_in_since_the_upgrade_is_marked_by_no_earlier_witness() {
    for (format, folder) in [(7, "right"), (7, NONE), (8, "right"), (8, NONE)] {
        let mut upgrade = Upgrade { knows_its_map: false, ..Upgrade::of_format(format, NONE, NONE) };
        upgrade.folder(folder);
        for _ in 0..2 {
            let node = upgrade.note(NONE).start();
            [1, 2].into_iter().for_each(|cell| go_on(&node, cell));
            catch_up(&node, false);
        }
        for moment in ["left", "copy", "touched", "moved"] {
            assert!(!upgrade.note(moment).etcd(moment).is_refused(), "{format}, {folder}, {moment}");
        }
    }
}

#[test]
fn an_old_copy_that_has_gone_on_with_its_like_since_the_upgrade_is_marked_by_a_later_etcd() {
    for (format, is_mustered) in [(7, true), (7, false), (8, true), (8, false)] {
        let mut upgrade = Upgrade::of_format(format, NONE, "copy");
        let node = upgrade.folder("copy").start();
        [1, 2].into_iter().for_each(|cell| go_on(&node, cell));
        catch_up(&node, is_mustered);
        drop(node);
        assert!(upgrade.etcd("right").is_refused(), "{format}, {is_mustered}");
    }
}

#[test]
fn an_old_copy_that_was_upgraded_with_an_etcd_as_old_is_marked_by_a_later_etcd_or_note() {
    let mut upgrade = Upgrade::with(NONE, NONE);
    for (copy, note, etcd) in [("copy", NONE, "right"), ("late-copy", NONE, "right"), ("left", "right", NONE)]
    {
        assert!(!upgrade.note(NONE).etcd(copy).refuses(copy));
        assert!(upgrade.note(note).etcd(etcd).is_refused(), "{copy}");
    }
}

#[test]
fn a_folder_whose_last_run_was_missed_by_etcd_or_by_a_memory_that_has_gone_back_is_served() {
    let mut upgrade = Upgrade::with("moved", "right");
    assert!(!upgrade.refuses("moved"));
    upgrade.generation ^= 1;
    assert!(!upgrade.note("right").etcd("right").refuses("moved"));
}

#[test]
fn a_folder_that_etcd_knew_is_not_marked_by_an_earlier_etcd_though_wrong_ones_were_upgraded_first() {
    let mut upgrade = Upgrade::with(NONE, NONE);
    for note in ["right", NONE] {
        upgrade.note(note).etcd("right");
        assert!(["copy", NONE, "late-copy"].iter().all(|wrong| upgrade.refuses(wrong)));
        go_on(&upgrade.folder("right").start(), 1);
        assert!(!upgrade.etcd("left").is_refused(), "{note}");
    }
}

#[test]
fn an_old_folder_that_is_upgraded_after_a_wrong_one_is_still_marked() {
    let mut upgrade = Upgrade::with(NONE, NONE);
    for old in ["copy", "late-copy", "left"] {
        assert!(upgrade.note(NONE).etcd("right").refuses(NONE));
        upgrade.folder(old).start();
        assert!(upgrade.note("right").is_refused(), "{old}");
    }
}

#[test]
fn an_old_copy_that_is_upgraded_without_a_proof_is_marked() {
    let mut upgrade = Upgrade { proves: false, ..Upgrade::with(NONE, "right") };
    for folder in ["copy", "late-copy", NONE, "right"] {
        assert_eq!(upgrade.refuses(folder), folder != "right", "{folder}");
    }
}

/// A known bug: `journal/bugs/upgrade-after-two-wrong-folders.md`.
#[test]
#[should_panic(expected = "a folder that has everything is marked")]
fn known_bug_the_right_folder_is_served_though_its_note_and_etcd_are_of_two_wrong_ones() {
    let mut upgrade = Upgrade::with("tried-empty", "tried-left");
    assert!(!upgrade.refuses("right"), "a folder that has everything is marked");
}

/// A known bug: `journal/bugs/upgrade-condemns-disks-without-a-proof.md`.
#[test]
#[should_panic(expected = "a folder that has everything is marked")]
fn known_bug_a_new_disk_that_never_had_a_proof_is_served_after_the_upgrade() {
    let mut upgrade = Upgrade { proves: false, ..Upgrade::with(NONE, "left") };
    // This etcd has not been restored.
    upgrade.etcd.as_mut().unwrap().beside_map = Some(SECOND_MAP);
    assert!(!upgrade.refuses("right"), "a folder that has everything is marked");
}

#[test]
fn a_folder_whose_last_run_etcd_missed_before_a_reboot_is_served_when_an_earlier_etcd_is_restored() {
    let mut upgrade = Upgrade::with(NONE, "right");
    assert!(!upgrade.refuses("moved"));
    go_on(&upgrade.start(), 1);
    assert!(!upgrade.etcd("left").is_refused(), "a folder that has everything is marked");
}

#[test]
fn an_old_copy_is_marked_by_a_later_etcd_though_the_clock_went_back() {
    let mut upgrade = Upgrade::with(NONE, "copy");
    let first_ms = upgrade.etcd.as_ref().unwrap().at_ms;
    assert!(!upgrade.refuses("copy"));
    upgrade.etcd("right").etcd.as_mut().unwrap().at_ms = first_ms - 1;
    assert!(upgrade.is_refused(), "an old copy is served");
}

/// A known bug: `journal/bugs/old-etcd-condemns-upgraded-disks.md`.
#[test]
#[should_panic(expected = "a folder that has everything is marked")]
fn known_bug_a_folder_is_served_if_it_is_upgraded_on_a_machine_that_it_had_left() {
    assert!(!Upgrade::with("right", "moved").refuses("moved"), "a folder that has everything is marked");
}

/// The same bug. By its twin, `an_old_copy_that_was_upgraded_with_an_etcd_as_old_is_marked_by_a_later_etcd_or_note`, the mark must stay.
#[test]
#[should_panic(expected = "a folder that has everything is marked")]
fn known_bug_a_folder_is_served_if_it_returns_after_its_upgrade_to_a_machine_that_it_had_left() {
    let mut upgrade = Upgrade::with("right", "right");
    go_on(&upgrade.folder("right").start(), 1);
    let upgraded = upgrade.machine.copy();
    let is_served = |note| !upgrade.note(note).etcd(NONE).put_back(&upgraded).is_refused();
    assert_eq!(["left", "copy"].map(is_served), [true; 2], "a folder that has everything is marked");
}

#[test]
fn a_folder_that_was_upgraded_with_an_empty_etcd_is_served_when_an_earlier_etcd_is_restored() {
    let mut upgrade = Upgrade::with("right", NONE);
    go_on(&upgrade.folder("right").start(), 1);
    assert!(!upgrade.etcd("left").is_refused(), "a folder that has everything is marked");
}

#[test]
fn what_format_8_refused_is_still_refused_and_what_it_served_is_still_served() {
    let mut upgrade = Upgrade::of_format(8, NONE, NONE);
    let verdicts = fs::read_to_string(upgrade.fixture.path().join("verdicts")).unwrap();
    assert_eq!(verdicts.lines().count(), 12 * 12 * 12);
    let changed = Vec::from_iter(verdicts.lines().filter(|line| {
        let [folder, note, etcd, verdict] = Vec::from_iter(line.split(' ')).try_into().unwrap();
        [true, false].into_iter().filter(|&knows_its_map| knows_its_map || etcd == "left").any(
            |knows_its_map| {
                upgrade.knows_its_map = knows_its_map;
                upgrade.note(note).etcd(etcd).refuses(folder) != (verdict == "refused")
            },
        )
    }));
    assert_eq!(changed, [""; 0]);
}

#[test]
fn a_sound_folder_of_format_8_keeps_its_proof_though_etcd_lags_and_its_claim_then_refuses_the_others() {
    for etcd in ["right", "late-copy", "copy", "mending", "left"] {
        let mut upgrade = Upgrade { knows_its_map: false, ..Upgrade::of_format(8, "right", etcd) };
        let node = upgrade.let_the_note_prove().folder("right").start();
        let noted = fs::read(upgrade.fixture.path().join("right/note")).unwrap();
        assert_eq!((node.store.loss_code(), &node.store.lineage().to_le_bytes()[..]), (None, &noted[8..16]));
        drop(node);
        for wrong in [NONE, "left", "copy", "late-copy"] {
            assert!(upgrade.note(NONE).refuses(wrong) && !upgrade.refuses("right"), "{etcd}, {wrong}");
        }
    }
}

#[test]
fn an_old_copy_of_format_8_is_refused_though_the_claim_had_no_room_for_the_cell_that_went_on() {
    let mut upgrade = Upgrade::of_format(8, NONE, "wide");
    assert!(upgrade.refuses("wide-copy") && !upgrade.refuses("wide"));
}

#[test]
fn a_loss_of_format_8_stays_accepted_or_can_be_before_or_after_the_first_start() {
    let mut upgrade = Upgrade::of_format(8, "accepted", "accepted");
    let node = upgrade.folder("accepted").start();
    assert!(node.store.loss_code().is_none() && node.store.has_accepted_loss(CellId(1)));
    for is_started in [false, true] {
        let mut upgrade = Upgrade::of_format(8, "tried-empty", "tried-empty");
        let files = upgrade.folder("tried-empty").machine.copy().0;
        let code = files.keys().find_map(|it| it.to_str()?.strip_prefix("lost-writes-")).unwrap();
        assert!(!is_started || upgrade.is_refused());
        assert!(accept_loss(upgrade.machine.disk.path(), code).unwrap());
        assert!(!upgrade.is_refused());
    }
}

/// Only `store/` is of the copy, so the folder's map is later than that of an etcd which has seen more.
fn is_refused_beside_a_later_map(format: u8, copy: &str) -> bool {
    let mut upgrade = Upgrade::of_format(format, NONE, "right");
    upgrade.folder(copy).maps = vec![FIRST_MAP, SECOND_MAP, (3, 7)];
    upgrade.is_refused()
}

#[test]
fn an_old_store_of_format_8_is_marked_though_its_folder_has_a_later_map_than_etcd() {
    let refused = ["left", "copy", "late-copy", "right"].map(|it| is_refused_beside_a_later_map(8, it));
    assert_eq!(refused, [true, true, true, false]);
}

#[test]
fn an_old_store_of_format_7_is_marked_though_its_folder_has_a_later_map_than_etcd() {
    let refused = ["copy", "late-copy", "right"].map(|it| is_refused_beside_a_later_map(7, it));
    assert_eq!(refused, [true, true, false], "an old copy is served");
}

#[test]
fn an_old_store_beside_a_later_map_is_marked_though_etcd_had_no_room_for_the_cell_that_went_on() {
    let mut upgrade = Upgrade::of_format(8, NONE, "wide");
    upgrade.folder("wide-copy").maps = vec![FIRST_MAP, SECOND_MAP, (3, 7)];
    assert!(upgrade.is_refused(), "an old copy is served");
}

#[test]
fn an_old_store_beside_a_later_map_is_marked_though_it_lacks_only_whole_cells() {
    let mut upgrade = Upgrade::of_format(8, NONE, "wide");
    upgrade.etcd.as_mut().unwrap().claim8.as_mut().unwrap().ends.retain(|(cell, _)| cell.0 > 2);
    upgrade.folder("right").maps = vec![FIRST_MAP, SECOND_MAP, (3, 7)];
    assert!(upgrade.is_refused(), "an old copy is served");
}

#[test]
fn an_old_store_beside_a_later_map_is_marked_though_it_was_upgraded_with_an_etcd_as_old() {
    for format in [7, 8] {
        let mut upgrade = Upgrade::of_format(format, NONE, "copy");
        upgrade.folder("copy").maps = vec![FIRST_MAP, SECOND_MAP, (3, 7)];
        assert!(!upgrade.is_refused());
        assert!(upgrade.etcd("right").is_refused(), "an old copy of format {format} is served");
    }
}

#[test]
fn a_folder_of_format_8_is_served_after_a_reboot_though_an_etcd_from_before_its_disk_has_too_many_cells_to_list()
 {
    let mut upgrade = Upgrade::of_format(8, NONE, "left");
    let ends = &mut upgrade.etcd.as_mut().unwrap().claim8.as_mut().unwrap().ends;
    *ends = vec![ends[0]; 32];
    assert!(!upgrade.refuses("right"));
}

/// Whoever lets the clocks excuse a note of format 7 serves this copy.
#[test]
fn an_old_copy_that_was_upgraded_with_an_etcd_as_old_is_marked_by_a_later_note_though_the_clock_went_back() {
    let mut upgrade = Upgrade::with(NONE, "left");
    upgrade.etcd.as_mut().unwrap().at_ms += 3_600_000;
    assert!(!upgrade.refuses("left"));
    assert!(upgrade.note("right").etcd(NONE).is_refused(), "an old copy is served");
}

/// A known bug: `journal/bugs/map-misleads-an-upgrade.md`. A first start was killed when it had saved a map, and not yet opened the store.
#[test]
#[should_panic(expected = "a folder that has everything is marked")]
fn known_bug_a_folder_that_has_lost_its_earlier_map_is_served_when_an_earlier_etcd_is_restored() {
    let mut upgrade = Upgrade { knows_its_map: false, ..Upgrade::with(NONE, "left") };
    assert!(!upgrade.refuses("right"), "a folder that has everything is marked");
}

#[test]
fn an_etcd_from_before_the_second_disk_still_refuses_its_copies_unless_the_maps_show_that_it_is() {
    let mut upgrade = Upgrade::with(NONE, NONE);
    for (copy, note) in [("copy", NONE), ("copy", "copy"), ("late-copy", NONE), ("late-copy", "late-copy")] {
        upgrade.note(note).etcd("left").etcd.as_mut().unwrap().beside_map = Some(SECOND_MAP);
        assert!(upgrade.refuses(copy), "{copy}, {note}");
    }
}
