//! A workload that looks the same from each node, however many there are: for [`scale`](crate::scale).

use unzoned_api::Ref;
use unzoned_check::Mark;

use crate::dice::Dice;
use crate::game::{self, named};
use crate::workload::Order;

/// How many players share a place. They are connected to different nodes.
const NEIGHBOURS: usize = 8;
/// The share of tasks that also write the player's place.
const AT_THE_PLACE: f64 = 0.4;

/// Each player has an account of its own.
#[derive(Clone, Copy, Debug)]
pub struct Society {
    pub players: usize,
    /// The share of tasks that write the objects of some other player, anywhere in the world.
    pub strangers: f64,
}

impl Society {
    pub(crate) fn order(&self, dice: &mut Dice, mark: Mark, player: usize) -> Order {
        if dice.chance(self.strangers) {
            let stranger = Ref::named(dice.below(self.players).to_string());
            return Order::new(mark, game::toggle(mark, stranger.clone()), &[stranger]);
        }
        let place = Vec::from_iter(dice.chance(AT_THE_PLACE).then(|| named("place", player / NEIGHBOURS)));
        let intends = [place.clone(), vec![Ref::named(player.to_string())]].concat();
        Order::new(mark, game::roam(mark, place), &intends)
    }
}
