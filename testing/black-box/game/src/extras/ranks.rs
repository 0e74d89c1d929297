//! One ranked map, which grows and shrinks by stretches of keys.

use unzoned::prelude::*;

/// Inserts or removes every other key of a stretch.
#[derive(Serialize, Deserialize, Clone)]
pub struct Climb {
    from: u64,
    to: u64,
    inserts: bool,
}

#[derive(Serialize, Deserialize, Clone)]
pub struct Questions {
    rank_of: u64,
    key_at: u64,
}

fn ladder() -> RankedMap<u64, ()> {
    RankedMap::named("ladder")
}

pub fn change(tx: &mut Tx, climb: &Climb) -> Result<()> {
    for key in (climb.from..climb.to).step_by(2) {
        if climb.inserts {
            ladder().insert(tx, &key, ())?;
        } else {
            ladder().remove(tx, &key)?;
        }
    }
    Ok(())
}

/// The length, the rank, and the key if there is one.
pub fn answer(tx: &mut Tx, questions: &Questions) -> Result<Vec<u64>> {
    let mut found = vec![ladder().len(tx)?, ladder().rank(tx, &questions.rank_of)?];
    found.extend(ladder().key_at(tx, questions.key_at)?);
    Ok(found)
}
