//! A node follows the bytes of what a live query has read, without an index's branches. So no change of the world may
//! change a reply and leave those bytes as they were.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use unzoned::host::{Access, Call, Host, LiveReply, Logic, Missing, Origin, Value, ViewId};
use unzoned::prelude::*;
use unzoned::{Bytes, Handlers, Key, Slot};

#[derive(Object, Codec, Clone)]
#[index(by_number = number)]
struct Post {
    number: u32,
}

#[task]
fn near(tx: &Tx, from: u32, to: u32, is_reversed: bool) -> Result<(Vec<u32>, bool)> {
    let posts = Post::by_number().range(from..to);
    let found = if is_reversed { posts.rev() } else { posts }.page(tx, 2)?;
    Ok((found.entries.iter().map(|(_, it)| it.number).collect(), found.next.is_some()))
}

#[derive(Default)]
struct Store {
    objects: BTreeMap<Key, Value>,
    asked: BTreeSet<Key>,
    minted: usize,
}

impl Host for Store {
    fn get(&mut self, key: &Key, _: Access) -> Result<Option<Value>, Missing> {
        self.asked.insert(key.clone());
        Ok(self.objects.get(key).cloned())
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.minted += 1;
        Key::minted(kind, Slot(0), self.minted)
    }
}

/// A query, what it last replied, and the bytes that a node would follow.
struct Followed {
    key: String,
    reply: Bytes,
    inputs: Vec<(Key, Option<Bytes>)>,
}

struct Board(Handlers, Store);

const CALL: Call = Call { name: "", args: &[], caller: "", origin: Origin::NewWorld, now_ms: 0, seed: &0 };

impl Board {
    fn new(is_tiny: bool) -> Board {
        let game = Handlers::new().indexes::<Post>().live_query(live::anyone, near).number_views_from_zero();
        let mut board = Board(if is_tiny { game.with_tiny_indexes() } else { game }, Store::default());
        let writes = board.0.run(&CALL, &mut board.1).unwrap().writes;
        board.apply(writes);
        board
    }

    /// As bytes, so that all is decoded again.
    fn apply(&mut self, writes: Vec<(Key, Option<Value>)>) {
        for (key, value) in writes {
            match value {
                Some(value) => self.1.objects.insert(key, Value::new(value.bytes().clone())),
                None => self.1.objects.remove(&key),
            };
        }
    }

    /// One task adds or removes all these posts.
    fn set(&mut self, numbers: impl Iterator<Item = u32>, is_there: bool) {
        let task = |tx: &mut Tx| {
            for (number, name) in numbers.map(|it| (it, Ref::<Post>::named(it))) {
                match (tx.exists(&name)?, is_there) {
                    (false, true) => tx.create(name, Post { number })?,
                    (true, false) => tx.delete(name)?,
                    _ => {}
                }
            }
            Ok(())
        };
        let (_, effects) = self.0.run_closure(&CALL, &mut self.1, task).unwrap();
        self.apply(effects.writes);
    }

    fn bytes(&self, key: &Key) -> Option<Bytes> {
        self.1.objects.get(key).map(|it| it.bytes().clone())
    }

    fn run(&mut self, key: String) -> Followed {
        self.1.asked.clear();
        let call = Call { args: key.as_bytes(), origin: Origin::View(ViewId(0)), ..CALL };
        let reply = self.0.run(&call, &mut self.1).unwrap().reply;
        let LiveReply { shown, passed } = LiveReply::from_reply(&reply).unwrap();
        let followed = self.1.asked.iter().filter(|key| !passed.contains(key));
        Followed { key, reply: shown, inputs: followed.map(|key| (key.clone(), self.bytes(key))).collect() }
    }

    fn follow(&mut self, query: impl Serialize) -> Followed {
        self.run(unzoned_client::live_key("near", &query).unwrap())
    }

    /// Runs it again if a node would, and fails if its watchers are then left with an old reply.
    fn catch_up(&mut self, query: &mut Followed) {
        let latest = self.run(query.key.clone());
        if query.inputs.iter().any(|(key, bytes)| self.bytes(key) != *bytes) {
            *query = latest;
        } else {
            assert_eq!(query.reply, latest.reply, "{} has changed, and nothing shows it", query.key);
        }
    }
}

#[test]
fn a_split_shows_in_a_leaf_of_any_size() {
    for posts in 60..=100 {
        let mut board = Board::new(false);
        board.set(0..posts, true);
        board.set(50..51, false);
        let mut newest = board.follow(near(0, u32::MAX, true));
        board.set(posts..posts + 40, true);
        board.catch_up(&mut newest);
    }
}

#[test]
fn no_bulk_change_of_an_index_changes_a_reply_unnoticed() {
    for seed in 0..12 {
        let (mut rng, is_tiny) = (SmallRng::seed_from_u64(seed), seed % 2 == 0);
        let (mut board, (span, bulk)) = (Board::new(is_tiny), if is_tiny { (120, 12) } else { (900, 100) });
        let mut queries = Vec::from_iter((0..24).map(|nth| {
            let from = rng.random_range(0..span);
            board.follow(near(from, from + rng.random_range(1..span / 2), nth % 2 == 0))
        }));
        for _ in 0..100 {
            // A feed that is held up sees several tasks as one.
            for _ in 0..rng.random_range(1..=3) {
                let first = rng.random_range(0..span);
                board.set(first..first + rng.random_range(1..=bulk), rng.random_bool(0.5));
            }
            queries.iter_mut().for_each(|query| board.catch_up(query));
        }
    }
}

#[test]
fn a_split_shows_in_a_leaf_that_release_0_4_has_stored() {
    const STAMP: &[u8] = b"\x92\xd7s\x00\x01\x00\x00\x00\x00\x00\x01";
    let stored: [(&str, &[u8]); 3] = [
        ("@index/post.by_number", b"\x85\xa6height\x01\xa4keys\x91\xc4\x04\x81\x02\xff2\xa6values\x90\xa8children\x92\xa4~0.2\xa4~0.3\xa6counts\x90"),
        ("@node/~0.2", b"\x86\xa6height\x00\xa4keys\x92\xc4\x03\x80\xff0\xc4\x04\x81\x01\xff1\xa6values\x90\xa8children\x90\xa6counts\x90\xa2of\xb5@index/post.by_number"),
        ("@node/~0.3", b"\x86\xa6height\x00\xa4keys\x92\xc4\x04\x81\x02\xff2\xc4\x04\x81\x04\xff4\xa6values\x90\xa8children\x90\xa6counts\x90\xa2of\xb5@index/post.by_number"),
    ];
    let mut board = Board::new(true);
    board.set(0..5, true);
    board.set(3..4, false);
    board.apply(stored.map(|(key, it)| (key.into(), Some(Value::new([STAMP, it].concat().into())))).into());
    let mut followed = board.follow(near(0, 9, true));
    let before = followed.reply.clone();
    board.set(5..8, true);
    board.catch_up(&mut followed);
    assert_ne!(followed.reply, before);
}
