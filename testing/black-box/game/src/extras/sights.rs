//! A space whose looks say whose they are, which step gave them, and for which eyes.

use unzoned::prelude::*;

const FIELD: Space<Look> = Space::new("field", 100);
const CLOSE: u32 = 40;

#[derive(Object, Serialize, Deserialize, Clone)]
struct Look {
    walker: String,
    tag: u64,
    face: String,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Walker {
    spot: Spot,
}

/// Without `to` the walker leaves. One that is not in the field enters, and then needs `faces`.
#[derive(Serialize, Deserialize, Clone)]
pub struct Walk {
    to: Option<(i32, i32)>,
    faces: Option<Vec<String>>,
}

#[derive(Serialize, Deserialize, Clone)]
pub struct Gaze {
    at: (i32, i32),
    radius: u32,
    is_thief: bool,
}

fn looks(walker: &str, tag: u64, faces: &[String]) -> Looks<Look> {
    faces.iter().fold(Looks::hidden(), |looks, face| {
        let look = Look { walker: walker.to_owned(), tag, face: face.clone() };
        match face.as_str() {
            "thieves" => looks.to("thieves", look),
            "close" => looks.within(CLOSE, look),
            _ => looks.otherwise(look),
        }
    })
}

pub fn walk(tx: &mut Tx, walk: &Walk, tag: u64) -> Result<()> {
    let walker = Ref::<Walker>::named(tx.caller());
    let looks = walk.faces.as_ref().map(|faces| looks(tx.caller(), tag, faces));
    match (tx.exists(&walker)?, walk.to, looks) {
        (false, Some(to), Some(looks)) => {
            let spot = FIELD.enter(tx, to, looks)?;
            tx.create(walker, Walker { spot })
        }
        (false, ..) => Ok(()),
        (true, Some(to), looks) => {
            let spot = &mut tx.write(walker)?.spot;
            FIELD.move_to(tx, spot, to)?;
            looks.map_or(Ok(()), |looks| FIELD.show(tx, spot, looks))
        }
        (true, None, _) => {
            FIELD.leave(tx, &tx.read(&walker)?.spot)?;
            tx.delete(walker)
        }
    }
}

pub fn gaze(tx: &mut Tx, gaze: &Gaze) -> Result<()> {
    let eye = Eye::new(gaze.at, gaze.radius);
    FIELD.set_eye(tx, tx.caller(), if gaze.is_thief { eye.tag("thieves") } else { eye })
}

pub fn add_to(game: Game) -> Game {
    if super::is_wanted("sights") { game.space(FIELD) } else { game }
}
