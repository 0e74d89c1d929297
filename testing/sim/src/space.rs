//! Keeps the real account of a disk that has been given a size, and draws the runs in which disks are.

use unzoned_cell::{CellId, Fullness, Headroom, Status, Time};
use unzoned_host::{Account, Holding, Reading};

use crate::dice::Dice;
use crate::nemesis::Menace;
use crate::process::Machine;
use crate::{Mode, Seed, Setup};

/// That of a disk which has no limit, and whose replicas still say how large their snapshots are.
const VAST_BYTES: u64 = 1 << 50;

pub(crate) fn draw(seed: Seed) -> Setup {
    let dice = &mut Dice::new(seed.entropy().rotate_left(12));
    let base = dice.pick(&[Mode::Plain, Mode::Hooks, Mode::Reshaping]);
    let mut setup = Setup::draw(seed.base(base, seed.extras));
    let others: u64 = setup.temper.menaces.iter().map(|(_, weight)| weight).sum();
    setup.temper.menaces.push((Menace::FullDisk, 1 + others));
    setup
}

#[derive(Default)]
pub struct Space(Account);

impl Space {
    pub fn read(&mut self, now: Time, machine: &Machine, statuses: &[Status]) {
        if !machine.counts_bytes {
            return;
        }
        let (disk, size_bytes) = (&machine.disk, machine.disk_bytes.unwrap_or(VAST_BYTES));
        let holding = |status: &Status| {
            let bytes = disk.volumes.get(&status.cell).map_or(0, |it| it.stored_bytes());
            let &Status { owed_bytes, awaited_bytes, .. } = status;
            (
                status.cell,
                Holding {
                    file_bytes: bytes,
                    live_bytes: bytes,
                    owed_bytes,
                    rewritten_bytes: 0,
                    awaited_bytes,
                },
            )
        };
        let reading = Reading {
            size_bytes,
            free_bytes: size_bytes.saturating_sub(disk.used_bytes()),
            log_bytes: disk.volumes.values().map(|it| it.log_bytes()).sum(),
            replicas: statuses.iter().map(holding).collect(),
            ..Reading::default()
        };
        self.0.note(now, reading);
    }

    /// A real node reads its disk before it starts any replica.
    pub fn read_if_new(&mut self, now: Time, machine: &Machine) {
        if self.0.room_bytes().is_none() {
            self.read(now, machine, &[]);
        }
    }

    pub fn headroom(&self, machine: &Machine, cell: CellId) -> Headroom {
        let (fullness, is_crowded_out, own) = (Fullness::InReserve, true, self.0.headroom(cell));
        let full =
            Headroom { fullness, is_crowded_out, for_new_replica_bytes: 0, for_replacement_bytes: 0, ..own };
        if machine.is_disk_full { full } else { own }
    }
}
