//! A session's comings and goings, and the game's hooks for them.
//!
//! ```text
//!   Arriving ── login ──> Present ── drop ──> Dropped
//!      │                   │   ^──── resume ────┤
//!      v            logout │                    │ the grace period ends
//!   Refused                └──> leave: deleted <┘
//! ```
//!
//! A hook's writes and the step that it belongs to are in one entry, so it runs exactly once. An `open` may make
//! several sessions, one for each copy, so it runs no hook: the gateway picks one session and resumes it.
//!
//! If the runtime refuses a hook, the step is not taken. The client or the session's alarm tries again. After a logout
//! nobody may be left to ask, so the session is then `Leaving`, and serves nothing until its alarm has run the hook.
//!
//! A session that a task has `Ended` serves nothing either. It tells its gateway so, again and again, since a failover
//! may lose that. It leaves when the gateway reports the connection closed, or when that has had to find out by itself.

use std::time::Duration;

use unzoned_api::host::{Access, Effects, Ending, Hook, Origin, Rejection, Timer};
use unzoned_api::{Key, Leaving, code};

use super::deeds::Deed;
use super::outcome::Halt;
use super::runner::{self, Assignment};
use super::scene::Scene;
use super::serving::Serving;
use super::txn::Txn;
use crate::Event;
use crate::planted::{self, Bug};
use crate::request::{Answer, Connection, Outcome, SESSION_KIND};
use crate::state::books::{Alarm, Ring};
use crate::state::session::{Presence, Session};
use crate::wire::errand::{Need, Needs};

/// A gateway touches an idle session this often within `drop_after`, so that a few touches may be lost.
const HEARTBEATS: u32 = 4;
/// How often a session that has been ended tells its gateway.
const NOTICE_INTERVAL: Duration = Duration::from_millis(100);
/// A login may take a round trip to the client, over however slow a link. A gateway waits this long for that.
const TIME_TO_CONFIRM: Duration = Duration::from_secs(10);
/// A session whose login is put off is given up after this, so that its client opens another, perhaps under another build.
const TIME_TO_LOG_IN: Duration = Duration::from_secs(2);
/// A cell that has put a login off says so, and the others keep their new sessions and logins. It may then get none that
/// would show it to be well again, so that lapses.
const NEWCOMERS_SHUNNED_FOR: Duration = Duration::from_secs(10);
/// A leader whose node is stopping leaves a quiet session for its successor, who looks again after this.
const STAY_WHILE_STOPPING: Duration = Duration::from_secs(1);

/// A connection wants the session, by a resume of this number. Returns the answer if it may not have it.
pub(crate) fn arrive(
    serving: &mut Serving,
    key: &Key,
    session: &mut Session,
    connection: Connection,
    number: u64,
) -> Result<Option<Outcome>, Halt> {
    let is_repeat = session.connection == connection;
    // One from before the game had hooks logs in now, or no task could end it.
    let must_log_in = serving.logic.hooks().tracks_accounts() && !session.identity.operator;
    match &session.presence {
        Presence::Ignored if !must_log_in => return Ok(None),
        Presence::Present if is_repeat => return Ok(None),
        Presence::Dropped if is_repeat => return Ok(Some(Outcome::Dropped)),
        Presence::Refused(message) => return Ok(Some(Outcome::Refused { message: message.clone() })),
        Presence::Leaving | Presence::Ended { .. } => return Ok(refusal(session)),
        Presence::Arriving | Presence::Ignored => {
            session.hooks = serving.logic.hooks();
            let answer = run(serving, key, session, Hook::Login);
            if matches!(answer, Err(Halt::PutOff)) && session.presence == Presence::Arriving {
                expire_soon(serving, key, session);
                serving.txn.remark(|cx| cx.shuns_newcomers_until = cx.now.time + NEWCOMERS_SHUNNED_FOR);
            } else if answer.is_ok() {
                serving.txn.remark(|cx| cx.shuns_newcomers_until = cx.now.time);
            }
            if let Err(rejection) = answer? {
                serving.txn.count(Event::LoginsRefused);
                let message = rejection.into_message();
                enter(serving, key, session, Presence::Refused(message.clone()));
                return Ok(Some(Outcome::Refused { message }));
            }
        }
        Presence::Present | Presence::Dropped => {
            // The player is back before anybody had noticed, but the game hears of both.
            drop_out(serving, key, session, Some(Outcome::Superseded { highest: number }))?;
            _ = run(serving, key, session, Hook::Resume)?;
        }
    }
    enter(serving, key, session, Presence::Present);
    Ok(None)
}

fn expire_soon(serving: &mut Serving, key: &Key, session: &mut Session) {
    let due_ms = serving.scene.now.wall_ms() + TIME_TO_LOG_IN.as_millis() as u64;
    let used_ms = due_ms.saturating_sub(allowance_ms(serving.scene, &session.presence));
    if used_ms < session.used_ms {
        session.used_ms = used_ms;
        ring_by(serving, key, session, due_ms);
        serving.write(key, session);
    }
}

/// Shuts out the connection of a session that is present, and sends it `notice`.
pub(crate) fn drop_out(
    serving: &mut Serving,
    key: &Key,
    session: &mut Session,
    notice: Option<Outcome>,
) -> Result<(), Halt> {
    if session.presence == Presence::Present {
        _ = run(serving, key, session, Hook::Drop)?;
        serving.txn.count(Event::SessionsDropped);
        session.epoch += u64::from(!planted::is(Bug::TaskAfterDrop));
        enter(serving, key, session, Presence::Dropped);
        notice.into_iter().for_each(|notice| serving.notify(session.connection, notice));
    }
    Ok(())
}

pub(crate) fn log_out(serving: &mut Serving, key: &Key, session: &mut Session) -> Result<Outcome, Halt> {
    match leave(serving, key, session, Leaving::LoggedOut) {
        Err(Halt::PutOff) => {
            enter(serving, key, session, Presence::Leaving);
            Ok(still_leaving())
        }
        result => result.map(|()| Outcome::LoggedOut),
    }
}

/// If the timer is a task's order to end a session, shuts that out at once. Its own alarm then runs `on_leave`.
pub(crate) fn end_if_ordered(serving: &mut Serving, anchor: &Key, timer: &Timer) -> Result<(), Needs> {
    let Some(Ending { session: key, reason }) = Ending::of(timer) else { return Ok(()) };
    let both = |_| [anchor, &key].into_iter().map(|key| Need::sure(key, Access::Write)).collect::<Needs>();
    let session = serving.require(&key, Access::Write).map_err(both)?.as_ref().and_then(Session::from_value);
    // One from before the game had hooks has no connection since, and no hook to run.
    if let Some(session) = session.as_ref().filter(|it| it.presence == Presence::Ignored) {
        _ = leave(serving, &key, session, Leaving::Ended);
    } else if let Some(mut session) =
        session.filter(|it| matches!(it.presence, Presence::Present | Presence::Dropped))
    {
        serving.notify(session.connection, Outcome::Refused { message: reason.clone() });
        let is_connected = session.presence == Presence::Present;
        enter(serving, &key, &mut session, Presence::Ended { reason, is_connected });
    }
    Ok(())
}

/// The gateway reports that the session's connection has ended.
pub(crate) fn hang_up(serving: &mut Serving, key: &Key, session: &mut Session) -> Result<(), Halt> {
    if let Presence::Ended { reason, is_connected: true } = session.presence.clone() {
        enter(serving, key, session, Presence::Ended { reason, is_connected: false });
    }
    drop_out(serving, key, session, None)
}

/// The answer to everything, from a session that only waits for its `on_leave`.
#[inline]
pub(crate) fn refusal(session: &Session) -> Option<Outcome> {
    match &session.presence {
        Presence::Leaving => Some(still_leaving()),
        Presence::Ended { reason, .. } => Some(Outcome::Refused { message: reason.clone() }),
        _ => None,
    }
}

/// A final answer, since the hook may wait for a release. `LoggedOut` would promise that it has run.
fn still_leaving() -> Outcome {
    let message = "the session has logged out and serves nothing more, but the game's `on_leave` cannot run for \
                   now. It runs by itself once it can";
    Outcome::Refused { message: message.into() }
}

/// Ends a session for good.
fn leave(serving: &mut Serving, key: &Key, session: &Session, why: Leaving) -> Result<(), Halt> {
    if matches!(
        session.presence,
        Presence::Present | Presence::Dropped | Presence::Leaving | Presence::Ended { .. }
    ) {
        _ = run(serving, key, session, Hook::Leave(why))?;
    }
    serving.txn.count(match why {
        Leaving::LoggedOut => Event::SessionsLoggedOut,
        Leaving::Expired => Event::SessionsExpired,
        Leaving::Ended => Event::SessionsEnded,
    });
    serving.txn.deed(Deed::ClearAlarm(Alarm { due_ms: session.alarm_ms, key: key.clone() }));
    serving.txn.put(key, None);
    Ok(())
}

/// The session's alarm has rung. If it has been quiet for too long, it takes one step towards its end.
pub(crate) fn look_in(
    serving: &mut Serving,
    key: &Key,
    mut session: Session,
    now_ms: u64,
) -> Result<(), Halt> {
    let result = step_if_due(serving, key, &mut session, now_ms);
    if matches!(result, Err(Halt::PutOff)) && !std::mem::replace(&mut session.is_stuck, true) {
        serving.write(key, &session);
    }
    result
}

/// The session's alarm has rung early. Its hooks must not wait until the clock has caught up.
pub(crate) fn bring_back(serving: &mut Serving, key: &Key, mut session: Session) {
    let now_ms = serving.scene.now.wall_ms();
    session.used_ms = session.used_ms.min(now_ms);
    let due_ms = session.used_ms + allowance_ms(serving.scene, &session.presence);
    if ring_by(serving, key, &mut session, due_ms.max(now_ms)) {
        serving.write(key, &session);
    }
}

fn step_if_due(serving: &mut Serving, key: &Key, session: &mut Session, now_ms: u64) -> Result<(), Halt> {
    match &session.presence {
        Presence::Leaving => return leave(serving, key, session, Leaving::LoggedOut),
        // After a heartbeat's time, the gateway is asking by itself.
        Presence::Ended { reason, is_connected: true }
            if u128::from(now_ms.abs_diff(session.used_ms)) < heartbeat_interval(serving).as_millis() =>
        {
            serving.notify(session.connection, Outcome::Refused { message: reason.clone() });
            set_alarm(serving, key, session, now_ms + NOTICE_INTERVAL.as_millis() as u64);
            serving.write(key, session);
            return Ok(());
        }
        Presence::Ended { .. } => return leave(serving, key, session, Leaving::Ended),
        // If this leader keeps its place, all nodes may be stopping, and the player has none to resume at.
        _ if serving.scene.is_stopping => {
            set_alarm(serving, key, session, now_ms + STAY_WHILE_STOPPING.as_millis() as u64);
            serving.write(key, session);
            return Ok(());
        }
        _ => {}
    }
    if session.used_ms + allowance_ms(serving.scene, &session.presence) <= now_ms {
        if session.presence != Presence::Present {
            return leave(serving, key, session, Leaving::Expired);
        }
        drop_out(serving, key, session, Some(Outcome::Dropped))?;
        serving.txn.count(Event::SessionsFellSilent);
    }
    let due_ms = session.used_ms + allowance_ms(serving.scene, &session.presence);
    set_alarm(serving, key, session, due_ms.max(now_ms + 1));
    serving.txn.put(key, Some(session.to_value()));
    Ok(())
}

/// How long a session may stay unused.
pub(crate) fn allowance_ms(Scene { patience, config, .. }: &Scene, presence: &Presence) -> u64 {
    let (patience, ttl) = (patience.unwrap_or_default(), config.session_ttl);
    let allowance = match presence {
        // No cell hears when its connection closes, which may be just before a keep-alive.
        Presence::Ignored => ttl + config.keep_alive(),
        Presence::Arriving | Presence::Refused(_) => patience.drop_after.max(TIME_TO_CONFIRM),
        Presence::Present => patience.drop_after,
        Presence::Dropped => patience.grace_period.unwrap_or(ttl),
        Presence::Ended { is_connected: true, .. } => NOTICE_INTERVAL,
        Presence::Leaving | Presence::Ended { .. } => Duration::ZERO,
    };
    allowance.as_millis() as u64
}

/// An operator may end only a session whose next step has been refused. The list of stuck tasks may be out of date,
/// and a session whose hook has run since, or has yet to be tried, would lose its `on_leave` for nothing.
pub(crate) fn check_endings(txn: &mut Txn, effects: &Effects) -> Result<(), Rejection> {
    for (key, _) in effects.writes.iter().filter(|(key, value)| key.kind() == SESSION_KIND && value.is_none())
    {
        if let Some(Some(value)) = txn.get(key, Access::Write)
            && let Some(session) = Session::from_value(&value)
            && !(session.is_stuck || session.presence == Presence::Leaving)
        {
            let why = format!(
                "{key} is not both overdue and stuck, so it was not ended: list the stuck tasks again later"
            );
            return Err(Rejection::new(code::REJECTED, why));
        }
    }
    Ok(())
}

/// How often the session's gateway must touch it, if its silence would be noticed.
pub(crate) fn heartbeat(serving: &Serving, session: &Session) -> Option<Duration> {
    (session.presence == Presence::Present).then_some(heartbeat_interval(serving))
}

fn heartbeat_interval(serving: &Serving) -> Duration {
    serving.scene.patience.unwrap_or_default().drop_after / HEARTBEATS
}

fn enter(serving: &mut Serving, key: &Key, session: &mut Session, presence: Presence) {
    let due_ms = serving.scene.now.wall_ms() + allowance_ms(serving.scene, &presence);
    session.presence = presence;
    ring_by(serving, key, session, due_ms);
    serving.save(key, session);
}

/// Says whether the alarm had to be moved. One that is too early only sets the next.
fn ring_by(serving: &mut Serving, key: &Key, session: &mut Session, due_ms: u64) -> bool {
    let is_late = due_ms < session.alarm_ms;
    if is_late {
        serving.txn.deed(Deed::ClearAlarm(Alarm { due_ms: session.alarm_ms, key: key.clone() }));
        set_alarm(serving, key, session, due_ms);
    }
    is_late
}

pub(crate) fn set_alarm(serving: &mut Serving, key: &Key, session: &mut Session, due_ms: u64) {
    let lead_ms = allowance_ms(serving.scene, &session.presence);
    let (draft, mut alarm) = (serving.scene.objects.draft(), Alarm { due_ms, key: key.clone() });
    // After a clock has gone back, an older alarm may have this very time, and be about to be cleared.
    while draft.books().alarms().contains_key(&alarm) {
        alarm.due_ms += 1;
    }
    session.alarm_ms = alarm.due_ms;
    serving.txn.deed(Deed::SetAlarm(ring_of_session(session, lead_ms), alarm));
}

/// Only a session with hooks is worth ringing early.
pub(crate) fn ring_of_session(session: &Session, lead_ms: u64) -> Ring {
    match session.presence {
        Presence::Ignored => Ring { at_ms: session.alarm_ms, tries: 0 },
        _ => Ring::within(session.alarm_ms, lead_ms),
    }
}

fn run(serving: &mut Serving, key: &Key, session: &Session, hook: Hook) -> Result<Answer, Halt> {
    let (now_ms, hooks) = (serving.scene.now.wall_ms(), serving.logic.hooks());
    let assignment = |name| Assignment {
        name,
        args: key.name().as_bytes(),
        caller: &session.identity.account,
        origin: Origin::Hook(hook),
        now_ms,
        anchor: key,
        id: None,
        timer: None,
    };
    serving.start(session.epoch);
    let answer = match hooks.check(hook, session.hooks) {
        Ok(()) => runner::run(serving, &assignment(hook.name()))?.answer,
        Err(lacking) => Err(lacking),
    };
    let answer = match hooks.sequel(hook, &answer) {
        Some(name) => runner::run(serving, &assignment(name))?.answer.and(answer),
        None => answer,
    };
    if let Some(refusal) = answer.as_ref().err().filter(|it| !it.is_verdict()) {
        serving.txn.count(Event::HooksPutOff);
        let why = format!("`{}`: {refusal}", hook.name());
        if hook == Hook::Login {
            // Nothing is pending yet, and each try has a session of its own.
            let key = key.clone();
            serving.txn.remark(move |cx| cx.stuck.complain(hook.name(), &key, &why));
        } else {
            let since = Alarm { due_ms: serving.txn.age.born_us / 1000, key: key.clone() };
            serving.txn.deed(Deed::Stuck(Box::new((since, why))));
        }
        return Err(Halt::PutOff);
    }
    serving.txn.deed(Deed::Unstuck(key.clone()));
    // The job may have another hook to run.
    serving.end_turn();
    if let Err(rejection) = &answer
        && (hook != Hook::Login || rejection.code == code::PANICKED)
    {
        let reason = rejection.message.clone();
        serving.txn.remark(move |cx| {
            cx.counters.count(Event::HooksFailed);
            let count = cx.counters.get(Event::HooksFailed);
            if count.is_power_of_two() {
                tracing::warn!(hook = hook.name(), count, ?reason, "a hook failed");
            }
        });
    }
    Ok(answer)
}
