//! From the digests that the game's `survey` task returns to the model's view of an object.

use anyhow::{Context, Result, ensure};
use tidefall::Size;
use tidefall::objects::{self as game, ItemId, Piece};
use unzoned::Ref;

use crate::model::*;
use crate::object::{Kind, Object};
use crate::reply::Reply;

/// An object as a cluster has it.
#[derive(Clone, Debug)]
pub struct Found {
    pub entry: Entry,
    pub lore_intact: bool,
    /// What `settle` left, if this is a closed lot.
    pub settlement: Option<Reply>,
}

impl Found {
    pub fn decode(size: Size, object: Object, digest: &[u8]) -> Result<Found> {
        let mut settlement = None;
        let found = match object.kind {
            Kind::Player => read(size, object, digest, |game::Player { gold, xp, guild, .. }| {
                Ok(State::Player(Player { gold, xp, guild: number(&guild)? }))
            }),
            Kind::Ship => {
                read(size, object, digest, |game::Ship { sector, x, y, hull, guns, sunk, .. }| {
                    Ok(State::Ship(Ship { sector: number(&sector)?, x, y, hull, guns, sunk }))
                })
            }
            Kind::Pack => {
                read(size, object, digest, |game::Pack { ore, crafted, scrapped, items, .. }| {
                    Ok(State::Pack(Pack {
                        ore,
                        crafted,
                        scrapped,
                        items: items.into_iter().map(item).collect(),
                    }))
                })
            }
            Kind::Journal => read(size, object, digest, |game::Journal { quests, .. }| {
                let all = (0..=u8::MAX).filter(|_| !size.shrinks(object.number));
                ensure!(quests.iter().map(|quest| quest.id).eq(all), "it does not list all quests");
                let begun = quests.iter().filter(|quest| quest.progress > 0);
                Ok(State::Journal(Journal { begun: begun.map(|quest| (quest.id, quest.progress)).collect() }))
            }),
            Kind::Sector => read(size, object, digest, |game::Sector { ships, gathered, .. }| {
                Ok(State::Sector(Sector { ships, gathered }))
            }),
            Kind::Vault => read(size, object, digest, |game::Vault { gold, ledger, .. }| {
                let ledger = ledger.0.iter().map(|movement| Ok((number(&movement.by)?, movement.gold)));
                Ok(State::Vault(Vault { gold, ledger: ledger.collect::<Result<_>>()? }))
            }),
            Kind::Lot => read(size, object, digest, |lot: game::Lot| {
                let seen = lot.seen.iter().flatten().map(|(key, &rev)| Ok((key.as_str().parse()?, rev)));
                let seen = seen.collect::<Result<_, String>>().map_err(anyhow::Error::msg)?;
                settlement = (!lot.open).then(|| Reply { seen, ..Reply::default() }.sorted());
                let (seller, bidder) = (number(&lot.seller)?, lot.bidder.as_ref().map(number).transpose()?);
                Ok(State::Lot(Lot {
                    open: lot.open,
                    seller,
                    item: lot.item.map(item),
                    price: lot.price,
                    bidder,
                }))
            }),
            Kind::Recipe => read(size, object, digest, |game::Recipe { kind, xp, .. }| {
                Ok(State::Recipe(Recipe { kind, xp }))
            }),
            Kind::Boss => read(size, object, digest, |game::Boss { hp, kills, hitters, .. }| {
                Ok(State::Boss(Boss {
                    hp,
                    kills,
                    hitters: hitters.0.iter().map(number).collect::<Result<_>>()?,
                }))
            }),
            Kind::House => read(size, object, digest, |game::House { fee_percent, gold, .. }| {
                Ok(State::House(House { fee_percent, gold }))
            }),
        };
        Ok(Found { settlement, ..found.with_context(|| format!("{object} is damaged"))? })
    }
}

fn read<T: Piece>(
    size: Size,
    object: Object,
    digest: &[u8],
    state: impl FnOnce(T) -> Result<State>,
) -> Result<Found> {
    let mut piece: T = rmp_serde::from_slice(digest)?;
    let lore_intact = *piece.lore_mut() == T::lore_of(&object.key(), object.number, size).fingerprint();
    Ok(Found { entry: Entry { rev: piece.rev(), state: state(piece)? }, lore_intact, settlement: None })
}

fn number<T: Piece>(object: &Ref<T>) -> Result<u32> {
    object
        .number()
        .and_then(|number| number.try_into().ok())
        .with_context(|| format!("it refers to {object}"))
}

fn item(game::Item { id: ItemId(maker, count), kind, wear }: game::Item) -> Item {
    Item { maker, count, kind, wear }
}
