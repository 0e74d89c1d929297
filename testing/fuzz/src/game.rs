//! The real handlers of Tidefall and the bank, as one game, and the tasks that make a small world of it.

use std::sync::{Arc, LazyLock};

use serde_json::{Value, json};
use unzoned::Handlers;

#[allow(dead_code, reason = "its `main` is not called")]
mod bank {
    include!(concat!(env!("OUT_DIR"), "/bank.rs"));

    pub fn add_to(game: Game) -> Game {
        game.task(open).task(pay).task(balance)
    }
}

pub static GAME: LazyLock<Arc<Handlers>> = LazyLock::new(|| Arc::new(bank::add_to(tidefall::game()).into()));

/// What an operator sends to make a world for the players 0 and 1.
pub fn seeding() -> Vec<(&'static str, Value)> {
    let size = json!({"players": 2, "accounts": 2});
    let kinds = ["players", "ships", "packs", "journals", "sectors", "vaults", "lots", "recipes", "bosses"];
    let batches = kinds.map(|kind| json!({kind: [0, 1]})).into_iter().chain([json!({"houses": [""]})]);
    let seeds = batches.map(|batch| ("seed", json!({"size": size, "batch": batch})));
    let begin = ("begin_seeding", json!({"size": size}));
    [begin].into_iter().chain(seeds).chain([("finish_seeding", json!({}))]).collect()
}

/// One of each task that a player may send, as the player 0 would send it.
pub fn playing() -> Vec<(&'static str, Value)> {
    vec![
        ("sail", json!({"sector": 1, "x": 3, "y": -4})),
        ("sail", json!({"sector": 0, "x": 0, "y": 0, "chat": true})),
        ("say", json!({"text": "ahoy"})),
        ("gather", json!({})),
        ("strike", json!({"target": 1})),
        ("broadside", json!({"targets": [1]})),
        ("hit_boss", json!({"boss": 0})),
        ("craft", json!({"recipe": 1})),
        ("quest", json!({"quest": 7})),
        ("retune", json!({"recipe": 0, "xp": 3})),
        ("inspect", json!({"target": "1"})),
        ("buy", json!({"seller": 1, "price": 10})),
        ("deposit", json!({"gold": 50})),
        ("withdraw", json!({"gold": 5})),
        ("join", json!({"guild": 1})),
        ("bid", json!({"lot": 1, "raise": 9})),
        ("close_lot", json!({"lot": 1, "after_ms": 20})),
        ("open", json!({})),
        ("pay", json!({"to": "1", "gold": 5})),
        ("balance", json!({})),
    ]
}

pub fn pack(value: &Value) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("JSON is plain data")
}
