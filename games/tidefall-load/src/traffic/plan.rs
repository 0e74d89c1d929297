//! The scenarios by name, and what else decides their traffic.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidefall::Size;

use super::untidy::Storm;

pub const STORM_PLAYERS: u32 = 5_000;
const UNTIDY_PLAYERS: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Scenario {
    /// An evening's ordinary play: the main job
    Peak,
    /// Peak, while 5,000 players hit one boss
    Boss,
    /// Peak, while everybody bids on one lot
    Auction,
    /// Peak, while 50 vaults take deposits from all over the sea
    Thrash,
    /// Nothing but trade between random players: no locality at all
    Uniform,
    /// Peak, while everybody watches their ship and chats, and the raiders watch the boss
    Crowd,
    /// Peak, while crowds move from one boss, lot or vault to the next
    Roaming,
    /// Peak, while eight players' ships and packs, and two sectors, are needed together
    Celebrities,
    /// Peak, while a recipe and a ship change between being read and being written
    Fickle,
    /// Peak, with players who seek out their friends and not their neighbours
    Friends,
    /// Peak, with the same mean rate, in bursts
    Bursts,
    /// The five above at once
    Untidy,
    /// Peak, with --storm-rate more of it for the first two thirds of the timed part
    Surge,
    /// Peak, while everybody raids offline accounts, a few of them far more than the rest
    Plunder,
    /// Peak, while the recipes that everybody crafts by are retuned, now seldom and now often
    Decrees,
}

impl Scenario {
    pub fn has_storm(self) -> bool {
        self.has_steady_storm() || self == Scenario::Surge || !self.untidy_storms().is_empty()
    }

    pub(super) fn has_steady_storm(self) -> bool {
        matches!(self, Scenario::Boss | Scenario::Auction | Scenario::Thrash)
    }

    /// They share the storm's rate.
    pub(super) fn untidy_storms(self) -> &'static [Storm] {
        match self {
            Scenario::Roaming => &[Storm::Roaming],
            Scenario::Celebrities => &[Storm::Celebrities],
            Scenario::Fickle => &[Storm::Fickle],
            Scenario::Plunder => &[Storm::Plunder],
            Scenario::Decrees => &[Storm::Decrees],
            Scenario::Untidy => &[Storm::Roaming, Storm::Celebrities, Storm::Fickle],
            _ => &[],
        }
    }

    pub(super) fn has_friends(self) -> bool {
        matches!(self, Scenario::Friends | Scenario::Untidy)
    }

    pub fn has_bursts(self) -> bool {
        matches!(self, Scenario::Bursts | Scenario::Untidy)
    }
}

/// All that decides a scenario's traffic. Equal plans give equal traffic, on any machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub scenario: Scenario,
    pub size: Size,
    pub seed: u64,
    pub storm_per_s: u32,
    /// It starts when the warm-up ends, and ends with the run.
    pub timed_us: Range<u64>,
    /// Players begin evenly over this long. See [`begins_at_us`].
    pub ramp_us: u64,
    /// The lots that earlier runs closed.
    pub closed_lots: BTreeSet<u32>,
}

/// When a player begins, in a ramp of this length.
pub fn begins_at_us(player: u32, players: u32, ramp_us: u64) -> u64 {
    (u128::from(ramp_us) * u128::from(player) / u128::from(players)) as u64
}

impl Plan {
    pub fn begins_at_us(&self, player: u32) -> u64 {
        begins_at_us(player, self.size.players, self.ramp_us)
    }

    pub fn validate(&self) -> Result<()> {
        let Plan { scenario, size, .. } = self;
        let least = if scenario.has_steady_storm() { STORM_PLAYERS } else { UNTIDY_PLAYERS };
        ensure!(
            !scenario.has_storm() || size.players >= least,
            "the {scenario} storm needs --players {least} or more, whatever its --storm-rate"
        );
        ensure!(
            self.ramp_us <= self.timed_us.end,
            "the ramp is longer than the run; shorten it, or raise --seconds"
        );
        ensure!(
            *scenario != Scenario::Crowd || self.ramp_us == 0,
            "`crowd` is checked on the ground that everybody listens from the start; leave out --ramp"
        );
        ensure!(
            *scenario != Scenario::Auction || self.closed_lots.len() < size.lots() as usize,
            "earlier runs have closed every lot, so there is none to bid on; start a new world"
        );
        Ok(())
    }
}
