//! Beasts that tick across a space, and the record of what players see of them.
//!
//! A beast's look says how often it has ticked, and its position follows from that. So any sight can be checked by itself.

use std::collections::BTreeMap;
use std::time::Duration;

use unzoned_api::Handlers;
use unzoned_api::prelude::*;
use unzoned_check::{Mark, Reply};
use unzoned_protocol::near::{self, Scene};

use crate::World;
use crate::env::MS;
use crate::workload::Order;

const RADIUS: u32 = 40;
const PLAIN: Space<Look> = Space::new("plain", RADIUS);
const BEASTS: i32 = 12;
const TICKS: i32 = 300;

/// The beast, its ticks, and whether this is the look for keen eyes. Others do not see the odd beasts at all.
type Look = (i32, i32, bool);

#[derive(Object, Codec, Clone)]
struct Beast {
    spot: Spot,
    ticks: i32,
    timer: TimerHandle,
}

pub fn add_to(game: Handlers) -> Handlers {
    game.space(PLAIN).task(loose).task(open_eye).scheduled(prowl).task(hire_groom).scheduled(groom)
}

/// To and fro, across four tiles, and out of sight at the ends.
fn position(beast: i32, ticks: i32) -> (i32, i32) {
    ((((ticks + 17 * beast) * 3) % 200 - 100).abs() - 50, 5 * beast - 28)
}

fn looks(beast: i32, ticks: i32) -> Looks<Look> {
    let keen = Looks::hidden().to("keen", (beast, ticks, true));
    if beast % 2 == 0 { keen.otherwise((beast, ticks, false)) } else { keen }
}

#[task]
fn loose(tx: &mut Tx, mark: Mark, beast: i32) -> Result<Reply> {
    let spot = PLAIN.enter(tx, position(beast, 0), looks(beast, 0))?;
    let timer = tx.tick_every(Duration::from_millis(50), prowl(beast))?;
    tx.create(Ref::named(beast), Beast { spot, ticks: 0, timer })?;
    Ok(Reply { mark, ..Reply::default() })
}

#[task]
fn open_eye(tx: &mut Tx, mark: Mark, is_keen: bool) -> Result<Reply> {
    PLAIN.set_eye(tx, tx.caller(), Eye::new((0, 0), RADIUS).tag(if is_keen { "keen" } else { "dull" }))?;
    Ok(Reply { mark, ..Reply::default() })
}

/// A beast whose tile disagrees with it stops, and so never gets to its end.
#[task]
fn prowl(tx: &mut Tx, beast: i32) -> Result<()> {
    let Beast { spot, ticks, timer } = &mut *tx.write(Ref::named(beast))?;
    let here = PLAIN.seen_by(tx, Eye::new(spot.at(), 0).tag("keen"))?;
    here.iter().find(|it| it.look == (beast, *ticks, true)).ok_or(reject!("it is torn"))?;
    *ticks += 1;
    PLAIN.move_to(tx, spot, position(beast, *ticks))?;
    if *ticks == TICKS {
        tx.cancel(timer)?;
    }
    PLAIN.show(tx, spot, looks(beast, *ticks))
}

/// It touches no object, so its timer starts in the session's cell.
#[task]
fn hire_groom(tx: &mut Tx, mark: Mark) -> Result<Reply> {
    tx.tick_every(Duration::from_millis(50), groom())?;
    Ok(Reply { mark, ..Reply::default() })
}

#[task]
fn groom(tx: &mut Tx) -> Result<()> {
    let beast = tx.write(Ref::<Beast>::named(0))?;
    PLAIN.show(tx, &beast.spot, looks(0, beast.ticks))
}

/// What one player has seen, over all of its connections.
#[derive(Default)]
pub struct Gaze {
    is_keen: bool,
    scene: Scene,
    /// The ticks of the beasts in sight.
    ticks: BTreeMap<i32, i32>,
}

impl Gaze {
    pub fn shown(&mut self, value: &[u8]) {
        self.scene.apply(value).expect("a change fits the sight before it");
        let before = std::mem::take(&mut self.ticks);
        for member in self.scene.members().values() {
            let (beast, ticks, is_for_keen): Look =
                rmp_serde::from_slice(&member.look).expect("a look is the game's own");
            assert!(
                is_for_keen == self.is_keen && self.may_see(beast, ticks),
                "{member:?} was not for this eye"
            );
            assert_eq!(member.at, position(beast, ticks), "beast {beast} was never there");
            assert!(before.get(&beast) <= Some(&ticks), "beast {beast} went back to tick {ticks}");
            self.ticks.insert(beast, ticks);
        }
    }

    fn may_see(&self, beast: i32, ticks: i32) -> bool {
        let (x, y) = position(beast, ticks);
        x * x + y * y <= (RADIUS * RADIUS) as i32 && (self.is_keen || beast % 2 == 0)
    }
}

impl World {
    /// They tick for 15 s, and longer if they miss any.
    pub fn loose_beasts(&mut self, player: usize) {
        for beast in 0..BEASTS {
            self.submit(player, |mark| Order::new(mark, loose(mark, beast), &[]));
        }
        self.await_answers();
    }

    /// Starts a timer that needs the first beast and its tile, 20 times a second.
    pub fn hire_groom(&mut self, player: usize) {
        self.submit(player, |mark| Order::new(mark, hire_groom(mark), &[]));
    }

    pub fn watch_beasts(&mut self, player: usize) {
        let account = self.players[player].account;
        let is_keen = account % 2 == 1;
        self.record.gazes.insert(player, Gaze { is_keen, ..Gaze::default() });
        self.players[player].client.watch(&near::key("plain", &account.to_string()));
        self.submit(player, |mark| Order::new(mark, open_eye(mark, is_keen), &[]));
        self.await_answers();
    }

    /// Waits until each watcher sees just the beasts that it should, at their last tick.
    pub fn await_beasts(&mut self) {
        self.run_while(100 * MS, |world| {
            world.record.gazes.iter().find_map(|(player, gaze)| {
                let last =
                    (0..BEASTS).filter(|&beast| gaze.may_see(beast, TICKS)).map(|beast| (beast, TICKS));
                (gaze.ticks != last.collect()).then(|| format!("player {player} sees {:?}", gaze.ticks))
            })
        });
    }
}
