//! What watchers see. Ships, sectors, bosses and lots are in plain sight, a purse and a pack are their owner's
//! business, and lore is never sent.

use unzoned::prelude::*;
use unzoned::watch::{anyone, owner};

use crate::objects::{Boss, ItemId, Lot, Pack, Player, Sector, Ship, Vault};

pub(crate) fn add_to(game: Game) -> Game {
    describe_all(game)
        .watch(anyone, ShipView::of)
        .watch(anyone, SectorView::of)
        .watch(anyone, BossView::of)
        .watch(anyone, LotView::of)
        .watch(owner, PlayerView::of)
        .watch(owner, PackView::of)
        .watch(is_in_the_guild, VaultView::of)
}

fn is_in_the_guild(tx: &Tx, vault: &Ref<Vault>) -> Result<bool> {
    Ok(tx.try_read(Ref::<Player>::named(tx.caller()))?.is_some_and(|me| me.guild == *vault))
}

/// Structs of an object's `rev`, some of its other fields, and perhaps some that are worked out.
macro_rules! views {
    ($($view:ident of $it:ident: $object:ty { $($field:ident: $type:ty $(= $value:expr)?),* })*) => {
        fn describe_all(game: Game) -> Game {
            game$(.describe::<$view>())*
        }
    $(
        #[derive(Serialize, Deserialize, JsonSchema, Debug)]
        pub struct $view {
            pub rev: u64,
            $(pub $field: $type,)*
        }

        impl $view {
            fn of($it: &$object) -> $view {
                $view { rev: $it.rev, $($field: views!(@value $it.$field $(, $value)?),)* }
            }
        }
    )*};
    (@value $it:ident.$field:ident) => { Clone::clone(&$it.$field) };
    (@value $it:ident.$field:ident, $value:expr) => { $value };
}

views! {
    ShipView of ship: Ship { sector: Ref<Sector>, x: i32, y: i32, hull: u64, guns: u64, sunk: u64 }
    SectorView of sector: Sector { ships: u64, gathered: u64 }
    BossView of boss: Boss { hp: u64, kills: u64 }
    LotView of lot: Lot {
        open: bool, seller: Ref<Player>, price: u64, bidder: Option<Ref<Player>>,
        item: Option<ItemId> = lot.item.map(|item| item.id)
    }
    PlayerView of player: Player { gold: u64, xp: u64, guild: Ref<Vault> }
    PackView of pack: Pack { ore: u64, items: usize = pack.items.len() }
    VaultView of vault: Vault { gold: u64 }
}
