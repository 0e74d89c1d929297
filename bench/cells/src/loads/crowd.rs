//! Who plays when, in the games other than Tidefall. As there, a player sends five tasks a second on average, and some far more.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{LogNormal, Poisson};
use unzoned_api::Task;

use super::{Encoded, Load, Ramp};
use crate::Args;
use crate::world::{STEP, World};

const TASKS_PER_PLAYER_PER_S: f64 = 5.0;

/// A player's turn to send a task.
pub struct Turn<'a> {
    /// Its account.
    pub me: u32,
    pub rng: &'a mut SmallRng,
    world: &'a mut World,
    number: usize,
}

impl Turn<'_> {
    pub fn send<T: Task>(self, task: T) {
        let Encoded { name, args } = Encoded::new(task);
        self.world.send(self.number, name, args, false);
    }

    /// That of its last task that has committed.
    pub fn last_reply<R: serde::de::DeserializeOwned>(&self) -> Option<R> {
        rmp_serde::from_slice(self.world.players.last_reply(self.number)).ok()
    }
}

/// `first` is the number of account 0's player.
pub fn load(
    args: &Args,
    world: &World,
    first: usize,
    mut play: impl FnMut(Turn) + 'static,
) -> anyhow::Result<Load> {
    let (mut rng, rates) = (SmallRng::seed_from_u64(args.seed), LogNormal::new(0.0, 0.5)?);
    let by_rate =
        WeightedAliasIndex::new((0..args.players).map(|_| rng.sample(rates)).collect::<Vec<f64>>())?;
    let in_a_step = Poisson::new(TASKS_PER_PLAYER_PER_S * f64::from(args.players) * STEP.as_secs_f64())?;
    let ramp = Ramp::new(args, world);
    Ok(Box::new(move |world| {
        for _ in 0..rng.sample(in_a_step) as u32 {
            let me = rng.sample(&by_rate) as u32;
            if ramp.has_begun(me, world) {
                play(Turn { me, rng: &mut rng, world, number: first + me as usize });
            }
        }
    }))
}

/// Draws among so many, the one of rank `r` with the weight `1 / r^0.6`, as Tidefall does sectors.
pub fn by_popularity(count: u32) -> impl Fn(&mut SmallRng) -> u32 + Copy {
    let zipf = rand_distr::Zipf::new(f64::from(count.max(1)), 0.6).expect("there is at least one");
    move |rng| rng.sample(zipf) as u32 - 1
}
