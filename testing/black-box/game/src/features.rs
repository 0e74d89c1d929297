//! Watches, messages, collections and hooks, for `run.py --features`.

use crate::List;
use std::time::Duration;
use unzoned::prelude::*;

/// Something that a step does besides appending. The lists that it appends to give its place in the order.
#[derive(Serialize, Deserialize, Clone)]
#[serde(rename_all = "snake_case")]
pub enum Deed {
    Join(String, String),
    Leave(String, String),
    Send(String),
    Tell(String),
    Put(u64),
    Remove(u64),
    Range(u64, u64),
    Stock(u32),
    Push(String),
    Pop(String),
}

/// Carries out a deed, and returns what it found. Zero stands for nothing.
pub fn carry_out(tx: &mut Tx, deed: &Deed, tag: u64) -> Result<Vec<u64>> {
    let (map, sorted) = (Map::<u64, u64>::named("stock"), SortedMap::<u64, u64>::named("stock"));
    let mut found = Vec::new();
    match deed {
        Deed::Join(channel, account) => found.push(tx.join(channel, account)?.into()),
        Deed::Leave(channel, account) => found.push(tx.leave(channel, account)?.into()),
        Deed::Send(channel) => tx.send(channel, &tag)?,
        Deed::Tell(account) => tx.send_to(account, &tag)?,
        Deed::Put(key) => {
            found.push(map.insert(tx, key, tag)?.unwrap_or(0));
            found.push(sorted.insert(tx, key, tag)?.unwrap_or(0));
        }
        Deed::Remove(key) => {
            found.push(map.remove(tx, key)?.unwrap_or(0));
            found.push(sorted.remove(tx, key)?.unwrap_or(0));
        }
        Deed::Range(from, to) => loop {
            let after = found.iter().rev().nth(1).copied();
            let page = sorted.range(*from..*to).after(after).page(tx, 100)?;
            found.extend(page.entries.iter().flat_map(|&(key, value)| [key, value]));
            if page.next.is_none() {
                break;
            }
        },
        Deed::Stock(limit) => {
            let mut page = map.page(tx, None, *limit as usize)?;
            loop {
                found.extend(page.entries.iter().flat_map(|&(key, value)| [key, value]));
                let Some(next) = page.next else { break };
                page = map.page(tx, Some(next), *limit as usize)?;
            }
        }
        Deed::Push(queue) => Queue::<u64>::named(queue).push(tx, tag)?,
        Deed::Pop(queue) => found.push(Queue::<u64>::named(queue).pop(tx)?.unwrap_or(0)),
    }
    Ok(found)
}

/// All lists but one are public. For some accounts the rule reads, so that it is asked again and again.
/// A guest may watch until there is a list that bans it, or until the time that is in its name.
fn public(tx: &Tx, list: &Ref<List>) -> Result<bool> {
    if let Some(until_ms) = tx.caller().strip_prefix("guest-until") {
        return Ok(tx.now_ms() < until_ms.parse::<u64>()?);
    }
    if tx.caller().starts_with("guest") {
        return Ok(!tx.exists(Ref::<List>::named(format!("ban-{}", tx.caller())))?);
    }
    if tx.caller().ends_with('1') {
        tx.try_read(list)?;
    }
    Ok(*list != Ref::named("rules1"))
}

/// A session's hooks and tasks, in order.
#[derive(Object, Codec, Clone)]
struct Diary {
    lines: Vec<String>,
}

/// The sessions that an account has had.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Visits {
    sessions: Vec<String>,
}

/// Counts the lines of all diaries, so that hooks need an object that is often elsewhere.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Door {
    lines: u64,
}

fn diary(session: &str) -> Ref<Diary> {
    Ref::named(format!("of{session}"))
}

fn note(tx: &mut Tx, session: &str, line: &str) -> Result<()> {
    if !tx.caller().starts_with("visitor") {
        return Ok(());
    }
    crate::releases::hook(tx, line)?;
    let (door, visits) = (Ref::<Door>::singleton(), Ref::<Visits>::named(tx.caller()));
    if !tx.exists(&door)? {
        tx.create(&door, Door { lines: 0 })?;
    }
    if !tx.exists(&visits)? {
        tx.create(&visits, Visits { sessions: Vec::new() })?;
    }
    if !tx.exists(diary(session))? {
        tx.create(diary(session), Diary { lines: Vec::new() })?;
        tx.write(visits)?.sessions.push(session.to_owned());
    }
    tx.write(door)?.lines += 1;
    tx.write(diary(session))?.lines.push(line.to_owned());
    if line == "login" && tx.caller() == "visitor-banned" {
        return Err(reject!("banned"));
    }
    Ok(())
}

#[task]
fn sign(tx: &mut Tx, session: String, line: String) -> Result<()> {
    note(tx, &session, &line)
}

/// The door's count, and the diaries of an account.
#[task]
fn diaries(tx: &mut Tx, account: String) -> Result<(u64, Vec<(String, Diary)>)> {
    let visits = tx.try_read(Ref::<Visits>::named(account))?;
    let sessions = visits.map_or(Vec::new(), |visits| visits.sessions.clone());
    let wanted: Vec<_> = sessions.iter().map(|session| diary(session)).collect();
    tx.prefetch(wanted.iter().map(|diary| diary.for_read()))?;
    let mut found = Vec::new();
    for session in sessions {
        let diary = Diary::clone(&*tx.read(diary(&session))?);
        found.push((session, diary));
    }
    Ok((tx.try_read(Ref::<Door>::singleton())?.map_or(0, |door| door.lines), found))
}

/// Hooks change how every session is kept, so the game has them only if `INDEPENDENT_GRACE` gives its seconds.
pub fn add_to(game: Game) -> Game {
    let Some(grace) = std::env::var("INDEPENDENT_GRACE").ok().and_then(|text| text.parse().ok()) else {
        return game;
    };
    game.task(sign)
        .task(diaries)
        .watch(watch::owner, |list: &List| (list.len, list.hash, true))
        .watch(public, |list: &List| (list.len, list.hash, false))
        .on_login(|tx, session| note(tx, session, "login"))
        .on_drop(|tx, session| note(tx, session, "drop"))
        .on_resume(|tx, session| note(tx, session, "resume"))
        .on_leave(|tx, session, why| {
            note(tx, session, if why == Leaving::LoggedOut { "logout" } else { "expiry" })
        })
        .grace_period(Duration::from_secs(grace))
}
