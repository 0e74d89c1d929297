//! The inn: one channel, in which all shepherds in the meadow talk.

use unzoned::prelude::*;

use crate::shepherds::me;

pub const INN: &str = "inn";
const MAX_TEXT_BYTES: usize = 200;

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Said {
    pub from: String,
    pub text: String,
}

#[task]
pub fn say(tx: &mut Tx, text: String) -> Result<()> {
    if !tx.exists(me(tx))? {
        return Err(reject!("you are not in the meadow"));
    } else if text.len() > MAX_TEXT_BYTES {
        return Err(reject!("say it in {MAX_TEXT_BYTES} bytes"));
    }
    tx.send(INN, &Said { from: tx.caller().into(), text })
}

/// From now on, the caller hears what is said.
#[task]
pub fn sit_down(tx: &mut Tx) -> Result<()> {
    tx.join(INN, tx.caller()).map(drop)
}
