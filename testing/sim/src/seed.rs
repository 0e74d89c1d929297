//! A run's name, such as `backups+talk/17`: a mode, any extras, and a number.

use std::fmt;
use std::str::FromStr;

use strum::{EnumMessage, IntoEnumIterator};

use crate::dice::Dice;

const BILLION: u64 = 1_000_000_000;

/// A billion has this many numbers for each choice of moves, talk and watchers.
pub(crate) const STRETCH: u64 = BILLION / 8;

/// What a run has besides its cluster, its players and the usual faults.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::Display,
    strum::EnumIter,
    strum::EnumMessage,
    strum::EnumString,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Mode {
    /// Nothing more
    Plain,
    /// The game has hooks, and players log out
    Hooks,
    /// Hooks, and nodes join, are drained and hand over
    Reshaping,
    /// Hooks, backups and a restore, and sometimes a lost majority
    Backups,
    /// Backups, while the world grows and shrinks
    ReshapingBackups,
    /// Backups, and with talk, a channel with no members is soon deleted
    ChannelSweeps,
    /// Reshaping, with plots against the muster
    Plots,
    /// Plots, and tasks make up names during a drain under load
    NamesInDrains,
    /// Coarse clocks, hasty players, hanging disks, failed handovers, and 2 or 4 replicas
    Strains,
    /// Strains, and players watch a list again on the same connection
    RepeatedWatches,
    /// Strains, and players log out without waiting for their answers
    RashLogouts,
    /// Little else but moving slots and deletions, with a hanging disk or failed handovers
    Themes,
    /// The world grows and shrinks, with no fault at all
    CalmReshaping,
    /// The runtime refuses many tries at timers and hooks
    Refusals,
    /// Machines or etcd go back to an earlier state
    Rollbacks,
    /// One process goes back with its memory, under load
    ResumedProcess,
    /// One node dies for good while another reboots
    StandIns,
    /// A crowd on a few hot objects, in cells that are often behind
    Storms,
    /// Links between nodes are narrow enough for packets to queue
    SlowLinks,
    /// Objects of 1 MB, on links of 100 Mbit/s to 1 Gbit/s
    HugeObjects,
    /// Some handlers take up to a second
    SlowHandlers,
    /// Work takes time, and a crowd sends more than the cells can do
    Overloads,
    /// One node fails soon after every start, and a supervisor starts it again
    CrashLoops,
    /// Disks have little or no room for a while
    FullDisks,
}

impl Mode {
    /// The billions that seed this mode's dice. They overlap no other's. To change one changes all of its runs.
    fn billions(self) -> std::ops::Range<u64> {
        match self {
            Mode::Plain => 0..1,
            Mode::Hooks => 1..2,
            Mode::Reshaping => 2..4,
            Mode::Backups => 4..6,
            Mode::ReshapingBackups => 6..7,
            Mode::ChannelSweeps => 7..9,
            Mode::Plots => 9..20,
            Mode::NamesInDrains => 20..100,
            Mode::Strains => 300..320,
            Mode::RepeatedWatches => 320..325,
            Mode::RashLogouts => 325..350,
            Mode::Themes => 350..399,
            Mode::CalmReshaping => 399..400,
            Mode::Refusals => 400..401,
            Mode::Rollbacks => 700..790,
            Mode::ResumedProcess => 790..791,
            Mode::StandIns => 791..792,
            Mode::Storms => 450..451,
            Mode::SlowLinks => 451..452,
            Mode::HugeObjects => 452..453,
            Mode::SlowHandlers => 453..454,
            Mode::Overloads => 454..455,
            Mode::CrashLoops => 455..456,
            Mode::FullDisks => 460..461,
        }
    }

    /// The others draw their own, or have none.
    fn takes_extras(self) -> bool {
        use Mode::*;
        self.takes_late_listings()
            || matches!(self, CalmReshaping | Refusals | Storms | ResumedProcess)
            || matches!(self, SlowLinks | HugeObjects | SlowHandlers | Overloads | CrashLoops | FullDisks)
    }

    fn takes_late_listings(self) -> bool {
        use Mode::*;
        matches!(
            self,
            Plain | Hooks | Reshaping | Backups | ReshapingBackups | ChannelSweeps | Plots | NamesInDrains
        )
    }

    /// How many numbers it has.
    fn size(self) -> u64 {
        let each = if self.takes_extras() || self == Mode::StandIns { STRETCH } else { BILLION };
        (self.billions().end - self.billions().start) * each
    }

    /// A line for each mode.
    pub fn table() -> String {
        let line = |mode: Mode| {
            let mark = if mode.takes_extras() { '+' } else { ' ' };
            format!("  {mode:<18}{mark} {}\n", mode.get_documentation().unwrap_or_default())
        };
        Mode::iter().map(line).collect()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Extras {
    /// Players follow hints to other nodes.
    pub moves: bool,
    /// Players join channels, send and listen.
    pub talk: bool,
    pub watchers: bool,
    /// The disk is slow to answer when it has listed some slots. This one leaves the dice as they are.
    pub late_listings: bool,
    /// The load is packed into few cells. So does this one, and every mode takes it.
    pub packed: bool,
    /// Strangers get no news of leaders, as in a large cluster. It too leaves the dice, and every mode takes it.
    pub large: bool,
}

impl Extras {
    fn named(&mut self) -> [(&'static str, &mut bool); 6] {
        let Extras { moves, talk, watchers, late_listings, packed, large } = self;
        [
            ("moves", moves),
            ("talk", talk),
            ("watchers", watchers),
            ("late-listings", late_listings),
            ("packed", packed),
            ("large", large),
        ]
    }

    fn stretch(self) -> u64 {
        u64::from(self.moves) + 2 * u64::from(self.talk) + 4 * u64::from(self.watchers)
    }

    fn of_stretch(stretch: u64) -> Extras {
        let [moves, talk, watchers] = [1, 2, 4].map(|bit| stretch & bit != 0);
        Extras { moves, talk, watchers, ..Extras::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seed {
    pub(crate) mode: Mode,
    pub(crate) extras: Extras,
    pub(crate) number: u64,
}

impl Seed {
    /// Panics if it is no seed's name. Without a number, it is the first of its kind.
    #[track_caller]
    pub fn named(name: &str) -> Seed {
        name.parse().unwrap_or_else(|error| panic!("{error}"))
    }

    /// This seed, and those of its kind that follow.
    pub fn onwards(self) -> impl Iterator<Item = Seed> + Clone {
        (self.number..self.mode.size()).map(move |number| Seed { number, ..self })
    }

    /// Seeds of each mode in turn, none of them twice. `lot` picks where they begin, and their extras.
    pub fn mixed(modes: Vec<Mode>, lot: u64) -> impl Iterator<Item = Seed> {
        let mut dice = Dice::new(lot);
        let first = dice.seed() / 2;
        // A mode that builds on another gives a number the same cluster, so each seed gets a number of its own.
        (first..first + STRETCH).zip(modes.into_iter().cycle()).map(move |(number, mode)| {
            let mut extras = Extras::of_stretch(if mode.takes_extras() { dice.within(0..=7) } else { 0 });
            extras.late_listings = mode.takes_late_listings() && dice.chance(0.3);
            extras.packed = dice.chance(0.5);
            extras.large = dice.chance(0.3);
            Seed { mode, extras, number: number % mode.size() }
        })
    }

    /// What its dice are seeded with.
    pub(crate) fn entropy(self) -> u64 {
        let place = match self.mode.takes_extras() {
            true => self.number / STRETCH * BILLION + self.extras.stretch() * STRETCH + self.number % STRETCH,
            false => self.number,
        };
        self.mode.billions().start * BILLION + place
    }

    /// The seed of a simpler mode that this one builds on.
    pub(crate) fn base(self, mode: Mode, extras: Extras) -> Seed {
        Seed { mode, extras, number: self.number % STRETCH }
    }

    /// The journal names a run by one number. From 100 and from 200 billion, those repeat the first hundred.
    fn of_bare_number(bare: u64) -> Option<Seed> {
        let (entropy, late_listings) = match bare / (100 * BILLION) {
            repeat @ (1 | 2) => (bare % (100 * BILLION), repeat == 2),
            _ => (bare, false),
        };
        let mode = Mode::iter().find(|mode| mode.billions().contains(&(entropy / BILLION)))?;
        let place = entropy - mode.billions().start * BILLION;
        if !mode.takes_extras() {
            return Some(Seed { mode, extras: Extras::default(), number: place % mode.size() });
        }
        let extras = Extras { late_listings, ..Extras::of_stretch(place / STRETCH) };
        Some(Seed { mode, extras, number: place / BILLION * STRETCH + place % STRETCH })
    }
}

/// A small number is that seed of [`Mode::Plain`].
impl From<u64> for Seed {
    #[track_caller]
    fn from(bare: u64) -> Seed {
        Seed::named(&bare.to_string())
    }
}

impl FromStr for Seed {
    type Err = String;

    fn from_str(name: &str) -> Result<Seed, String> {
        if let Ok(bare) = name.parse() {
            return Seed::of_bare_number(bare)
                .ok_or(format!("no mode has {bare}. Name one, as in `hooks/7`"));
        }
        let (kind, number) = name.split_once('/').unwrap_or((name, "0"));
        let mut words = kind.split('+');
        let mode = words.next().unwrap_or_default();
        let mode: Mode =
            mode.parse().map_err(|_| format!("`{mode}` is none of these modes:\n{}", Mode::table()))?;
        let mut extras = Extras::default();
        for word in words {
            let Some((_, is_on)) = extras.named().into_iter().find(|&(known, _)| known == word) else {
                return Err(format!(
                    "`{word}` is none of the extras: moves, talk, watchers, late-listings, packed and large"
                ));
            };
            *is_on = true;
            if !mode.takes_extras() && !["packed", "large"].contains(&word)
                || extras.late_listings && !mode.takes_late_listings()
            {
                return Err(format!("the mode `{mode}` does not take `+{word}`"));
            }
        }
        match number.parse() {
            Ok(number) if number < mode.size() => Ok(Seed { mode, extras, number }),
            _ => Err(format!("the mode `{mode}` takes a number below {}, and not `{number}`", mode.size())),
        }
    }
}

impl fmt::Display for Seed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.mode)?;
        for (name, _) in { self.extras }.named().iter().filter(|(_, is_on)| **is_on) {
            write!(f, "+{name}")?;
        }
        write!(f, "/{}", self.number)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Setup;

    fn new_seeds() -> Vec<Seed> {
        Seed::mixed(Mode::iter().collect(), 7).take(3000).collect()
    }

    #[test]
    fn a_seed_is_found_again_by_its_name() {
        for seed in new_seeds() {
            assert_eq!(seed.to_string().parse(), Ok(seed));
            assert_eq!(Seed::from(seed.entropy()).entropy(), seed.entropy());
        }
    }

    #[test]
    fn a_sweep_takes_every_mode_and_no_run_twice() {
        let seeds = new_seeds();
        assert!(Mode::iter().all(|mode| seeds.iter().any(|seed| seed.mode == mode)));
        let setups = BTreeSet::from_iter(seeds.iter().map(|&seed| format!("{:?}", Setup::draw(seed))));
        assert_eq!(setups.len(), seeds.len());
    }

    #[test]
    fn two_bare_numbers_that_are_one_run_have_one_name() {
        for (bare, name) in [
            (6_034_644_965, "reshaping-backups/34644965"),
            (106_034_644_965, "reshaping-backups/34644965"),
            (791_000_000_001, "stand-ins/1"),
            (791_125_000_001, "stand-ins/1"),
            (202_750_000_003, "reshaping+talk+watchers+late-listings/3"),
        ] {
            assert_eq!(Seed::from(bare).to_string(), name);
        }
    }

    #[test]
    fn a_name_that_would_be_another_seeds_run_is_refused() {
        for name in
            ["plain/125000000", "strains+talk/1", "refusals+late-listings", "hooks+tlak", "hoks/1", ""]
        {
            assert!(name.parse::<Seed>().is_err(), "{name}");
        }
    }
}
