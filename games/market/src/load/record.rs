//! What players have sent and been told, and whether one order of their tasks could have told them that.
//!
//! A change takes effect at some instant between its sending and its answer. So each price of a lot has a time in which it
//! *may* have stood, and a shorter one in which it *must* have. A search may show only the first, and must show the second.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use unzoned::Ref;

use crate::{FIRST_GOLD, FIRST_GOODS, Listing, Trader};

/// The hash of a listing's name. There are tens of millions of them in a run's searches.
pub type Lot = u64;

pub fn lot(name: &Ref<Listing>) -> Lot {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(name.name())
}

/// Since the load began.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    pub sent: Duration,
    pub answered: Duration,
}

#[derive(Debug)]
pub enum Deed {
    Sold {
        lot: Lot,
        kind: u32,
        price: u64,
    },
    Repriced {
        lot: Lot,
        price: u64,
    },
    /// It has gone to this player, for a price unless it was withdrawn.
    Took {
        lot: Lot,
        paid: Option<u64>,
    },
    /// The lot was not there, or not at this price.
    Missed {
        lot: Lot,
        price: Option<u64>,
    },
    /// A page, which has every lot of the kind that costs less than `whole_below`.
    Saw {
        kind: u32,
        whole_below: u64,
        lots: Vec<(Lot, u64)>,
    },
}

/// One player's, in order.
pub type Diary = Vec<(Span, Deed)>;

struct Life {
    kind: u32,
    seller: usize,
    prices: Vec<(Span, u64)>,
    end: Option<Span>,
}

impl Life {
    /// Each price, between the changes that began and ended it.
    fn offers(&self) -> impl Iterator<Item = (Span, u64, Span)> {
        let never = Span { sent: Duration::MAX, answered: Duration::MAX };
        let ends = self.prices[1..].iter().map(|it| it.0).chain([self.end.unwrap_or(never)]);
        self.prices.iter().zip(ends).map(|(&(begun, price), ended)| (begun, price, ended))
    }
}

/// The world that the answers add up to.
pub struct Outcome {
    pub traders: Vec<Trader>,
    /// Each with its kind, price and seller.
    pub lots: HashMap<Lot, (u32, u64, usize)>,
    lives: HashMap<Lot, Life>,
}

impl Outcome {
    /// Outside this time, some of these lots was certainly not on offer at its price.
    pub fn may_have_stood(&self, lots: &[(Lot, u64)]) -> Result<Span> {
        lots.iter().try_fold(Span { sent: Duration::ZERO, answered: Duration::MAX }, |span, (lot, price)| {
            let offers =
                || self.lives.get(lot).into_iter().flat_map(Life::offers).filter(|it| it.1 == *price);
            let (first, last) =
                offers().next().zip(offers().last()).context("nobody has offered a lot that was shown")?;
            Ok(Span { sent: span.sent.max(first.0.sent), answered: span.answered.min(last.2.answered) })
        })
    }

    pub fn check_reads(&self, mut reads: Vec<(Span, &Deed)>) -> Result<()> {
        reads.sort_by_key(|(span, _)| span.sent);
        check_reads(&self.lives, &reads)
    }
}

pub fn check(diaries: &[&Diary]) -> Result<Outcome> {
    let deeds = || {
        (0..).zip(diaries).flat_map(|(player, it)| it.iter().map(move |(span, deed)| (player, *span, deed)))
    };
    let mut traders = vec![Trader { gold: FIRST_GOLD, goods: FIRST_GOODS }; diaries.len()];
    let mut lives = HashMap::new();
    for (seller, span, deed) in deeds() {
        if let Deed::Sold { lot, kind, price } = *deed {
            let life = Life { kind, seller, prices: vec![(span, price)], end: None };
            ensure!(lives.insert(lot, life).is_none(), "two lots have one name: {deed:?}");
            traders[seller].goods -= 1;
        } else if let Deed::Repriced { lot, price } = *deed {
            lives
                .get_mut(&lot)
                .context("a player reprices only what it has sold")?
                .prices
                .push((span, price));
        }
    }
    for (player, span, deed) in deeds() {
        let Deed::Took { lot, paid } = *deed else { continue };
        let life = lives.get_mut(&lot).with_context(|| format!("nobody has offered it: {deed:?}"))?;
        let &(priced, price) = life.prices.last().expect("it has been offered");
        ensure!(life.end.replace(span).is_none(), "a lot has gone twice: {deed:?}");
        ensure!(
            priced.sent <= span.answered && paid.is_none_or(|it| it == price),
            "it cost {price} last: {deed:?}"
        );
        traders[life.seller].gold += paid.unwrap_or(0);
        traders[player].gold -= paid.unwrap_or(0);
        traders[player].goods += 1;
    }
    let left = lives.iter().filter(|(_, life)| life.end.is_none());
    let lots = left.map(|(&lot, it)| (lot, (it.kind, it.prices[it.prices.len() - 1].1, it.seller))).collect();
    let outcome = Outcome { traders, lots, lives };
    outcome.check_reads(deeds().map(|(_, span, deed)| (span, deed)).collect()).map(|()| outcome)
}

fn check_reads(lives: &HashMap<Lot, Life>, reads: &[(Span, &Deed)]) -> Result<()> {
    let offers = lives.iter().flat_map(|(&lot, life)| {
        life.offers().map(move |(begun, price, ended)| (begun.answered, (life.kind, price, lot), ended.sent))
    });
    let mut later = Vec::from_iter(offers);
    later.sort_unstable_by(|one, other| other.cmp(one));
    // Those that had certainly begun when the read was sent, each with the time until which it certainly stood.
    let mut begun = BTreeMap::new();
    for &(span, deed) in reads {
        while let Some((_, offer, until)) = later.pop_if(|(since, ..)| *since <= span.sent) {
            begun.insert(offer, until);
        }
        let offers_of = |lot| lives.get(lot).into_iter().flat_map(Life::offers);
        match deed {
            Deed::Missed { lot, price } => {
                let stood = |(begun, its, ended): (Span, u64, Span)| {
                    begun.answered <= span.sent
                        && span.answered <= ended.sent
                        && price.is_none_or(|it| it == its)
                };
                ensure!(!offers_of(lot).any(stood), "it was there throughout {span:?}: {deed:?}");
            }
            Deed::Saw { kind, whole_below, lots } => {
                for (lot, price) in lots {
                    let may_stand = |(begun, its, ended): (Span, u64, Span)| {
                        its == *price && begun.sent <= span.answered && span.sent <= ended.answered
                    };
                    let is_right = offers_of(lot).any(may_stand) && lives[lot].kind == *kind;
                    ensure!(is_right, "the lot {lot} was not on offer at {span:?}: {deed:?}");
                }
                let cheaper = (*kind, 0, 0)..(*kind, *whole_below, 0);
                begun.extract_if(cheaper.clone(), |_, until| *until < span.sent).for_each(drop);
                for (&(_, price, lot), _) in
                    begun.range(cheaper).filter(|(_, until)| span.answered <= **until)
                {
                    ensure!(
                        lots.contains(&(lot, price)),
                        "the lot {lot} at {price} is missing at {span:?}: {deed:?}"
                    );
                }
            }
            _ => {}
        }
    }
    Ok(())
}
