//! The tasks that players send, and which objects each of them writes.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use strum::IntoStaticStr;

use crate::object::{HOUSE, Kind, Object};

/// A task with its arguments. The names are those on the wire and in traces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
pub enum Task {
    Sail { sector: u32, x: i32, y: i32 },
    Strike { target: u32 },
    Broadside { targets: Box<[u32]> },
    Gather {},
    Craft { recipe: u32 },
    Quest { quest: i64 },
    Buy { seller: u32, price: i64 },
    Deposit { gold: i64 },
    Withdraw { gold: i64 },
    Join { guild: u32 },
    Bid { lot: u32, raise: i64 },
    CloseLot { lot: u32, after_ms: u64 },
    Settle { lot: u32 },
    HitBoss { boss: u32 },
    Inspect { target: u32 },
    Retune { recipe: u32, xp: i64 },
    Say { text: Box<str> },
}

/// What a task writes if it commits, as far as its arguments tell.
#[derive(Debug, Default)]
pub struct Reach {
    pub objects: SmallVec<[Object; 4]>,
    /// It also writes one object of each of these kinds, which only its handler can name.
    pub kinds: SmallVec<[Kind; 2]>,
}

impl Task {
    pub fn name(&self) -> &'static str {
        self.into()
    }

    /// The arguments, as a MessagePack map.
    pub fn args(&self) -> Vec<u8> {
        let mut encoded = Vec::with_capacity(64);
        rmp_serde::encode::write_named(&mut encoded, self).expect("a task is plain data");
        // The whole task is `{name: args}`, and a short name takes one byte more than its letters.
        encoded.drain(..2 + self.name().len());
        encoded
    }

    /// As [`Task::args`], for a player who wants to be in its sector's channel.
    pub fn args_with_chat(&self) -> Vec<u8> {
        let Task::Sail { sector, x, y } = *self else { return self.args() };
        let args = serde_json::json!({ "sector": sector, "x": x, "y": y, "chat": true });
        rmp_serde::to_vec_named(&args).expect("a task is plain data")
    }

    /// Whether it is soon worthless. A player waits longer for what spends or trades.
    pub fn is_fleeting(&self) -> bool {
        use Task::*;
        matches!(
            self,
            Sail { .. } | Strike { .. } | Broadside { .. } | Gather {} | HitBoss { .. } | Inspect { .. }
        )
    }

    /// Whether the task wrote `object`, one of the `touched` objects that its reply lists.
    pub fn wrote(&self, me: u32, object: Object, touched: usize) -> bool {
        match self {
            Task::Sail { .. } => object.kind == Kind::Ship || touched > 2,
            Task::Strike { .. } | Task::Broadside { .. } | Task::Gather {} | Task::HitBoss { .. } => {
                object != Kind::Ship.at(me)
            }
            Task::Craft { .. } => object.kind != Kind::Recipe,
            Task::Join { .. } => object.kind != Kind::Vault,
            Task::Bid { .. } => object.kind != Kind::House,
            Task::Retune { .. } => object.kind == Kind::Recipe,
            Task::CloseLot { .. } | Task::Inspect { .. } | Task::Say { .. } => false,
            Task::Quest { .. }
            | Task::Buy { .. }
            | Task::Deposit { .. }
            | Task::Withdraw { .. }
            | Task::Settle { .. } => true,
        }
    }

    /// What the task may have written, for when no reply says so.
    pub fn reach(&self, me: u32) -> Reach {
        use Kind::*;
        let player = Player.at(me);
        let (objects, kinds) = match *self {
            Task::Sail { sector, .. } => (smallvec![Ship.at(me), Sector.at(sector)], smallvec![Sector]),
            Task::Strike { target } => (smallvec![player, Ship.at(target)], smallvec![]),
            Task::Broadside { ref targets } => {
                (targets.iter().map(|&target| Ship.at(target)).chain([player]).collect(), smallvec![])
            }
            Task::Gather {} => (smallvec![Pack.at(me)], smallvec![Sector]),
            Task::Craft { .. } => (smallvec![player, Pack.at(me)], smallvec![]),
            Task::Quest { .. } => (smallvec![player, Journal.at(me)], smallvec![]),
            Task::Buy { seller, .. } => {
                (smallvec![player, Pack.at(me), Player.at(seller), Pack.at(seller)], smallvec![])
            }
            Task::Deposit { .. } | Task::Withdraw { .. } => (smallvec![player], smallvec![Vault]),
            Task::Join { .. } => (smallvec![player], smallvec![]),
            Task::Bid { lot, .. } => (smallvec![player, Lot.at(lot)], smallvec![Player]),
            // Closing a lot writes nothing itself, but the `settle` that follows does.
            Task::CloseLot { lot, .. } | Task::Settle { lot } => {
                (smallvec![Lot.at(lot), HOUSE], smallvec![Player, Pack])
            }
            Task::HitBoss { boss } => (smallvec![player, Boss.at(boss)], smallvec![]),
            Task::Inspect { .. } | Task::Say { .. } => (smallvec![], smallvec![]),
            Task::Retune { recipe, .. } => (smallvec![Recipe.at(recipe)], smallvec![]),
        };
        Reach { objects, kinds }
    }
}
