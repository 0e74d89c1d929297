use std::cmp::Ordering;

use unzoned_api::prelude::*;

#[derive(Serialize, Deserialize, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Plain(u8);

fn look(tx: &Tx) -> Result<()> {
    Map::<Plain, ()>::named("it").get(tx, &Plain(1))?;
    SortedMap::<(u8, Plain), ()>::named("it").range((1, Plain(1))..).page(tx, 1)?;
    RankedMap::<Spot, ()>::named("it").rank(tx, &Spot(1))?;
    Ok(())
}

#[map_key(unsorted)]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Spot(u8);

#[map_key(unsorted)]
struct Holder { inside: Plain }

#[map_key]
#[serde(tag = "is")]
enum Tagged { At { x: u8 } }

#[map_key]
struct Hidden { #[cfg_attr(all(), serde(skip))] x: u8, #[serde(default)] y: u8 }

#[map_key(sorted)]
struct Misspelt;

#[map_key]
struct HighestFirst(u64);

impl Ord for HighestFirst {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.cmp(&self.0)
    }
}

fn main() {}
