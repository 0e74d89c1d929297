//! What the tasks return, such as `{"hull": 992, "xp": 7, "seen": {"ship/3": 41, ...}}`.
//!
//! Deriving `JsonSchema` is what gives them types in TypeScript.

use unzoned::prelude::*;

use crate::Seen;
use crate::objects::ItemId;

/// Structs that end in `seen`.
macro_rules! replies {
    ($($name:ident { $($field:ident: $type:ty),* })*) => {$(
        #[derive(Serialize, JsonSchema, Debug)]
        pub struct $name {
            $(pub $field: $type,)*
            pub seen: Seen,
        }
    )*};
}

replies! {
    Outbid { price: u64, gold: u64 }
    Closing { price: u64 }
    Spoken {}
    Struck { hull: u64, xp: u64 }
    Raked { hulls: Vec<u64>, xp: u64 }
    Raided { hp: u64, xp: u64 }
    Crafted { item: ItemId, xp: u64 }
    Progressed { progress: u64, xp: u64 }
    Retuned { xp: u64 }
    Banked { gold: u64, vault: u64 }
    Joined { vault: u64 }
    Sailed { ships: u64 }
    Gathered { ore: u64, gathered: u64 }
    Bought { gold: u64, item: ItemId }
    Inspected { gold: u64, xp: u64, hull: u64, items: u64 }
}
