//! How the map is kept in etcd: whole, and then as the changes since. So a node reads only what has changed.
//!
//! ```text
//! PREFIX/map           the map as it was last written whole
//! PREFIX/map/00000001  each later map, compressed with the one before it as the dictionary
//! PREFIX/map/digest    a hash of the latest
//! ```
//!
//! A write is one transaction, and so is a read. An etcd that has gone back gives out its revisions and keys again, so
//! only the digest says which map it has: **a write is guarded by the digest, and a read is checked against it.**
//!
//! Keys that are older than `PREFIX/map` do not count. So a map that stands alone, as in format 6, is read like any other.

use std::sync::Arc;

use super::client::{Entry, Guard, Hiccup, Op, Revision};
use super::{Etcd, packing};
use crate::{ClusterMap, EtcdTerm};

/// Builds of an earlier format read only the whole map.
pub(super) const FIRST_FORMAT_WITH_CHANGES: u32 = 7;
/// What a key costs its reader beyond its value.
const KEY_BYTES: usize = 128;

/// The map that one reply of etcd's has shown.
#[derive(Clone)]
pub(super) struct Stored {
    document: Arc<Document>,
    chain: Chain,
    pub seen: Revision,
    pub term: EtcdTerm,
}

struct Document {
    json: Vec<u8>,
    /// A map of another format may not parse.
    map: Result<Arc<ClusterMap>, serde_json::Error>,
}

/// The keys that make up a map.
#[derive(Clone, Copy, Default)]
struct Chain {
    whole_written: Revision,
    /// `None` if the whole map stands alone.
    digest_written: Option<Revision>,
    changes: u32,
    /// When the changes would take more bytes than the whole map, that is written instead.
    room_bytes: usize,
}

impl Stored {
    pub fn json(&self) -> &[u8] {
        &self.document.json
    }

    pub fn map(&self) -> Result<&Arc<ClusterMap>, Hiccup> {
        let complain = |error| format!("etcd's map was not written by this version of Unzoned: {error}");
        self.document.map.as_ref().map_err(|error| Hiccup(complain(error)))
    }
}

impl Etcd {
    /// Fetches only the changes since the last read, if they lead to the map that etcd has.
    pub(super) async fn read_map(&self) -> Result<Option<Stored>, Hiccup> {
        let mut last = self.last_read.lock().await;
        let mut known = last.as_ref().filter(|it| it.chain.digest_written.is_some());
        *last = loop {
            let (entries, seen, term) = self.fetch(known.map(|it| it.chain)).await?;
            match self.assemble(known, &entries, seen, term) {
                Ok(stored) => break stored,
                Err(_) if known.is_some() => known = None,
                Err(why) => {
                    return Err(Hiccup(format!(
                        "the map in etcd is damaged: {why}. Delete {}, and the nodes put theirs back",
                        self.map_key
                    )));
                }
            }
        };
        Ok(last.clone())
    }

    /// Writes `map` if etcd still has `over`, and `guard` holds. The cells from number `first_new` on are born by this write.
    pub(super) async fn put_map(
        &self,
        over: Option<&Stored>,
        guard: Option<Guard<'_>>,
        map: &ClusterMap,
        first_new: u32,
    ) -> Result<bool, Hiccup> {
        let mut map = map.clone();
        map.mark(first_new, rand::random());
        let json = serde_json::to_vec(&map).expect("it is plain data");
        let chain = over.map(|it| it.chain).unwrap_or_default();
        let over = over.filter(|_| chain.digest_written.is_some());

        let mut guards = Vec::from_iter(guard);
        guards.push(Guard::LastChanged(&self.map_key, chain.whole_written));
        guards.extend(over.map(|it| Guard::Has(&self.digest_key, digest(it.json()))));

        // A build of any format finds the terms in the whole map.
        let has_its_terms = |it: &&Stored| it.map().is_ok_and(|old| old.terms == map.terms);
        let old = over.filter(has_its_terms).filter(|_| map.terms.format >= FIRST_FORMAT_WITH_CHANGES);
        let change = old.map(|old| packing::pack_change(old.json(), &json));
        let mut ops = vec![Op::Put(self.digest_key.clone(), digest(&json), None)];
        match change.filter(|change| change.len() + KEY_BYTES <= chain.room_bytes) {
            Some(change) => ops.push(Op::Put(self.change_key(chain.changes + 1), change, None)),
            None => ops.extend([
                Op::Put(self.map_key.clone(), packing::pack_json(json), None),
                Op::Delete(self.change_key(0)..self.digest_key.clone()),
            ]),
        }
        self.client.write_if(&guards, &ops).await
    }

    /// Returns when etcd may have another map.
    pub(super) async fn await_change(&self, known: &Stored) -> Result<(), Hiccup> {
        let (written, seen, _) = self.client.last_changed(&self.digest_key).await?;
        let Chain { whole_written, digest_written, .. } = known.chain;
        if digest_written.map_or(written < whole_written, |it| it == written) {
            self.client.watch(&self.digest_key, seen).await?;
        }
        Ok(())
    }

    /// The keys that follow `known`, or all of them if the map has been written whole since.
    async fn fetch(&self, known: Option<Chain>) -> Result<(Vec<Entry<Vec<u8>>>, Revision, EtcdTerm), Hiccup> {
        let from = |start| start..format!("{}\0", self.digest_key);
        let chain = known.unwrap_or_default();
        let is_same = Guard::LastChanged(&self.map_key, chain.whole_written);
        let news = from(self.change_key(chain.changes + 1));
        let (is_same, mut entries, seen, term) =
            self.client.read_if(is_same, news, from(self.map_key.clone())).await?;
        // Without the whole map, the other keys count for nothing.
        if !(is_same && known.is_some()) && entries.first().is_none_or(|it| it.key != self.map_key) {
            entries.clear();
        }
        Ok((entries, seen, term))
    }

    fn assemble(
        &self,
        known: Option<&Stored>,
        entries: &[Entry<Vec<u8>>],
        seen: Revision,
        term: EtcdTerm,
    ) -> std::io::Result<Option<Stored>> {
        let mut chain = Chain { digest_written: None, ..known.map(|it| it.chain).unwrap_or_default() };
        let mut json = std::borrow::Cow::from(known.map_or(&[][..], Stored::json));
        let mut is_sound = known.is_none();
        for Entry { key, value, changed, .. } in entries {
            if *key == self.map_key {
                chain = Chain { whole_written: *changed, room_bytes: value.len(), ..Chain::default() };
                (json, is_sound) = (packing::unpack_json(value)?.into(), true);
            } else if *changed < chain.whole_written {
                continue;
            } else if *key == self.digest_key {
                (chain.digest_written, is_sound) = (Some(*changed), *value == digest(&json));
            } else {
                chain.changes += 1;
                chain.room_bytes = chain.room_bytes.saturating_sub(value.len() + KEY_BYTES);
                (json, is_sound) = (packing::unpack_change(&json, value)?.into(), false);
            }
        }
        if !is_sound {
            return Err(std::io::Error::other("it does not match its digest"));
        }
        let document = match known.filter(|it| it.json() == &*json) {
            Some(same) => same.document.clone(),
            None => Arc::new(Document { map: serde_json::from_slice(&json), json: json.into_owned() }),
        };
        Ok((!entries.is_empty()).then_some(Stored { document, chain, seen, term }))
    }

    fn change_key(&self, number: u32) -> String {
        format!("{}/{number:08}", self.map_key)
    }
}

fn digest(json: &[u8]) -> Vec<u8> {
    format!("{:032x}", xxhash_rust::xxh3::xxh3_128(json)).into()
}
