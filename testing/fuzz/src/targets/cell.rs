//! What a replica decodes, from its peers and from its disk.
//!
//! These stop where a replica starts to believe what it has decoded. Peers are trusted and the disk is
//! checksummed, so a well-formed lie from either is a bug somewhere, and an assertion should stop the node.

use bytes::Bytes;
use futures_util::FutureExt;
use protobuf::Message;
use unzoned_cell::disk::{Entry, Recovered};
use unzoned_cell::packet::Packet;
use unzoned_cell::{CellId, Config, NodeId, Output, Replica, fuzzing};
use unzoned_node::fuzzing::{peer_frame, peer_stream};

use crate::game::GAME;
use crate::{parts, rig};

/// A peer's connection: as it is, and with each part made a good frame of the kind in its first byte.
pub fn peer(input: &[u8]) -> bool {
    let frames = parts(input).filter_map(<[u8]>::split_first).map(|(&kind, body)| peer_frame(kind, body));
    let read = |stream: &[u8]| peer_stream(stream).now_or_never().expect("a slice never waits");
    read(input);
    read(&frames.collect::<Vec<_>>().concat())
}

pub fn packet(input: &[u8]) -> bool {
    let Ok(packet) = Packet::decode(input) else { return false };
    let mut encoded = Vec::new();
    packet.encode(&mut encoded);
    Packet::decode(&encoded).expect("a packet that is passed on can be read");
    true
}

/// A replica's start. The parts are its state, its checkpoint, and then its entries.
pub fn recovered(input: &[u8]) -> bool {
    let mut parts = parts(input);
    let state = parts.next().filter(|state| !state.is_empty()).map(Bytes::copy_from_slice);
    let checkpoint = parts.next().and_then(|checkpoint| postcard::from_bytes(checkpoint).ok());
    let entries = parts.filter_map(|entry| Entry::parse_from_bytes(entry).ok()).collect();
    let disk = Recovered { lineage: 0, checkpoint, state, entries };
    let (node, cell, layout) = (NodeId(1), CellId(0), rig::layout(3, true));
    let start =
        |disk| Replica::new(rig::START, node, cell, 1, Config::default(), layout.clone(), GAME.clone(), disk);
    if start(disk.clone()).is_err() {
        return false;
    }
    // The first poll believes the ops of entries that are known to have committed. `log` has their decoding.
    let poll_without_ops_through = |index| {
        let mut disk = disk.clone();
        let believed = disk
            .entries
            .iter_mut()
            .filter(|entry| entry.entry_type == Default::default() && entry.index <= index);
        believed.for_each(|entry| entry.data.clear());
        let mut replica = start(disk).expect("a start does not look at ops");
        replica.poll(rig::START, &mut Output::default());
        replica.status().applied
    };
    let applied = poll_without_ops_through(u64::MAX);
    assert_eq!(poll_without_ops_through(applied), applied);
    true
}

/// An entry, the books or a snapshot. A second part is the object to which the entry's deltas apply.
pub fn log(input: &[u8]) -> bool {
    let mut parts = parts(input);
    let (bytes, object) = (parts.next().unwrap_or_default(), parts.next().unwrap_or(&[7; 4096]));
    fuzzing::entry(bytes, &Bytes::copy_from_slice(object)).is_ok()
        | fuzzing::books(bytes).is_ok()
        | fuzzing::snapshot(bytes).is_ok()
}
