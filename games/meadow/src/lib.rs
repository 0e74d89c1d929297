//! Meadow: shepherds walk among wandering sheep, and shear them. Each sees only what is near.

pub mod fair;
pub mod inn;
pub mod sheep;
pub mod shepherds;
pub mod wardens;

use unzoned::prelude::*;

/// How far a shepherd sees.
pub const SIGHT: u32 = 500;
/// No coordinate is further from 0.
pub const EDGE: i32 = 100_000;
pub const MEADOW: Space<Look> = Space::new("meadow", SIGHT);

/// What a shepherd sees of somebody, besides the position.
#[derive(Codec, Clone, Debug, PartialEq, JsonSchema)]
pub enum Look {
    Sheep {
        name: Ref<sheep::Sheep>,
        woolly: bool,
    },
    Shepherd {
        name: String,
        hiding: bool,
    },
    /// Somebody is hiding close by.
    Rustle,
}

pub fn game() -> Game {
    wardens::add_to(fair::add_to(Game::new()))
        .space(MEADOW)
        .describe::<Look>()
        .on_new_world(|tx| sheep::breed(100, -700, -700, 1400).run(tx))
        .operator(sheep::breed)
        .scheduled(sheep::graze)
        .task(sheep::shear)
        .task(shepherds::arrive)
        .task(shepherds::step)
        .task(shepherds::hide)
        .task(shepherds::depart)
        .watch(watch::owner, |shepherd: &shepherds::Shepherd| shepherd.wool)
        .describe::<u64>()
        .task(inn::say)
        .task(inn::sit_down)
        .message::<inn::Said>()
}

/// Where a step leads, without leaving the meadow.
fn after_step((x, y): (i32, i32), (dx, dy): (i32, i32)) -> (i32, i32) {
    (x.saturating_add(dx).clamp(-EDGE, EDGE), y.saturating_add(dy).clamp(-EDGE, EDGE))
}
