//! What handlers decode: their arguments, and stored objects.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use bytes::Bytes;
use unzoned::host::{Access, Call, Host, Logic, Missing, Origin, Timer, Value};
use unzoned::{Key, Slot, code};

use super::players::WORLD;
use crate::game::{self, GAME};
use crate::parts;

/// The seeded world's objects, without the runtime's own.
pub static OBJECTS: LazyLock<BTreeMap<Key, Value>> = LazyLock::new(|| {
    let stored = WORLD.values().flat_map(|disk| &disk.objects).filter(|(key, _)| !key.is_internal());
    stored.map(|(key, stored)| (key.clone(), Value::new(stored.bytes.clone()))).collect()
});

/// The seeded world, in which every object of one kind may have been replaced.
struct World<'a> {
    replaced: Option<(&'a [u8], Value)>,
    minted: u64,
}

impl Host for World<'_> {
    fn get(&mut self, key: &Key, _: Access) -> Result<Option<Value>, Missing> {
        let replaced = self.replaced.as_ref().filter(|(kind, _)| *kind == key.kind().as_bytes());
        Ok(replaced.map(|(_, value)| value).or(OBJECTS.get(key)).cloned())
    }

    fn mint(&mut self, kind: &str) -> Key {
        self.minted += 1;
        Key::minted(kind, Slot(0), self.minted)
    }
}

fn call<'a>(name: &'a str, args: &'a [u8]) -> Call<'a> {
    // A timer may start any task.
    Call { name, args, caller: "0", origin: Origin::Timer, now_ms: 1_800_000_000_000, seed: &1 }
}

/// A task's name, and its arguments. No arguments make a handler of ours panic.
pub fn arguments(input: &[u8]) -> bool {
    let mut parts = parts(input);
    let (Some(Ok(name)), Some(args)) = (parts.next().map(str::from_utf8), parts.next()) else { return false };
    GAME.references(name, args).iter().for_each(|key| assert!(!key.is_internal(), "it may name {key}"));
    let result = GAME.run(&call(name, args), &mut World { replaced: None, minted: 0 });
    assert!(!result.as_ref().is_err_and(|it| it.code == code::PANICKED), "{result:?}");
    result.is_ok()
}

/// A kind, and the bytes of every object of that kind. Each task is then tried.
///
/// An object that decodes may hold numbers on which a handler overflows. That is a rejection, by design.
pub fn objects(input: &[u8]) -> bool {
    static TASKS: LazyLock<Vec<(&str, Vec<u8>)>> = LazyLock::new(|| {
        let settle = ("settle", serde_json::json!({"lot": 1}));
        game::playing().iter().chain([&settle]).map(|(name, args)| (*name, game::pack(args))).collect()
    });
    let mut parts = parts(input);
    let (Some(kind), Some(bytes)) = (parts.next(), parts.next()) else { return false };
    let value = Value::new(Bytes::copy_from_slice(bytes));
    let is_ours = Timer::from_value(&value).is_some() | unzoned_cell::fuzzing::session(&value);
    let mut world = World { replaced: Some((kind, value.clone())), minted: 0 };
    for (name, args) in TASKS.iter() {
        for (key, new) in GAME.run(&call(name, args), &mut world).map_or(Vec::new(), |it| it.writes) {
            // A build with debug assertions holds these changes against the bytes.
            if let (Some(new), Ok(Some(old))) = (new, world.get(&key, Access::Read)) {
                new.changes_since(&old, &mut Default::default());
            }
        }
    }
    is_ours || value.is_decoded()
}
