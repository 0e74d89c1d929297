//! Accounts that leave a secret wherever the runtime keeps something of theirs, and are erased.

use unzoned::prelude::*;

/// It takes `on_erase` a run for each page, and one more.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Dossier {
    pages: Vec<String>,
}

/// Each place gets the secret with its own ending, so that a trace says where it was left.
#[task]
fn confide(tx: &mut Tx, secret: String, channel: String, friend: String) -> Result<String> {
    let dossier = Ref::<Dossier>::named(tx.caller());
    if !tx.exists(&dossier)? {
        tx.create(dossier, Dossier { pages: vec![format!("{secret}dossier"); 2] })?;
    }
    tx.join(&channel, &friend)?;
    tx.join(&channel, tx.caller())?;
    tx.send(&channel, &format!("{secret}channel"))?;
    tx.send_to(&friend, &format!("{secret}sent"))?;
    Ok(format!("{secret}reply"))
}

#[task]
fn whisper(tx: &mut Tx, account: String, secret: String) -> Result<()> {
    tx.send_to(&account, &format!("{secret}inbox"))
}

#[task]
fn erase(tx: &mut Tx, account: String) -> Result<()> {
    tx.erase_account(&account)
}

#[task]
fn is_erasing(tx: &mut Tx, account: String) -> Result<bool> {
    tx.is_being_erased(&account)
}

fn shred(tx: &mut Tx, account: &str) -> Result<bool> {
    let dossier = Ref::<Dossier>::named(account);
    if tx.exists(&dossier)? {
        if tx.write(&dossier)?.pages.pop().is_some() {
            return Ok(false);
        }
        tx.delete(dossier)?;
    }
    Ok(true)
}

pub fn add_to(game: Game) -> Game {
    if !super::is_wanted("erasures") {
        return game;
    }
    game.task(confide).task(whisper).task(erase).task(is_erasing).on_erase(shred)
}
