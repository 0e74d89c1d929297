//! Earning xp in peace. Recipes are read by everybody and seldom written, and nothing has to say so.

use unzoned::prelude::*;

use super::Amount;
use crate::objects::{Item, ItemId, Journal, Pack, Player, Recipe};
use crate::replies::{Crafted, Progressed, Retuned};
use crate::turn::Turn;

/// Makes a new item.
#[task]
pub fn craft(tx: &mut Tx, recipe: Ref<Recipe>) -> Result<Crafted> {
    let turn = Turn::new(tx);
    let mut me = turn.write(turn.my::<Player>())?;
    let mut pack = turn.write(turn.my::<Pack>())?;
    let recipe = turn.read(recipe)?;
    pack.crafted += 1;
    let id = ItemId(tx.caller().parse()?, Pack::STARTING_ITEMS + pack.crafted);
    pack.stow(Item { id, kind: recipe.kind, wear: 0 });
    me.earn_xp(recipe.xp);
    Ok(Crafted { item: id, xp: me.xp, seen: turn.seen() })
}

/// Takes a step in one of the 256 quests.
#[task]
pub fn quest(tx: &mut Tx, quest: u8) -> Result<Progressed> {
    let turn = Turn::new(tx);
    let xp = turn.write(turn.my::<Player>())?.earn_xp(1);
    let mut journal = turn.write(turn.my::<Journal>())?;
    let quest = &mut journal.quests[usize::from(quest)];
    quest.progress += 1;
    Ok(Progressed { progress: quest.progress, xp, seen: turn.seen() })
}

/// Changes what a recipe is worth. Once this is answered, nobody anywhere crafts at the old worth.
#[task]
pub fn retune(tx: &mut Tx, recipe: Ref<Recipe>, xp: Amount) -> Result<Retuned> {
    let turn = Turn::new(tx);
    turn.read(turn.my::<Player>())?;
    turn.write(recipe)?.xp = xp.get();
    Ok(Retuned { xp: xp.get(), seen: turn.seen() })
}
