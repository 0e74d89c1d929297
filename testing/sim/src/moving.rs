//! Seeds in which players follow the gateways' hints to the node that leads their session's cell.

use std::time::Duration;

use unzoned_cell::NodeId;
use unzoned_control::ClusterMap;
use unzoned_gateway::{Addresses, MovePolicy};

use crate::Setup;
use crate::dice::Dice;
use crate::env::{MS, SECOND};

/// The gateways are mostly far more eager than in production, so that moves meet faults and each other.
pub(crate) fn add_to(setup: &mut Setup, dice: &mut Dice) {
    setup.players_move = true;
    if dice.chance(0.9) {
        let mut up_to = |most| Duration::from_micros(dice.scale(1..=most));
        let (after, rest, calm) = (up_to(100 * MS), up_to(SECOND), up_to(SECOND));
        setup.gateway.moves = Some(MovePolicy { after, rest, calm, ..MovePolicy::default() });
    }
}

pub(crate) fn addresses(map: &ClusterMap) -> Addresses {
    Addresses::new(map.staying().map(|member| (member.id, member.id.0.to_string().into())).collect())
}

pub(crate) fn node_at(address: &str) -> NodeId {
    NodeId(address.parse().expect("a node's address is its number"))
}
