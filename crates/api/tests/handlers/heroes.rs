//! For tests in which types take turns at being the game's `hero`. Each type stands for a build of the game.

use std::any::type_name;

use serde_json::Value as Json;
use unzoned_api::host::{Rejection, Stored, Value};
use unzoned_api::prelude::*;

use crate::world::World;

macro_rules! heroes {
    ($($item:item)*) => {$(
        #[derive(Object, Serialize, Deserialize, Clone, Debug, PartialEq)]
        #[object(kind = "hero", keep_unknown_fields(nested))]
        $item
    )*};
}

macro_rules! parts {
    ($($item:item)*) => {$(
        #[derive(Serialize, Deserialize, Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
        $item
    )*};
}

pub(crate) use {heroes, parts};

/// As another build of revision 0 has stored it.
pub fn world_with(hero: Json) -> World {
    let mut world = World::default();
    world.put("hero", hero);
    world
}

/// The same, in the hands of revision 1.
pub fn revised(hero: Json) -> World {
    world_with(hero).at_revision(1)
}

pub fn world_of(bytes: impl Into<Bytes>) -> World {
    let mut world = World::default();
    world.objects.insert("hero".into(), Value::new(bytes.into()));
    world
}

/// Nothing is cached in it.
pub fn try_written<T: Object>(hero: T) -> Result<World, Rejection> {
    let mut world = World::default();
    world.use_build(type_name::<T>()).eval(move |tx| tx.create(Ref::singleton(), hero.clone()))?;
    Ok(world_of(bytes(&world)))
}

pub fn written<T: Object>(hero: T) -> World {
    try_written(hero).unwrap()
}

pub fn bytes(world: &World) -> Bytes {
    world.objects[&"hero".into()].bytes().clone()
}

pub fn stored(world: &World) -> Json {
    rmp_serde::from_slice(Stored::of(&bytes(world)).body).unwrap()
}

pub fn read<T: Object>(world: &mut World) -> Result<T, Rejection> {
    world.use_build(type_name::<T>()).eval(|tx| Ok(T::clone(&*tx.read(Ref::<T>::singleton())?)))
}

pub fn change<T: Object>(world: &mut World, how: fn(&mut T)) -> Result<(), Rejection> {
    let world = world.use_build(type_name::<T>());
    world.eval(move |tx| tx.write(Ref::<T>::singleton()).map(|mut hero| how(&mut hero)))
}
