//! Firing on ships and bosses, wherever they are. Thousands may hit one boss, and its handler is no different.

use unzoned::prelude::*;

use crate::objects::{Boss, Player, Ship};
use crate::replies::{Raided, Raked, Struck};
use crate::turn::Turn;

const MAX_TARGETS: usize = 8;
const XP_FOR_A_KILL: u64 = 1_000;

/// Fires on another player's ship.
#[task]
pub fn strike(tx: &mut Tx, target: Ref<Ship>) -> Result<Struck> {
    let turn = Turn::new(tx);
    let xp = turn.write(turn.my::<Player>())?.earn_xp(1);
    let hull = fire(&turn, &target)?;
    Ok(Struck { hull, xp, seen: turn.seen() })
}

/// Fires on several ships at the same instant.
#[task]
pub fn broadside(tx: &mut Tx, targets: Vec<Ref<Ship>>) -> Result<Raked> {
    if !(1..=MAX_TARGETS).contains(&targets.len()) {
        return Err(reject!("a broadside takes 1 to {MAX_TARGETS} targets, not {}", targets.len()));
    }
    let turn = Turn::new(tx);
    let xp = turn.write(turn.my::<Player>())?.earn_xp(targets.len() as u64);
    let mut hulls = Vec::new();
    for (nth, target) in targets.iter().enumerate() {
        if targets[..nth].contains(target) {
            // The hits so far are undone, along with everything else.
            return Err(reject!("{target} is named twice: a broadside hits each ship once"));
        }
        hulls.push(fire(&turn, target)?);
    }
    Ok(Raked { hulls, xp, seen: turn.seen() })
}

/// Fires on a boss. Exactly one player lands the killing blow.
#[task]
pub fn hit_boss(tx: &mut Tx, boss: Ref<Boss>) -> Result<Raided> {
    let turn = Turn::new(tx);
    let mut me = turn.write(turn.my::<Player>())?;
    let guns = turn.read(turn.my::<Ship>())?.guns;
    let mut boss = turn.write(boss)?;
    me.earn_xp(1);
    boss.hitters.push(turn.my());
    boss.hp = boss.hp.saturating_sub(guns);
    if boss.hp == 0 {
        me.earn_xp(XP_FOR_A_KILL);
        boss.kills += 1;
        boss.hp = Boss::FULL_HP;
    }
    Ok(Raided { hp: boss.hp, xp: me.xp, seen: turn.seen() })
}

/// Returns the hull that the target has left.
fn fire(turn: &Turn, target: &Ref<Ship>) -> Result<u64> {
    turn.not_mine(target)?;
    let guns = turn.read(turn.my::<Ship>())?.guns;
    Ok(turn.write(target)?.take_hit(guns))
}
