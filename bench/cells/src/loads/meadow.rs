//! `games/meadow` itself, without watchers: a sheep for every two shepherds, each with a timer that ticks ten times a second.
//! Some pastures have far more of both than others.

use meadow::sheep::breed;
use meadow::shepherds::{arrive, step};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Encoded, Load, crowd, seeded};
use crate::Args;
use crate::world::World;

const PASTURE_SIDE: u16 = 500;
/// On average.
const SHEPHERDS_PER_PASTURE: u32 = 64;
const FLOCK: u32 = 16;
/// Well away from the world's first flock.
const CORNER: i32 = 5_000;

pub fn load(args: &Args) -> anyhow::Result<(World, Load)> {
    let pastures = args.players.div_ceil(SHEPHERDS_PER_PASTURE);
    let (popular, columns) = (crowd::by_popularity(pastures), pastures.isqrt());
    let corner = move |rng: &mut SmallRng| {
        let pasture = popular(rng);
        [pasture % columns, pasture / columns].map(|nth| CORNER + nth as i32 * i32::from(PASTURE_SIDE))
    };
    let mut rng = SmallRng::seed_from_u64(!args.seed);
    let flocks = (0..args.players.div_ceil(2 * FLOCK)).map(|_| corner(&mut rng));
    let seeds = flocks.map(|[x, y]| Encoded::new(breed(FLOCK, x, y, PASTURE_SIDE - 1)));
    let (world, first) = seeded(args, meadow::game(), seeds)?;

    let mut headings = vec![None; args.players as usize];
    let load = crowd::load(args, &world, first, move |turn| {
        let heading = &mut headings[turn.me as usize];
        let has_arrived = heading.is_some();
        heading.take_if(|_| turn.rng.random_ratio(1, 20));
        let [dx, dy] = *heading.get_or_insert_with(|| [(); 2].map(|()| turn.rng.random_range(-15..=15)));
        if has_arrived {
            turn.send(step(dx, dy))
        } else {
            let [x, y] = corner(turn.rng).map(|at| at + turn.rng.random_range(0..i32::from(PASTURE_SIDE)));
            turn.send(arrive(x, y))
        }
    })?;
    Ok((world, load))
}
