//! Faults of the network between nodes. Players can reach every node throughout, so both sides have some.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;
use unzoned_check::Split;

use super::{Act, Fault};
use crate::now;
use crate::rig::{Link, Trouble};

impl Act<'_> {
    /// Returns the split, if it made one whose smaller side must commit nothing.
    pub async fn spoil_links(&mut self) -> Option<Split> {
        let rig = self.rig;
        let side =
            if self.rng.random_bool(0.6) { self.minority() } else { self.nodes(1, rig.nodes().len() / 2) };
        let others = || rig.nodes().filter(|node| !side.contains(node));
        let outward: Vec<Link> = side.iter().flat_map(|&a| others().map(move |b| rig.link(a, b))).collect();
        let inward: Vec<Link> = outward.iter().map(|&(from, to)| (to, from)).collect();
        let (across, names) = ([&outward[..], &inward[..]].concat(), self.names(&side));
        let cut = *[Trouble::BlackHole, Trouble::BlackHole, Trouble::Reset].choose(&mut self.rng)?;
        let length = self.time(1000, 9000);
        match self.fault {
            Fault::Split => {
                self.say(format_args!("{names}, by {cut:?} for {length:?}"));
                rig.network.spoil(&across, cut);
                let from = now();
                sleep(length).await;
                let split =
                    Split { from, until: now(), minority: side.iter().map(|&it| it as u16).collect() };
                rig.network.heal(&across);
                return (side.len() <= rig.shape.minority()).then_some(split);
            }
            Fault::OneWay => {
                let (links, how) = if self.rng.random() { (outward, "mute") } else { (inward, "deaf") };
                self.say(format_args!("{names} {how}, by {cut:?} for {length:?}"));
                self.hold(&links, cut, length).await;
            }
            Fault::Partial => {
                let pairs: Vec<Vec<usize>> = (0..rig.nodes().len() / 2).map(|_| self.nodes(2, 2)).collect();
                let names: Vec<String> = pairs.iter().map(|pair| self.names(pair)).collect();
                self.say(format_args!("between {names:?}, by {cut:?} for {length:?}"));
                let both_ways = |pair: &Vec<usize>| [rig.link(pair[0], pair[1]), rig.link(pair[1], pair[0])];
                self.hold(&Vec::from_iter(pairs.iter().flat_map(both_ways)), cut, length).await;
            }
            Fault::Flapping => {
                self.say(format_args!("{names}, by {cut:?}"));
                for _ in 0..8 {
                    let (down, up) = (self.time(50, 1200), self.time(20, 700));
                    self.hold(&across, cut, down).await;
                    sleep(up).await;
                }
            }
            Fault::SlowLinks => {
                let delay = self.time(5, 400);
                self.say(format_args!("{names}, by {delay:?} for {length:?}"));
                self.hold(&across, Trouble::Slow(delay), length).await;
            }
            other => unreachable!("{other} is another module's"),
        }
        None
    }

    pub async fn hold(&self, links: &[Link], trouble: Trouble, length: Duration) {
        self.rig.network.spoil(links, trouble);
        sleep(length).await;
        self.rig.network.heal(links);
    }
}
