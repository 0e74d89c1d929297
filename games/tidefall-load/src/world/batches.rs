//! Splits a world into batches for operator tasks. Objects in neighbouring slots share a home, so a batch
//! of them runs where they are, and none has to move.

use std::thread;

use tidefall::Size;
use tidefall::objects::Piece;
use tidefall::operator::Batch;
use unzoned::{Ref, SLOTS, Slot};

use crate::object::{Kind, Object};

/// Some objects of one kind.
#[derive(Clone, Debug)]
pub struct Group {
    pub kind: Kind,
    pub numbers: Vec<u32>,
}

/// The groups in one range of slots, in the order in which the store keeps them. One session works through it.
pub type Lane = Vec<Group>;

/// It depends on the world alone, so that work begun on some machines can be finished on more or fewer.
fn lane_count(size: Size) -> u32 {
    (size.accounts / 8_192).next_power_of_two().clamp(32, 1_024)
}

/// Lanes with neighbouring numbers lie far apart, so that those being worked on at once are in different cells.
fn lane_at(size: Size, Slot(slot): Slot) -> u32 {
    let lanes = lane_count(size);
    (slot * lanes / SLOTS).reverse_bits() >> (u32::BITS - lanes.ilog2())
}

pub fn lane_of(size: Size, object: Object) -> u32 {
    lane_at(size, object.key().slot())
}

/// Every object of these kinds. A lane's place in the list is its number, and it may be empty.
pub fn lanes(size: Size, kinds: &[Kind]) -> Vec<Lane> {
    lanes_where(size, kinds, |_, _| true)
}

/// Only the objects that are `wanted`, which is also told their lane.
pub fn lanes_where(size: Size, kinds: &[Kind], wanted: impl Fn(Object, u32) -> bool + Sync) -> Vec<Lane> {
    let groups_of = |kind: Kind| {
        let slotted = kind.all(size).map(|object| (object.key().slot(), object.number));
        let mut slotted: Vec<_> =
            slotted.filter(|&(slot, number)| wanted(kind.at(number), lane_at(size, slot))).collect();
        slotted.sort_unstable();
        let runs = slotted.chunk_by(|a, b| lane_at(size, a.0) == lane_at(size, b.0));
        let group = |chunk: &[(Slot, u32)]| {
            (chunk[0].0, Group { kind, numbers: chunk.iter().map(|&(_, number)| number).collect() })
        };
        runs.flat_map(|run| run.chunks(per_group(kind))).map(group).collect::<Vec<_>>()
    };
    let mut groups: Vec<_> = thread::scope(|scope| {
        let listing: Vec<_> = kinds.iter().map(|&kind| scope.spawn(move || groups_of(kind))).collect();
        listing.into_iter().flat_map(|thread| thread.join().expect("listing does not panic")).collect()
    });
    groups.sort_by_key(|&(slot, _)| slot);
    let mut lanes = vec![Lane::new(); lane_count(size) as usize];
    groups.into_iter().for_each(|(slot, group)| lanes[lane_at(size, slot) as usize].push(group));
    lanes
}

pub fn objects_in(lanes: &[Lane]) -> u64 {
    lanes.iter().flatten().map(|group| group.numbers.len() as u64).sum()
}

/// About 256 KB of objects: a task of a millisecond or so, whose digests always fit in a reply.
fn per_group(kind: Kind) -> usize {
    match kind {
        Kind::Journal | Kind::Vault => 20,
        Kind::Pack | Kind::Boss => 64,
        _ => 128,
    }
}

impl Group {
    pub fn batch(&self) -> Batch {
        match self.kind {
            Kind::Player => Batch::Players(self.refs()),
            Kind::Ship => Batch::Ships(self.refs()),
            Kind::Pack => Batch::Packs(self.refs()),
            Kind::Journal => Batch::Journals(self.refs()),
            Kind::Sector => Batch::Sectors(self.refs()),
            Kind::Vault => Batch::Vaults(self.refs()),
            Kind::Lot => Batch::Lots(self.refs()),
            Kind::Recipe => Batch::Recipes(self.refs()),
            Kind::Boss => Batch::Bosses(self.refs()),
            Kind::House => Batch::Houses(vec![Ref::singleton()]),
        }
    }

    fn refs<T: Piece>(&self) -> Vec<Ref<T>> {
        self.numbers.iter().map(Ref::named).collect()
    }
}
