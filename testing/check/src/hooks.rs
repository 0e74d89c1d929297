//! Hooks: each session logs in, drops and resumes by turns, and leaves once, with its tasks in between.
//!
//! This judges a diary that the game's own hooks and tasks have kept, against what clients saw.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Anomaly, Concern, Key, Micros};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Login,
    Drop,
    Resume,
    Logout,
    Expiry,
    /// One of the session's tasks, by its `seq`.
    Task(u64),
}

/// What a client knows of a session that it has opened.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    pub session: Key,
    /// When it sent the `open` that made it.
    pub asked_at: Micros,
    /// When it first heard `logged_out` or `unknown_session`.
    pub told_gone_at: Option<Micros>,
    /// On how many connections it heard `opened`.
    pub connections: usize,
    pub sent_logout: bool,
    pub heard_logged_out: bool,
    /// The tasks that it heard had written in the diary.
    pub tasks: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Unborn,
    Present,
    Dropped,
    Gone,
}

/// `diary` must have been read after all of `seen`. `opens` is how often `open` was sent. Returns the sessions
/// that have not left yet.
pub fn check(diary: &[(Key, Event)], seen: &[Seen], opens: usize) -> Result<Vec<Key>, Anomaly> {
    let mut lives = BTreeMap::<&Key, Vec<Event>>::new();
    diary.iter().for_each(|(session, event)| lives.entry(session).or_default().push(*event));
    if lives.len() > opens {
        return Concern::Hooks.broken(format!("{} sessions logged in, after {opens} opens", lives.len()));
    }
    seen.iter().for_each(|seen| _ = lives.entry(&seen.session).or_default());
    let mut staying = Vec::new();
    for (session, life) in lives {
        let seen = seen.iter().find(|seen| seen.session == *session).cloned().unwrap_or_default();
        match check_order(&life).and_then(|state| check_against(&life, &seen).map(|()| state)) {
            Ok(State::Gone) => {}
            Ok(_) => staying.push(session.clone()),
            Err(fault) => return Concern::Hooks.broken(format!("session {session} {fault}: {life:?}")),
        }
    }
    check_ends(diary, seen).map(|()| staying)
}

/// A session that was said to have ended had left by then, and so before any that was opened later logged in.
fn check_ends(diary: &[(Key, Event)], seen: &[Seen]) -> Result<(), Anomaly> {
    let mut to_leave =
        BTreeMap::from_iter(seen.iter().filter_map(|it| Some((&it.session, it.told_gone_at?))));
    for (session, event) in diary {
        if let Event::Logout | Event::Expiry = event {
            to_leave.remove(session);
        } else if *event == Event::Login
            && let Some(new) = seen.iter().find(|it| it.session == *session)
            && let Some((old, at)) = to_leave.iter().find(|&(_, &at)| at < new.asked_at)
        {
            return Concern::Hooks.broken(format!(
                "session {old} was said to have ended at {at} µs, but had not left when {session} logged in"
            ));
        }
    }
    let Some(session) = to_leave.keys().next() else { return Ok(()) };
    Concern::Hooks.broken(format!("session {session} was said to have ended, but has not left"))
}

fn check_order(life: &[Event]) -> Result<State, String> {
    let mut last_seq = 0;
    life.iter().try_fold(State::Unborn, |state, &event| match (state, event) {
        (State::Unborn, Event::Login) | (State::Dropped, Event::Resume) => Ok(State::Present),
        (State::Present, Event::Drop) => Ok(State::Dropped),
        (State::Present, Event::Logout) | (State::Dropped, Event::Expiry) => Ok(State::Gone),
        (State::Present, Event::Task(seq)) if std::mem::replace(&mut last_seq, seq) < seq => Ok(state),
        _ => Err(format!("had a {event:?} while it was {state:?}")),
    })
}

fn check_against(life: &[Event], seen: &Seen) -> Result<(), String> {
    let count = |events: [Event; 2]| life.iter().filter(|event| events.contains(event)).count();
    if count([Event::Login, Event::Resume]) < seen.connections {
        return Err(format!("was opened on {} connections", seen.connections));
    }
    if life.contains(&Event::Logout) && !seen.sent_logout {
        return Err("never asked to log out".into());
    }
    if seen.heard_logged_out && count([Event::Logout, Event::Expiry]) == 0 {
        return Err("was told that it had left".into());
    }
    let lost = seen.tasks.iter().find(|&&seq| !life.contains(&Event::Task(seq)));
    lost.map_or(Ok(()), |seq| Err(format!("committed task {seq}")))
}

#[cfg(test)]
mod tests {
    use super::Event::*;
    use super::*;

    fn judge(life: &[Event], seen: Seen) -> Result<usize, Anomaly> {
        let diary: Vec<_> = life.iter().map(|&event| (Key::from("s"), event)).collect();
        check(&diary, &[Seen { session: "s".into(), ..seen }], 1).map(|staying| staying.len())
    }

    #[test]
    fn a_proper_life_passes_and_is_over_only_when_the_session_has_left() {
        let life = [Login, Task(1), Drop, Resume, Task(3), Drop, Expiry];
        let seen = Seen { connections: 2, tasks: vec![3], ..Seen::default() };
        assert_eq!((judge(&life[..6], seen.clone()), judge(&life, seen)), (Ok(1), Ok(0)));
    }

    #[test]
    fn events_out_of_order_are_caught() {
        let lives: [&[Event]; 7] = [
            &[Task(1), Login],
            &[Login, Login],
            &[Login, Resume],
            &[Login, Drop, Task(1)],
            &[Login, Task(1), Task(1)],
            &[Login, Expiry],
            &[Login, Drop, Expiry, Resume],
        ];
        lives.iter().for_each(|life| assert!(judge(life, Seen::default()).is_err(), "{life:?}"));
    }

    #[test]
    fn a_session_that_is_said_to_have_ended_before_it_has_left_is_caught() {
        let old = Seen { session: "a".into(), told_gone_at: Some(5), ..Seen::default() };
        let diary =
            [("a", Login), ("a", Drop), ("b", Login), ("a", Expiry)].map(|(name, it)| (name.into(), it));
        let passes = |diary, asked_at| {
            check(diary, &[old.clone(), Seen { session: "b".into(), asked_at, ..Seen::default() }], 2).is_ok()
        };
        assert_eq!(
            [passes(&diary[..], 4), passes(&diary[..], 6), passes(&diary[..3], 4)],
            [true, false, false]
        );
    }

    #[test]
    fn a_diary_that_the_client_contradicts_is_caught() {
        let nothing = Seen::default;
        assert!(judge(&[Login], Seen { connections: 2, ..nothing() }).is_err());
        assert!(judge(&[Login], Seen { heard_logged_out: true, ..nothing() }).is_err());
        assert!(judge(&[Login], Seen { tasks: vec![1], ..nothing() }).is_err());
        assert!(judge(&[Login, Logout], nothing()).is_err());
        assert!(check(&[("a".into(), Login), ("b".into(), Login)], &[], 1).is_err());
    }
}
