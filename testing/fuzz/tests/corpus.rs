//! Runs every fuzz target on stable Rust: over its corpus, and over the same mutations of it each time.

use std::panic::catch_unwind;
use std::{fs, thread};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use unzoned_fuzz::targets::store;
use unzoned_fuzz::{TARGETS, Target};

/// The largest frame that a player may send.
const MAX_BYTES: usize = 256 << 10;
/// Lengths, nestings and extremes, as MessagePack, postcard, protobuf and JSON spell them.
const TOKENS: &[&[u8]] = &[
    b"\0",
    b"\xff\xff\xff\xff\x0f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"\xcf\xff\xff\xff\xff\xff\xff\xff\xff",
    b"\xdb\xff\xff\xff\xff",
    b"\xdd\xff\xff\xff\xff",
    b"\xdf\xff\xff\xff\xff",
    b"\x91",
    b"\x81\xa1a",
    b"\x7b",
    b"[",
    b"{\"a\":",
    b"18446744073709551615",
    b"-1e999",
];

fn corpus(target: &Target) -> Vec<Vec<u8>> {
    let mut paths: Vec<_> = fs::read_dir(target.corpus()).unwrap().map(|file| file.unwrap().path()).collect();
    paths.sort();
    paths.into_iter().map(|path| fs::read(path).unwrap()).collect()
}

fn mutate(rng: &mut SmallRng, corpus: &[Vec<u8>]) -> Vec<u8> {
    let mut input = corpus.choose(rng).unwrap().clone();
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=input.len());
        let end = input.len().min(start + rng.random_range(0..3));
        let (token, other) = (TOKENS.choose(rng).unwrap(), corpus.choose(rng).unwrap());
        let fresh = match rng.random_range(0..100) {
            0 => token.repeat(MAX_BYTES / 2 / token.len()),
            1..30 => token.to_vec(),
            30..40 => other[rng.random_range(0..=other.len())..].to_vec(),
            40..50 => Vec::new(),
            _ => input[start..end].iter().map(|byte| byte ^ 1 << rng.random_range(0..8)).collect(),
        };
        input.splice(start..end, fresh);
    }
    input.truncate(if rng.random_ratio(1, 20) { rng.random_range(0..=input.len()) } else { MAX_BYTES });
    input
}

fn check(target: &Target) {
    let (corpus, mut rng) = (corpus(target), SmallRng::seed_from_u64(1));
    let mutations = (0..target.mutations).map(|_| mutate(&mut rng, &corpus));
    for input in corpus.iter().cloned().chain(mutations) {
        if catch_unwind(|| (target.run)(&input)).is_err() {
            let path = format!("{}/failed-{}", env!("CARGO_TARGET_TMPDIR"), target.name);
            fs::write(&path, input).unwrap();
            panic!("the target `{}` failed on the input in {path}", target.name);
        }
    }
}

#[test]
fn no_input_breaks_a_decoder() {
    // Each thread has the usual 2 MiB of stack, and is named so that an overflow says whose it was.
    thread::scope(|scope| {
        for target in TARGETS {
            thread::Builder::new().name(target.name.into()).spawn_scoped(scope, || check(target)).unwrap();
        }
    });
}

#[test]
fn every_corpus_still_reaches_past_its_decoder() {
    for target in TARGETS {
        assert!(
            corpus(target).iter().any(|input| (target.run)(input)),
            "`{}` understands none of its seeds: run `cargo run -p unzoned-fuzz --bin make-seeds`",
            target.name
        );
    }
}

/// A folder's bytes differ from run to run, so these two findings cannot be kept in the corpus.
#[test]
fn a_folder_whose_log_would_allocate_without_bound_is_set_aside() {
    let places: Vec<_> = store::places_after(b"9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02").collect();
    let understood = |place: &&[u8; 3]| store::folder(&[&place[..], &[0x7f; 4]].concat());
    assert!(places.iter().filter(understood).count() < places.len());
}
