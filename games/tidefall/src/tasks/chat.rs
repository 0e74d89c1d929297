//! Talk among the ships of a sector. Its channel has the sector's own key for a name, such as `sector/3`.

use unzoned::prelude::*;

use crate::objects::{Sector, Ship};
use crate::replies::Spoken;
use crate::turn::Turn;

const MAX_CHARACTERS: usize = 200;

/// What a sector's channel carries.
#[derive(Serialize, Deserialize, Clone, Debug, JsonSchema)]
pub struct Said {
    pub from: Ref<Ship>,
    pub text: String,
}

/// Speaks to every player in the caller's sector who has chat on.
#[task]
pub fn say(tx: &mut Tx, text: String) -> Result<Spoken> {
    if !(1..=MAX_CHARACTERS).contains(&text.chars().count()) {
        return Err(reject!("say between 1 and {MAX_CHARACTERS} characters"));
    }
    let turn = Turn::new(tx);
    let from = turn.my::<Ship>();
    let ship = turn.read(&from)?;
    tx.send(ship.sector.key().as_str(), &Said { from, text })?;
    Ok(Spoken { seen: turn.seen() })
}

/// Takes the caller from one sector's channel to another's.
pub(super) fn change_channel(tx: &Tx, old: Option<&Ref<Sector>>, new: Option<&Ref<Sector>>) -> Result<()> {
    if old == new {
        return Ok(());
    }
    if let Some(old) = old {
        tx.leave(old.key().as_str(), tx.caller())?;
    }
    if let Some(new) = new {
        tx.join(new.key().as_str(), tx.caller())?;
    }
    Ok(())
}
