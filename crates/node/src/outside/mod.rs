//! Makes the calls to outside services that fall due in this node's cells: claims each, sends it, and reports.
//!
//! It remembers nothing that matters. Whatever it drops or fails at, the call's timer brings back, here or elsewhere.

mod http;
mod turns;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tracing::warn;
use unzoned_api::Key;
use unzoned_api::outside::calls::{CLAIM, Failure, Hint, REPORT, Report};
use unzoned_api::outside::{Outcome, Services};
use unzoned_client::{Call, Reply};
use unzoned_protocol::code::UNAVAILABLE;

use self::http::Http;
use self::turns::Turns;
use crate::board::Board;
use crate::clock::Throttle;
use crate::players::Inside;
use crate::process;

/// On their way from the cells to a service's [`Turns`].
const MAX_HINTS: usize = 4096;
/// A session's tasks gather their objects one after another.
const SESSIONS: u32 = 32;
/// How often a claim or a report is sent, if it gets no answer. Each pause is twice the last.
const MAX_SENDINGS: u32 = 8;
const FIRST_PAUSE: Duration = Duration::from_millis(50);

struct Outside {
    inside: Inside,
    http: Http,
    board: Arc<Board>,
}

pub fn start(services: &Services, inside: Inside, board: Arc<Board>) -> anyhow::Result<()> {
    let outside = Arc::new(Outside { inside, http: Http::new(services.by_name.clone())?, board });
    let (reactor, mut queues) = (process::reactor("outside")?, BTreeMap::new());
    for &service in services.by_name.keys() {
        let (queue, hints) = mpsc::channel(MAX_HINTS);
        queues.insert(service, queue);
        reactor.spawn(outside.clone().serve(hints));
    }
    let on_due =
        move |hint: Hint| _ = queues.get(&*hint.tried.request.service).map(|it| it.try_send(hint).is_ok());
    services.on_due.get_or_init(|| Box::new(on_due));
    Ok(())
}

impl Outside {
    /// Each service has its own, so that a slow one holds up no other.
    async fn serve(self: Arc<Self>, mut hints: mpsc::Receiver<Hint>) {
        let (mut turns, mut reports) = (Turns::default(), JoinSet::new());
        let mut tries = JoinSet::<(Key, _, Option<Report>)>::new();
        // The calls that are being tried or reported. Their hints wait, or slow steps would bring on ever more steps.
        let mut in_hand = BTreeMap::<Key, Option<Hint>>::new();
        loop {
            tokio::select! {
                Some(hint) = hints.recv() => match in_hand.get_mut(&hint.call) {
                    Some(next) => *next = Some(hint),
                    None => turns.push(hint),
                },
                Some(Ok((call, caller, report))) = tries.join_next() => {
                    turns.finish(&caller);
                    let outside = self.clone();
                    reports.spawn(async move {
                        if let Some(report) = report {
                            outside.send(&call, REPORT, &report).await;
                        }
                        call
                    });
                }
                Some(Ok(call)) = reports.join_next() => {
                    in_hand.remove(&call).flatten().into_iter().for_each(|hint| turns.push(hint));
                }
                else => return,
            }
            while let Some(hint) = turns.pop() {
                let (outside, call, caller) = (self.clone(), hint.call.clone(), hint.caller.clone());
                in_hand.insert(call.clone(), None);
                tries.spawn(async move { (call, caller, outside.try_once(hint).await) });
            }
        }
    }

    async fn try_once(&self, hint: Hint) -> Option<Report> {
        let claimed = self.send(&hint.call, CLAIM, &hint.claim(rand::random())).await?;
        let Hint { call, mut tried, .. } = hint;
        tried.number = claimed.decode::<Option<u32>>().ok()??;
        let result = self.http.send(&tried).await;
        self.board.count("outside_tries");
        if let Err(Failure { why, .. }) | Ok(Outcome::Unknown(why)) = &result {
            static COMPLAINTS: Throttle = Throttle::new();
            self.board.count("outside_tries_failed");
            if COMPLAINTS.allows() {
                let service = &*tried.request.service;
                warn!(service, %call, number = tried.number, reason = ?why, "a try at an outside call failed");
            }
        }
        Some(Report { call, number: tried.number, result })
    }

    /// Both tasks are safe to repeat, so one whose session is lost goes again in the next. A call that is out of reach is
    /// not claimed again, since that would hold a place. But a service's answer is worth waiting for.
    async fn send(&self, call: &Key, task: &str, args: &impl Serialize) -> Option<Reply> {
        let (lane, sent) = (call.slot().0 % SESSIONS, Call::new(task, args).ok()?);
        let mut rejection = None;
        for earlier in 0..MAX_SENDINGS {
            rejection = match self.inside.send(lane, sent.clone()).await.transpose() {
                Ok(Some(reply)) => return Some(reply),
                unanswered => unanswered.err(),
            };
            if rejection.as_ref().is_some_and(|why| task == CLAIM || why.code != UNAVAILABLE) {
                break;
            }
            tokio::time::sleep(FIRST_PAUSE * (1 << earlier)).await;
        }
        static COMPLAINTS: Throttle = Throttle::new();
        if COMPLAINTS.allows() {
            warn!(task, %call, ?rejection, "a step of an outside call failed, so the call will be tried again");
        }
        None
    }
}
