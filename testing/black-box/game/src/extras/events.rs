//! Events, which say which attempt of which step has emitted them.

use unzoned::prelude::*;

#[derive(Serialize, Deserialize, Clone)]
pub struct News {
    topic: String,
    key: String,
    count: u64,
}

pub fn emit(tx: &mut Tx, news: &News, tag: u64, seen: &[crate::Seen]) -> Result<()> {
    (0..news.count).try_for_each(|i| tx.emit(&news.topic, &news.key, &(tag, i, seen)))
}

pub fn add_to(game: Game) -> Game {
    if !super::is_wanted("events") {
        return game;
    }
    game.topic("live", &["program", "command"]).topic("kept", &["latecomer"])
}
