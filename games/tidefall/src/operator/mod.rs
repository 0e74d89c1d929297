//! Tasks for operators: filling a world in bulk, and reading it back. Players cannot send them.

mod seeds;

use unzoned::prelude::*;

pub use seeds::Seed;

use crate::Size;
use crate::objects::*;

/// What size of world this is, and whether all of it is there yet. No player's task touches it.
#[derive(Object, Serialize, Deserialize, Clone, Copy, Debug, PartialEq, Eq)]
pub struct Charter {
    pub size: Size,
    pub seeded: bool,
}

/// Objects of one kind. Since they are references in a task's arguments, they are fetched together, and
/// the task runs where most of them are.
#[derive(Serialize, Deserialize, Clone, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Batch {
    Players(Vec<Ref<Player>>),
    Ships(Vec<Ref<Ship>>),
    Packs(Vec<Ref<Pack>>),
    Journals(Vec<Ref<Journal>>),
    Sectors(Vec<Ref<Sector>>),
    Vaults(Vec<Ref<Vault>>),
    Lots(Vec<Ref<Lot>>),
    Recipes(Vec<Ref<Recipe>>),
    Bosses(Vec<Ref<Boss>>),
    Houses(Vec<Ref<House>>),
}

/// Calls a generic function on each reference of a [`Batch`], and gathers the results.
macro_rules! for_each {
    ($object:ident in $batch:expr => $call:expr) => {
        for_each!($object, $batch, $call, Players Ships Packs Journals Sectors Vaults Lots Recipes Bosses Houses)
    };
    ($object:ident, $batch:expr, $call:expr, $($kind:ident)*) => {
        match $batch {
            $(Batch::$kind(objects) => {
                objects.iter().map(|$object| $call).collect()
            })*
        }
    };
}

/// The world's charter, or nothing if the world is empty.
#[task]
pub fn charter(tx: &mut Tx) -> Result<Option<Charter>> {
    Ok(tx.try_read(Ref::<Charter>::singleton())?.map(|charter| *charter))
}

/// Fixes the size of an empty world. Returns the charter in force, which may be an earlier one.
#[task]
pub fn begin_seeding(tx: &mut Tx, size: Size) -> Result<Charter> {
    Size::new(size.players, Some(size.accounts)).map_err(|problem| reject!("{problem}"))?;
    let charter = Ref::<Charter>::singleton();
    if !tx.exists(&charter)? {
        tx.create(&charter, Charter { size, seeded: false })?;
    }
    Ok(*tx.read(charter)?)
}

/// Creates those of the objects that do not exist yet, so it is safe to repeat.
#[task]
pub fn seed(tx: &mut Tx, size: Size, batch: Batch) -> Result<()> {
    Size::new(size.players, Some(size.accounts)).map_err(|problem| reject!("{problem}"))?;
    for_each!(object in batch => seed_one(tx, object, size))
}

/// Records that every object has been seeded.
#[task]
pub fn finish_seeding(tx: &mut Tx) -> Result<()> {
    tx.write(Ref::<Charter>::singleton())?.seeded = true;
    Ok(())
}

/// A digest of each object that exists: its fields as a MessagePack array, with a fingerprint for its lore.
#[task]
pub fn survey(tx: &mut Tx, batch: Batch) -> Result<Vec<Option<Bytes>>> {
    for_each!(object in batch => digest(tx, object))
}

fn seed_one<T: Seed>(tx: &Tx, object: &Ref<T>, size: Size) -> Result<()> {
    if tx.try_write(object)?.is_some() {
        return Ok(());
    }
    let number = object.number().unwrap_or(0).try_into()?;
    tx.create(object, T::seed(number, size, T::lore_of(object.key(), number, size)))
}

fn digest<T: Piece>(tx: &Tx, object: &Ref<T>) -> Result<Option<Bytes>> {
    let Some(piece) = tx.try_read(object)? else { return Ok(None) };
    let mut piece = T::clone(&piece);
    *piece.lore_mut() = piece.lore_mut().fingerprint();
    Ok(Some(rmp_serde::to_vec(&piece)?.into()))
}
