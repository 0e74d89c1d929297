//! How large a world is. Two numbers decide all the rest.

use std::fmt;

use unzoned::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    /// How many are online: accounts `0..players`.
    pub players: u32,
    pub accounts: u32,
    /// Offline accounts take little room, so that as many objects fit on a smaller disk.
    #[serde(default)]
    pub shrunk: bool,
}

impl Size {
    pub const RECIPES: u32 = 512;
    pub const BOSSES: u32 = 16;

    /// There are four accounts for each player, unless `accounts` says otherwise.
    pub fn new(players: u32, accounts: Option<u32>) -> Result<Size, String> {
        let accounts = accounts.unwrap_or(players.saturating_mul(4));
        if players < 2 {
            return Err(format!("a world needs 2 players or more, not {players}"));
        }
        if accounts < players {
            return Err(format!("{players} players need {players} accounts or more, not {accounts}"));
        }
        Ok(Size { players, accounts, shrunk: false })
    }

    /// Whether the objects with this number have no lore, and the journal no quests.
    pub fn shrinks(self, number: u32) -> bool {
        self.shrunk && number >= self.players
    }

    pub fn sectors(self) -> u32 {
        (self.players / 50).max(2)
    }

    pub fn guilds(self) -> u32 {
        (self.players / 100).max(2)
    }

    pub fn lots(self) -> u32 {
        (self.players / 30).max(2)
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shrunk = if self.shrunk { ", shrunk" } else { "" };
        write!(f, "{} players and {} accounts{shrunk}", self.players, self.accounts)
    }
}
