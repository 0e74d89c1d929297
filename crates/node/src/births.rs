//! Keeps apart two cells of one number, which an etcd that has gone back in time can make.
//!
//! Each replica's log, and each packet between nodes, is labelled with the [`Birth`] of its cell. So neither depends on
//! the node's maps, which may be lost, nor on its reaching etcd. A node knows one birth for each number: it stops at
//! a map that has another, and drops a packet that has.

use anyhow::ensure;
use bytes::Bytes;
use parking_lot::RwLock;
use unzoned_api::host::SaltedMap;
use unzoned_cell::CellId;
use unzoned_cell::disk::{Damaged, DiskRequest, Recovered};
use unzoned_cell::packet::Packet;
use unzoned_control::{Birth, ClusterMap};
use unzoned_store::Store;

/// What this node's disk and maps have said of each cell.
#[derive(Default)]
pub struct Births {
    known: RwLock<SaltedMap<CellId, Birth>>,
}

impl Births {
    /// Call it before any replica starts, or any packet is taken.
    pub fn read(&self, store: &Store) {
        let labelled = |cell| Some((cell, Label::split(&store.state(cell)?).ok()?.0?));
        self.known.write().extend(store.cells().into_iter().filter_map(labelled));
    }

    /// Call it before any replica sees the map. After a failure none may.
    pub fn follow(&self, map: &ClusterMap) -> anyhow::Result<()> {
        let mut known = self.known.write();
        for (cell, birth) in (0..map.births).map(CellId).filter_map(|cell| Some((cell, map.birth(cell)?))) {
            let ours = known.entry(cell).or_insert(birth);
            ensure!(
                !ours.excludes(birth),
                "etcd has gone back in time, and its map has since parted ways with this node's data: each has a cell \
                 {cell} of its own. Keep the folder: it may be the last copy of that cell. Move only its map.json and \
                 map.copy aside, and see \"When etcd has lost its data\" in docs/operate/recovery.md"
            );
            *ours = birth.max(*ours);
        }
        Ok(())
    }

    fn of(&self, cell: CellId) -> Option<Birth> {
        self.known.read().get(&cell).copied()
    }

    /// Appends the packet, and then the birth of each cell that it is from or for.
    pub fn encode(&self, packet: &Packet, buffer: &mut Vec<u8>) -> Vec<(usize, Bytes)> {
        let left_out = packet.encode_around(buffer);
        for label in packet.cells().filter_map(|cell| Some((cell, self.of(cell)?))) {
            *buffer = postcard::to_extend(&label, std::mem::take(buffer)).expect("it is plain data");
        }
        left_out
    }

    pub fn decode(&self, bytes: &[u8]) -> postcard::Result<Decoded> {
        let (packet, mut labels) = postcard::take_from_bytes::<Packet>(bytes)?;
        while !labels.is_empty() {
            let (cell, birth);
            ((cell, birth), labels) = postcard::take_from_bytes(labels)?;
            if self.of(cell).is_some_and(|ours| ours.excludes(birth)) {
                return Ok(Decoded::OfAnotherHistory);
            }
        }
        Ok(Decoded::Packet(packet))
    }
}

#[allow(clippy::large_enum_variant, reason = "nearly all are packets")]
pub enum Decoded {
    Packet(Packet),
    /// It is from or for another cell than the one that this node knows by its number.
    OfAnotherHistory,
}

/// The birth in a replica's log. It stands in front of the replica's state, which is in its very first write.
pub struct Label {
    cell: CellId,
    /// A lone node's cells have none.
    written: Option<Birth>,
    state: Option<Bytes>,
}

impl Label {
    pub fn peel(cell: CellId, disk: &mut Recovered) -> Result<Label, Damaged> {
        let (written, state) = disk.state.as_ref().map(Label::split).transpose()?.unzip();
        disk.state = state.clone();
        Ok(Label { cell, written: written.flatten(), state })
    }

    /// Every request must pass through here on its way to the disk.
    pub fn attach(&mut self, births: &Births, request: &mut DiskRequest) {
        let DiskRequest::Append(append) = request else { return };
        let birth = births.of(self.cell);
        append.founding = birth.and_then(Birth::founding);
        if append.state.is_some() || birth != self.written {
            (self.written, self.state) = (birth, append.state.take().or(self.state.take()));
            let label = postcard::to_stdvec(&birth).expect("it is plain data");
            append.state = self.state.as_ref().map(|state| [&label[..], state].concat().into());
        }
    }

    fn split(stored: &Bytes) -> Result<(Option<Birth>, Bytes), Damaged> {
        let split = postcard::take_from_bytes(stored).map(|(birth, state)| (birth, stored.slice_ref(state)));
        split.map_err(|error| Damaged(format!("the log's label: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use unzoned_cell::NodeId;
    use unzoned_cell::disk::Append;
    use unzoned_cell::packet::{Body, LeaderNews};
    use unzoned_control::ClusterId;

    use super::*;

    const CELL: CellId = CellId(0);

    fn map(mark: u32, founding: Option<u32>) -> ClusterMap {
        let foundings = founding.map_or(json!({}), |it| json!({"0": it}));
        let ancestry =
            serde_json::from_value(json!({"births": [[0, mark]], "foundings": foundings})).unwrap();
        ClusterMap { births: 1, ancestry, ..ClusterMap::new(ClusterId(1)) }
    }

    fn knowing(mark: u32, founding: Option<u32>) -> Births {
        let births = Births::default();
        births.follow(&map(mark, founding)).unwrap();
        births
    }

    #[test]
    fn a_packet_is_dropped_only_if_its_cell_is_known_to_be_another() {
        let news = LeaderNews { cell: CELL, leader: NodeId(1), term: 1 };
        let mut bytes = Vec::new();
        knowing(1, Some(5))
            .encode(&Packet { from: NodeId(1), to: NodeId(2), body: Body::News(news) }, &mut bytes);
        let takes = |receiver: Births| matches!(receiver.decode(&bytes).unwrap(), Decoded::Packet(_));
        assert_eq!([Births::default(), knowing(1, None), knowing(1, Some(5))].map(takes), [true; 3]);
        assert_eq!([knowing(2, None), knowing(2, Some(5)), knowing(1, Some(6))].map(takes), [false; 3]);
    }

    #[test]
    fn an_older_map_does_not_make_a_node_forget_how_a_cell_was_founded() {
        let births = knowing(1, Some(5));
        births.follow(&map(1, None)).unwrap();
        assert!(births.follow(&map(1, Some(6))).unwrap_err().to_string().contains("cell 0 of its own"));
    }

    #[test]
    fn news_of_the_founding_goes_into_the_next_write_though_the_state_is_the_same() {
        let (births, mut label) = (knowing(1, None), Label::peel(CELL, &mut Recovered::default()).unwrap());
        let mut write = |state: Option<&'static str>| {
            let mut request =
                DiskRequest::Append(Append { state: state.map(Bytes::from), ..Append::default() });
            label.attach(&births, &mut request);
            let DiskRequest::Append(append) = request else { unreachable!() };
            append.state.map(|stored| Label::split(&stored).unwrap())
        };
        assert_eq!(write(Some("state")), Some((map(1, None).birth(CELL), "state".into())));
        assert_eq!(write(None), None);
        births.follow(&map(1, Some(5))).unwrap();
        assert_eq!(write(None), Some((map(1, Some(5)).birth(CELL), "state".into())));
    }
}
