//! One kind of object, as two releases have it.

pub mod old {
    use serde::{Deserialize, Serialize};
    use unzoned::prelude::*;

    #[derive(Serialize, Deserialize, Clone)]
    #[serde(tag = "type")]
    struct Rank {
        stars: u32,
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Badge {
        grade: Rank,
    }

    #[task]
    pub fn award(tx: &mut Tx) -> Result<()> {
        tx.create(Ref::named(tx.caller()), Badge { grade: Rank { stars: 5 } })
    }
}

pub mod new {
    use serde::{Deserialize, Serialize};
    use unzoned::prelude::*;

    #[derive(Serialize, Deserialize, Clone)]
    #[serde(tag = "type")]
    struct Rank {
        stars: u32,
        #[serde(default)]
        stripes: u32,
    }

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Badge {
        #[serde(alias = "grade")]
        rank: Rank,
    }

    #[task]
    pub fn read_badge(tx: &mut Tx) -> Result<u32> {
        Ok(tx.read(Ref::<Badge>::named(tx.caller()))?.rank.stars)
    }
}
