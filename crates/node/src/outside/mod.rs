//! Makes the calls to outside services that fall due in this node's cells: claims each, sends it, and reports.
//!
//! It remembers nothing that matters. Whatever it drops or fails at, the call's timer brings back, here or elsewhere.

mod http;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tracing::warn;
use unzoned_api::Key;
use unzoned_api::host::SaltedSet;
use unzoned_api::outside::calls::{CLAIM, Claim, Failure, REPORT, Report};
use unzoned_api::outside::{Outcome, Services, Try};
use unzoned_client::Call;

use self::http::Http;
use crate::board::Board;
use crate::clock::Throttle;
use crate::players::Inside;
use crate::process;

/// For each service, so that a slow one holds up no other.
const MAX_UNDER_WAY: usize = 128;
const MAX_WAITING: usize = 16_384;
/// A session's tasks gather their objects one after another.
const SESSIONS: u32 = 32;

struct Outside {
    inside: Inside,
    http: Http,
    board: Arc<Board>,
    queues: BTreeMap<&'static str, Queue>,
}

struct Queue {
    waiting: Mutex<SaltedSet<Key>>,
    room: Semaphore,
}

pub fn start(services: &Services, inside: Inside, board: Arc<Board>) -> anyhow::Result<()> {
    let queue = |&name| (name, Queue { waiting: Mutex::default(), room: Semaphore::new(MAX_UNDER_WAY) });
    let queues = services.by_name.keys().map(queue).collect();
    let outside = Arc::new(Outside { inside, http: Http::new(services.by_name.clone())?, board, queues });
    let reactor = process::reactor("outside")?;
    let on_due = move |service: &str, call: &Key| {
        let Some((&service, queue)) = outside.queues.get_key_value(service) else { return };
        let mut waiting = queue.waiting.lock();
        if waiting.len() < MAX_WAITING && waiting.insert(call.clone()) {
            reactor.spawn(outside.clone().try_once(service, call.clone()));
        }
    };
    services.on_due.get_or_init(|| Box::new(on_due));
    Ok(())
}

impl Outside {
    async fn try_once(self: Arc<Self>, service: &str, call: Key) -> Option<()> {
        let (queue, lane) = (&self.queues[service], call.slot().0 % SESSIONS);
        let _room = queue.room.acquire().await;
        queue.waiting.lock().remove(&call);

        let claim = Call::new(CLAIM, &Claim { call: call.clone() }).ok()?;
        let tried = self.inside.send(lane, claim).await?.ok()?.decode::<Option<Try>>().ok()??;
        let result = self.http.send(&tried).await;
        self.board.count("outside_tries");
        if let Err(Failure { why, .. }) | Ok(Outcome::Unknown(why)) = &result {
            static COMPLAINTS: Throttle = Throttle::new();
            self.board.count("outside_tries_failed");
            if COMPLAINTS.allows() {
                warn!(service, %call, number = tried.number, reason = ?why, "a try at an outside call failed");
            }
        }
        let report = Call::new(REPORT, &Report { call, number: tried.number, result }).ok()?;
        self.inside.send(lane, report).await.map(drop)
    }
}
