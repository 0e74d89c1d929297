//! A value in etcd is JSON, and gzipped if it is large.
//!
//! etcd takes values of up to 1.5 MiB, and keeps thousands of the latest in memory. A map is very repetitive.

use std::io::{self, Read, Write};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::zstd_safe::{
    CCtx, CParameter, DCtx, ErrorCode, compress_bound, get_error_name, get_frame_content_size,
};

/// A small cluster's map stays readable with `etcdctl`.
const LONGEST_PLAIN: usize = 32 << 10;
const LONGEST_UNPACKED: u64 = 64 << 20;
const GZIP: [u8; 2] = [0x1f, 0x8b];

pub(super) fn pack(value: &impl Serialize) -> Vec<u8> {
    pack_json(serde_json::to_vec(value).expect("the control plane's values are plain data"))
}

pub(super) fn pack_json(json: Vec<u8>) -> Vec<u8> {
    if json.len() <= LONGEST_PLAIN {
        return json;
    }
    let mut packer = GzEncoder::new(Vec::new(), Compression::default());
    packer.write_all(&json).and_then(|()| packer.finish()).expect("it is written to memory")
}

pub(super) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    Ok(serde_json::from_slice(&unpack_json(bytes)?)?)
}

pub(super) fn unpack_json(bytes: &[u8]) -> io::Result<Vec<u8>> {
    if !bytes.starts_with(&GZIP) {
        return Ok(bytes.into());
    }
    let mut json = Vec::new();
    GzDecoder::new(bytes).take(LONGEST_UNPACKED).read_to_end(&mut json)?;
    Ok(json)
}

/// What `zstd --patch-from` makes. Its size goes by what differs between the two.
pub(super) fn pack_change(old: &[u8], new: &[u8]) -> Vec<u8> {
    let pack = || -> Result<Vec<u8>, ErrorCode> {
        let (mut packer, mut change) = (CCtx::create(), Vec::with_capacity(compress_bound(new.len())));
        packer.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
        packer.ref_prefix(old)?;
        packer.compress2(&mut change, new).map(|_| change)
    };
    pack().expect("there is room for it")
}

/// With another `old` than it was made from, it may fail, or give anything.
pub(super) fn unpack_change(old: &[u8], change: &[u8]) -> io::Result<Vec<u8>> {
    let bytes = get_frame_content_size(change).ok().flatten().unwrap_or(0).min(LONGEST_UNPACKED);
    let (mut unpacker, mut new) = (DCtx::create(), Vec::with_capacity(bytes as usize));
    let unpacked = unpacker.ref_prefix(old).and_then(|_| unpacker.decompress(&mut new, change));
    unpacked.map(|_| new).map_err(|code| io::Error::other(get_error_name(code)))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use unzoned_wire::{CellId, Layout, NodeId, Stage, Wish};

    use super::*;
    use crate::map::{MAX_BIRTHS, MAX_CELLS};
    use crate::{ClusterId, ClusterMap, Profile};

    /// Of a world that has seen much: its seats are anywhere, and every cell has held a muster.
    fn packed_bytes(nodes: u16, cells: usize) -> usize {
        packed_bytes_after(0, 1, nodes, cells)
    }

    /// So many more cells have come and gone, `at_once` at a time.
    fn world(retired: u32, at_once: u32, nodes: u16, cells: usize) -> ClusterMap {
        let (mut map, mut rng) = (ClusterMap::new(ClusterId(1)), SmallRng::seed_from_u64(0));
        for number in 1..=nodes {
            let [play, admin, peer] =
                [7001, 7002, 7003].map(|port| format!("node-{number}.nodes.unzoned.svc:{port}"));
            let (name, zone) = (format!("node-{number}"), format!("zone-{}", number % 3));
            map.register(Profile { name, zone, play, admin, peer, share: 8, ..Profile::default() });
        }
        let seats = (0..cells).map(|_| Vec::from([(); 3].map(|()| NodeId(rng.random_range(1..=nodes)))));
        Layout { cells: map.cells, homes: map.homes, births: map.births, .. } =
            Layout::founded(Vec::new(), seats.collect(), true);
        for wish in map.cells.values_mut() {
            (wish.granted, wish.roll.edition) = (Some(rng.random()), rng.random_range(0..1000));
        }
        map.opened = true;
        for _ in 0..1000 {
            map.version += 1;
            map.mark(rng.random_range(0..map.births), rng.random());
        }
        let living = std::mem::take(&mut map.cells);
        for _ in 0..retired / at_once {
            let mut wish = || Wish { granted: Some(rng.random()), ..Wish::new(Vec::new(), Stage::Open) };
            map.cells = (map.births..map.births + at_once).map(|cell| (CellId(cell), wish())).collect();
            map.births += at_once;
            map.mark(map.births - at_once, rng.random());
        }
        map.cells = living;
        map
    }

    fn packed_bytes_after(retired: u32, at_once: u32, nodes: u16, cells: usize) -> usize {
        let map = world(retired, at_once, nodes, cells);
        let packed = pack(&map);
        assert_eq!(unpack::<ClusterMap>(&packed).unwrap(), map);
        println!("{nodes} nodes, {cells} cells, {retired} retired: {} KiB", packed.len() >> 10);
        packed.len()
    }

    #[test]
    fn the_map_of_the_largest_world_takes_half_of_what_etcd_allows() {
        assert!(packed_bytes(1024, MAX_CELLS) < 768 << 10);
        assert!(packed_bytes(MAX_CELLS as u16, MAX_CELLS) < 768 << 10);
    }

    #[test]
    fn a_change_of_twelve_cells_takes_about_a_kilobyte_in_a_world_of_any_size() {
        for (nodes, cells) in [(3, 12), (100, 400), (1000, 1000), (1000, 4000)] {
            let mut map = world(0, 1, nodes, cells);
            let old = serde_json::to_vec(&map).unwrap();
            map.cells.values_mut().step_by(cells / 12).for_each(|wish| wish.doubt(0));
            let new = serde_json::to_vec(&map).unwrap();
            let change = pack_change(&old, &new);
            println!("{nodes} nodes, {cells} cells: {} of {} bytes", change.len(), new.len());
            assert!(unpack_change(&old, &change).unwrap() == new && change.len() < 1500);
        }
    }

    /// No birth is forgotten.
    #[test]
    fn the_largest_world_still_fits_when_eighty_thousand_cells_have_retired() {
        packed_bytes_after(8_000, 4, 3, 12);
        assert!(packed_bytes_after(80_000, 4, MAX_CELLS as u16, MAX_CELLS) < 1536 << 10);
    }

    #[test]
    fn the_largest_world_fits_after_all_the_births_that_it_may_have_though_each_took_a_write() {
        let retired = MAX_BIRTHS - MAX_CELLS as u32;
        assert!(packed_bytes_after(retired, 1, MAX_CELLS as u16, MAX_CELLS) < 1400 << 10);
    }

    /// With the flags of `deploy/kubernetes/etcd.yaml`, etcd needs about 11,000 times the map.
    #[test]
    fn the_maps_of_four_hundred_nodes_fit_in_the_memory_that_etcd_is_given() {
        let manifest = include_str!("../../../../deploy/kubernetes/etcd.yaml");
        assert!(manifest.contains("--snapshot-count=100\n") && manifest.contains("limits: {memory: 2Gi}"));
        assert!(11_000 * packed_bytes(400, 1600) < 1 << 30);
    }
}
