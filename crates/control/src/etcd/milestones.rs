//! Keeps in etcd how far this node's disk has got, so that a machine which goes back in time can be told.
//!
//! A milestone that this process does not remember writing is handed to the node, and is overwritten only when the node
//! has judged it. The first is read before the node is in touch, though it may have started without etcd. A process that is resumed
//! with its machine has no start, so the node can also ask for a [`Milestones::check`].

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use unzoned_wire::disk::{MapWrite, Milestone};

use super::Etcd;
use super::client::{Guard, Hiccup, Revision};

/// A machine that goes back by less than this may go unnoticed.
const SHORTEST_PAUSE: Duration = Duration::from_millis(1500);
/// In a larger cluster the pause is this long for each node, so etcd takes twenty milestones a second at most.
const TURN: Duration = Duration::from_millis(50);
/// How long a check waits for etcd, and for how long none is made after one has waited in vain.
const PATIENCE: Duration = Duration::from_millis(250);
const RESPITE: Duration = Duration::from_secs(10);
/// A resumed process finds out only by using them that its connections to etcd are dead.
const READS_PER_CHECK: usize = 4;

/// Shared by the node and its backend.
#[derive(Debug, Default)]
pub(crate) struct Milestones(watch::Sender<State>);

#[derive(Debug, Default)]
struct State {
    /// The last one that was found in etcd, and is not this process's.
    witnessed: Option<Milestone>,
    judged: Option<Milestone>,
    reached: Option<Milestone>,
    /// The last that etcd has taken from this process, and those that it has tried to write since.
    written: Option<Milestone>,
    tried: Vec<Milestone>,
    /// How many checks have been asked for, and how many of those before the last read that has ended.
    asked: u64,
    answered: u64,
    unanswered_at: Option<Instant>,
}

impl State {
    /// One that is merely before a try may be one that this process has forgotten.
    fn is_ours(&self, it: &Milestone) -> bool {
        self.tried.contains(it)
            || self.written.as_ref().is_some_and(|last| it.run == last.run && it.write <= last.write)
    }
}

impl Milestones {
    pub fn exchange<E>(
        &self,
        node: impl FnOnce(Option<Milestone>) -> Result<Option<Milestone>, E>,
    ) -> Result<(), E> {
        let (witnessed, is_judged) = {
            let state = self.0.borrow();
            (state.witnessed.clone(), state.witnessed == state.judged)
        };
        let reached = node(witnessed.clone().filter(|_| !is_judged))?;
        self.0.send_if_modified(|state| {
            let is_news = (&state.judged, &state.reached) != (&witnessed, &reached);
            (state.judged, state.reached) = (witnessed, reached);
            is_news
        });
        Ok(())
    }

    pub fn are_judged(&self) -> bool {
        let state = self.0.borrow();
        state.witnessed == state.judged
    }

    /// Returns when etcd has been read afresh and the node has judged what it had, or else when etcd cannot be had.
    pub async fn check(&self) {
        // Before its first write this may be another world's etcd, or there is no proof to refute.
        let is_new = |it: &State| it.written.is_none() && it.tried.is_empty();
        let is_silent = |it: &State| it.unanswered_at.is_some_and(|at| at.elapsed() < RESPITE);
        if is_new(&self.0.borrow()) || is_silent(&self.0.borrow()) {
            return;
        }
        self.0.send_modify(|state| state.asked += 1);
        let (asked, mut state) = (self.0.borrow().asked, self.0.subscribe());
        if timeout(PATIENCE, state.wait_for(|it| it.answered >= asked)).await.is_err() {
            return self.0.send_modify(|state| state.unanswered_at = Some(Instant::now()));
        }
        drop(state.wait_for(|it| it.witnessed == it.judged).await);
    }

    /// It needs no lease, which a resumed process takes seconds to get again.
    pub(super) async fn answer_checks(&self, etcd: &Etcd, name: &str) -> Infallible {
        let mut state = self.0.subscribe();
        loop {
            let asked = state.wait_for(|it| it.asked > it.answered).await.expect("it has the sender").asked;
            for _ in 0..READS_PER_CHECK {
                if self.read(etcd, name).await.is_ok() {
                    break;
                }
            }
            self.0.send_modify(|state| state.answered = asked);
        }
    }

    /// Returns what etcd has, and when that was written.
    pub(super) async fn read(
        &self,
        etcd: &Etcd,
        name: &str,
    ) -> Result<(Option<Milestone>, Revision), Hiccup> {
        let (mut entry, seen) = etcd.client.get::<Milestone>(&key(etcd, name)).await?;
        if let Some(entry) = entry.as_mut().filter(|it| it.value.is_before_format9()) {
            entry.value.beside_map = map_beside(etcd, entry.changed, seen).await?;
        }
        let (stored, changed) = entry.map(|entry| (entry.value, entry.changed)).unzip();
        self.0.send_modify(|state| {
            state.witnessed = stored.clone().filter(|it| !state.is_ours(it)).or(state.witnessed.take())
        });
        Ok((stored, changed.unwrap_or_default()))
    }

    pub(super) async fn keep(&self, etcd: &Etcd, name: &str, nodes: u32) -> Result<Infallible, Hiccup> {
        let (key, mut state) = (key(etcd, name), self.0.subscribe());
        loop {
            let (stored, changed) = self.read(etcd, name).await?;
            let is_news =
                |it: &State| it.witnessed == it.judged && it.reached.is_some() && it.reached != stored;
            let reached = state.wait_for(is_news).await.expect("the sender is in `self`").reached.clone();
            self.0.send_modify(|state| state.tried.extend(reached.clone()));
            if etcd.client.put_if(&[Guard::LastChanged(&key, changed)], &key, &reached, None).await? {
                self.0.send_modify(|state| (state.written, state.tried) = (reached, Vec::new()));
                tokio::time::sleep(SHORTEST_PAUSE.max(TURN * nodes)).await;
            }
        }
    }
}

/// The map that etcd had with a milestone from before format 9, which was `written` before the revision `seen`.
///
/// The first node to reach a restored etcd puts a later map there. So before that, it notes the one that it has found.
async fn map_beside(etcd: &Etcd, written: Revision, seen: Revision) -> Result<Option<MapWrite>, Hiccup> {
    let key = format!("{}-map", etcd.milestone_prefix.trim_end_matches('/'));
    loop {
        let (noted, _) = etcd.client.get::<(Option<MapWrite>, i64)>(&key).await?;
        let (noted, changed) = noted.map(|entry| (entry.value, entry.changed)).unzip();
        // Otherwise the earlier build has gone on since.
        if let Some((map, _)) = noted.filter(|&(_, as_of)| as_of >= written.0) {
            return Ok(map);
        }
        let stored = etcd.read_map().await?;
        let map = stored.as_ref().map(|it| it.map()).transpose()?.and_then(|map| map.writes().last());
        let unchanged = Guard::LastChanged(&key, changed.unwrap_or_default());
        if etcd.client.put_if(&[unchanged], &key, &(map, seen.0), None).await? {
            return Ok(map);
        }
    }
}

fn key(etcd: &Etcd, name: &str) -> String {
    format!("{}{name}", etcd.milestone_prefix)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use base64::prelude::{BASE64_STANDARD, Engine};
    use serde_json::{Value, json};
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;
    use unzoned_wire::disk::Claim;

    use super::super::client::Client;
    use super::super::packing::pack;
    use super::*;

    const fn milestone(write: u64, at_ms: i64) -> Milestone {
        let claim = Some(Claim { cells: BTreeMap::new(), earlier: Vec::new() });
        Milestone { lineage: 1, run: 2, write, claim, claim8: None, beside_map: None, at_ms }
    }

    const SENT: Milestone = milestone(3, 4);

    fn in_touch() -> Milestones {
        Milestones(watch::Sender::new(State { written: Some(SENT), ..State::default() }))
    }

    #[tokio::test]
    async fn a_check_lasts_until_the_node_has_judged_what_etcd_had() {
        let milestones = in_touch();
        let mut check = std::pin::pin!(milestones.check());
        assert!(timeout(Duration::ZERO, &mut check).await.is_err());
        let forgotten = Some(Milestone { write: 9, ..SENT });
        milestones.0.send_modify(|state| (state.witnessed, state.answered) = (forgotten, state.asked));
        assert!(timeout(Duration::ZERO, &mut check).await.is_err());
        milestones.exchange(|_| Ok::<_, ()>(Some(SENT))).unwrap();
        check.await;
    }

    #[tokio::test]
    async fn a_silent_etcd_holds_up_one_check_and_not_the_next() {
        let milestones = in_touch();
        milestones.check().await;
        milestones.check().await;
        assert_eq!(milestones.0.borrow().asked, 1);
    }

    /// Answers one call as etcd, or hangs up.
    async fn answer(port: &TcpListener, method: &str, reply: Option<Value>) {
        let mut stream = BufReader::new(port.accept().await.unwrap().0);
        let mut request = Vec::new();
        stream.read_until(b'{', &mut request).await.unwrap();
        assert!(request.starts_with(format!("POST /v3/{method} ").as_bytes()));
        let Some(reply) = reply else { return };
        stream
            .write_all(format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{reply}").as_bytes())
            .await
            .unwrap();
        stream.shutdown().await.unwrap();
        drop(stream.read_to_end(&mut request).await);
    }

    /// A process has read etcd, and its write of [`NEXT`] gets this reply. What it takes for another's when etcd then has `stored`.
    async fn witnessed_after(reply: Option<Value>, stored: Milestone) -> Option<Milestone> {
        let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&[port.local_addr().unwrap().to_string()], None).unwrap();
        let (etcd, milestones) = (Etcd::new(client, ""), in_touch());
        milestones.exchange(|_| Ok::<_, ()>(Some(NEXT))).unwrap();
        let listing = |it: Milestone| Some(json!({"kvs": [{"value": BASE64_STANDARD.encode(pack(&it))}]}));
        let script = async {
            answer(&port, "kv/range", listing(SENT)).await;
            answer(&port, "kv/txn", reply).await;
            answer(&port, "kv/range", listing(stored)).await;
            milestones.exchange(|_| Ok::<_, ()>(Some(Milestone { write: 10, ..NEXT }))).unwrap();
            // It either waits to have that judged, or writes again.
            let mut state = milestones.0.subscribe();
            tokio::select! {
                _ = state.wait_for(|it| it.witnessed.is_some()) => {}
                _ = port.accept() => {}
            }
        };
        let keep = async {
            loop {
                drop(milestones.keep(&etcd, "n1", 3).await);
            }
        };
        tokio::select! {
            () = script => milestones.0.borrow().witnessed.clone(),
            never = keep => never,
        }
    }

    const NEXT: Milestone = milestone(9, 50);
    const FORGOTTEN: Milestone = milestone(8, 20);

    #[tokio::test]
    async fn a_forgotten_milestone_does_not_pass_for_one_that_was_refused() {
        assert_eq!(witnessed_after(Some(json!({})), FORGOTTEN).await, Some(FORGOTTEN));
    }

    /// A resumed process finds its connections to etcd dead, so this is what becomes of its first write.
    #[tokio::test]
    async fn a_forgotten_milestone_does_not_pass_for_one_that_got_no_answer() {
        assert_eq!(witnessed_after(None, FORGOTTEN).await, Some(FORGOTTEN));
    }

    #[tokio::test]
    async fn a_milestone_that_got_no_answer_is_known_again_if_etcd_took_it() {
        assert_eq!(witnessed_after(None, NEXT).await, None);
    }
}
