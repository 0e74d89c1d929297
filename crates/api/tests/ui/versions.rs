use unzoned_api::prelude::*;

#[derive(Object)]
#[object(version = 2)]
struct Ship;

#[derive(Object)]
#[object(upgrade = from_v1)]
struct Boat;

#[derive(Object, Serialize, Deserialize, Clone)]
struct PlayerV1;

#[derive(Object, Serialize, Deserialize, Clone)]
#[object(version = 3, upgrade = from_v1)]
struct Player;

fn from_v1(_: PlayerV1) -> Player {
    Player
}

fn main() {}
