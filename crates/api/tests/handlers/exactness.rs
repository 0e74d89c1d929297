//! Where serde reads out of our sight, a build refuses just the numbers that it would round.

use std::collections::HashMap;

use proptest::collection::vec;
use proptest::prelude::*;
use unzoned_api::prelude::*;

use crate::heroes::*;
use crate::world::assert_rejected;

const GOLD: u64 = 1_000_000_031;

fn gold() -> u64 {
    GOLD
}

fn billion() -> f32 {
    1e9
}

fn is_billion(number: &f32) -> bool {
    *number == 1e9
}

heroes! {
    #[serde(untagged)] enum Exact { Whole(u64), Part(f32), Raw(Bytes) }
    #[serde(untagged)] enum Hidden { Small(u16), Part(f32), Raw(Bytes), Whole(u64) }
    #[serde(tag = "is")] enum Tally { Kept { score: u64, fine: f64, shown: f32 } }
    struct Shop {
        exact: HashMap<u8, Exact>,
        hidden: Vec<Hidden>,
        tallies: Vec<Tally>,
        #[serde(default = "billion", skip_serializing_if = "is_billion")] most: f32,
    }
    struct Grown {
        exact: HashMap<u8, Exact>,
        hidden: Vec<Hidden>,
        tallies: Vec<Tally>,
        #[serde(default = "billion")] most: f32,
        #[serde(default = "gold")] limit: u64,
    }
    /// Its integers have become floats.
    #[serde(untagged)] enum Float { Part(f32), Raw(Bytes) }
    struct Floats { exact: HashMap<u8, Float>, #[serde(default = "gold")] limit: u64 }
}

fn number() -> impl Strategy<Value = u64> {
    let near = [5, 1 << 24, 1_000_000_000, GOLD, 1 << 32, 1 << 53, u64::MAX - 2];
    (proptest::sample::select(near.to_vec()), prop_oneof![Just(0), 0..3u64])
        .prop_map(|(near, more)| near + more)
}

fn is_held(number: u64) -> bool {
    number as f32 as u128 == u128::from(number)
}

proptest! {
    #[test]
    fn a_number_is_refused_if_and_only_if_it_would_be_rounded(
        exact in vec((0..3u8, number()), 0..24), hidden in vec(number(), 0..2), tallies in vec(number(), 0..2), most in number(),
    ) {
        let item = |&(kind, number): &(u8, u64)| match kind {
            0 => Exact::Whole(number),
            1 => Exact::Part(number as f32),
            _ => Exact::Raw("png".into()),
        };
        let shop = Shop {
            exact: (0..).zip(exact.iter().map(item)).collect(),
            hidden: hidden.iter().copied().map(Hidden::Whole).collect(),
            tallies: tallies.iter().map(|&score| Tally::Kept { score, fine: score as f64, shown: score as f32 }).collect(),
            most: most as f32,
        };
        if !hidden.into_iter().all(is_held) {
            assert_rejected(try_written(shop).map(drop), "bad_value", "rounded");
            return Ok(());
        }
        let world = &mut written(shop.clone());
        let (own, grown) = (read::<Shop>(world).unwrap(), read::<Grown>(world).unwrap());
        assert_eq!((&own.exact, &own.tallies, own.most), (&shop.exact, &shop.tallies, shop.most));
        assert_eq!((&grown.exact, &grown.tallies, grown.most), (&shop.exact, &shop.tallies, shop.most));

        heroes! { struct Wholes { exact: HashMap<u8, Exact> } }
        let floats = read::<Floats>(&mut written(Wholes { exact: shop.exact }));
        assert_eq!(floats.is_ok(), exact.iter().all(|&(kind, number)| kind != 0 || is_held(number)));
    }
}
