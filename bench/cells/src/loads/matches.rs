//! Matches of five, which one lobby makes. Each is a new object, lasts about twelve seconds, and is then deleted.

use rand::Rng;
use unzoned::prelude::*;

use super::heroes::{self, Hero, enlist, train};
use super::{Encoded, Load, by_home, crowd, seeded};
use crate::Args;
use crate::world::World;

const PLAYERS: usize = 5;
const BLOWS: std::ops::Range<u32> = 100..400;

#[derive(Object, Codec, Clone)]
struct Lobby {
    waiting: Vec<String>,
}

#[derive(Object, Codec, Clone)]
struct Bout {
    players: Vec<String>,
    blows_left: u32,
}

/// Where a player is.
#[derive(Object, Codec, Clone, Default)]
struct Ticket {
    is_queued: bool,
    bout: Option<Ref<Bout>>,
}

#[task]
fn open(tx: &mut Tx, tickets: Vec<Ref<Ticket>>, lobby: Option<Ref<Lobby>>) -> Result<()> {
    lobby.iter().try_for_each(|lobby| tx.create(lobby, Lobby { waiting: Vec::new() }))?;
    tickets.iter().try_for_each(|ticket| tx.create(ticket, Ticket::default()))
}

/// Replies with the caller's match, if it has one.
#[task]
fn queue(tx: &mut Tx) -> Result<Option<Ref<Bout>>> {
    let mine = Ref::<Ticket>::named(tx.caller());
    let Ticket { is_queued, bout } = Ticket::clone(&*tx.read(&mine)?);
    if is_queued || bout.is_some() {
        return Ok(bout);
    }
    tx.write(&mine)?.is_queued = true;
    let waiting = &mut tx.write(Ref::<Lobby>::named(0))?.waiting;
    waiting.push(tx.caller().into());
    if waiting.len() < PLAYERS {
        return Ok(None);
    }
    let (players, blows_left) = (std::mem::take(waiting), tx.rng().random_range(BLOWS));
    let bout = tx.insert(Bout { players: players.clone(), blows_left })?;
    for player in players {
        *tx.write(Ref::<Ticket>::named(player))? = Ticket { is_queued: false, bout: Some(bout.clone()) };
    }
    Ok(Some(bout))
}

/// It may also hit the player in that seat. Replies with the match, while that goes on.
#[task]
fn fight(tx: &mut Tx, name: Ref<Bout>, seat: Option<u8>) -> Result<Option<Ref<Bout>>> {
    if tx.read(Ref::<Ticket>::named(tx.caller()))?.bout.as_ref() != Some(&name) {
        return Ok(None);
    }
    let mut bout = tx.write(&name)?;
    tx.write(heroes::me(tx))?.xp += 1;
    if let Some(player) = seat.and_then(|seat| bout.players.get(usize::from(seat))) {
        tx.write(Ref::<Hero>::named(player))?.xp += 1;
    }
    bout.blows_left -= 1;
    if bout.blows_left > 0 {
        return Ok(Some(name));
    }
    for player in &bout.players {
        tx.write(Ref::<Ticket>::named(player))?.bout = None;
    }
    drop(bout);
    tx.delete(name).map(|()| None)
}

pub fn load(args: &Args) -> anyhow::Result<(World, Load)> {
    let game = Game::new().operator(enlist).operator(open).task(train).task(queue).task(fight);
    let tickets = by_home(0..args.players).into_iter().map(|tickets| open(tickets, None));
    let seeds = tickets.chain([open(Vec::new(), Some(Ref::named(0)))]).map(Encoded::new);
    let (world, first) = seeded(args, game, heroes::seeds(args.players).chain(seeds))?;
    let load =
        crowd::load(args, &world, first, |turn| match turn.last_reply::<Option<Ref<Bout>>>().flatten() {
            Some(bout) => {
                let seat = turn.rng.random_ratio(3, 10).then(|| turn.rng.random_range(0..PLAYERS as u8));
                turn.send(fight(bout, seat))
            }
            None if turn.rng.random() => turn.send(train()),
            None => turn.send(queue()),
        })?;
    Ok((world, load))
}
