//! The three ways in which musters guessed who must be heard, before there was a roll. Each loses commits.
//!
//! They are given the best that they could hope for: every node has the newest cluster map.

use super::logs::Log;
use super::nodes::Nodes;
use super::world::{Round, World};

/// Each hears the voters of the best log's last two memberships, and then looks for signs that the cell has moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Guess {
    /// If a disk is empty, a majority of the map's seats must have been heard from.
    MostSeats,
    /// If a disk is empty, all of the map's seats must have been heard from.
    AllSeats,
    /// All of the map's seats must have been heard from, and some log must have the membership that they were
    /// planned from.
    PlannedFrom,
}

impl Guess {
    pub(super) fn is_content(self, world: &World, round: &Round) -> bool {
        let possible = || world.logs.changes(round.best).take(2);
        let voters = possible().fold(Nodes::NONE, |voters, (_, it)| voters | it.voters);
        let known = possible().next().map(|(at, _)| at);
        let map = world.wish();
        let unheard = map.seats - round.reported - round.hellos;
        let none_is_empty = round.reported.iter().all(|node| world[node].log != Log::EMPTY);
        let rank = |log| world.logs.rank(log);
        round.reported == voters
            && match self {
                Guess::MostSeats => none_is_empty || unheard.len() < map.seats.majority(),
                Guess::AllSeats => none_is_empty || unheard.is_empty(),
                Guess::PlannedFrom => unheard.is_empty() && known.map(rank) >= Some(rank(map.since)),
            }
    }
}
