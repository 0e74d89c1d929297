//! The node's own sessions, through which it sends tasks. They have a gateway and a thread to themselves, and no sockets.
//!
//! A session that loses its connection is never resumed, since its cell may be gone for good. The next task opens another.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use mio::{Events, Poll};
use tokio::sync::oneshot;
use unzoned_cell::Now;
use unzoned_cell::request::Identity;
use unzoned_client::session::{Action, Session};
use unzoned_client::{Answer, Call, Timeouts};
use unzoned_gateway::{Authenticator, ConnectionId, Gateway, Output, ToClient, Verdict};

use super::mailbox::{Mail, Mailbox};
use crate::clock;
use crate::peers::Sender;
use crate::router::Router;

type Job = (u32, Call, oneshot::Sender<Answer>);

/// For any thread.
#[derive(Clone)]
pub struct Inside {
    jobs: mpsc::Sender<Job>,
    mailbox: Arc<Mailbox>,
}

/// Takes each token for an operator's account. No connection from outside reaches its gateway.
pub struct OwnTokens;

impl Authenticator for OwnTokens {
    fn authenticate(&self, _: ConnectionId, token: &str) -> Option<Verdict> {
        Some(Ok(Identity { account: token.into(), operator: true }))
    }
}

struct Driver {
    account: &'static str,
    gateway: Gateway,
    lanes: BTreeMap<u32, Lane>,
    last_id: u64,
}

struct Lane {
    session: Session,
    connection: Option<ConnectionId>,
    waiting: VecDeque<oneshot::Sender<Answer>>,
}

impl Inside {
    /// With its thread's work. `gateway` and `poll` are those of the router's last mailbox.
    pub fn new(
        account: &'static str,
        gateway: Gateway,
        poll: Poll,
        router: Arc<Router>,
    ) -> (Inside, impl FnOnce() -> anyhow::Result<()>) {
        let (jobs, queued) = mpsc::channel();
        let mailbox = router.gateways.last().expect("a node has gateways").clone();
        let driver = Driver { account, gateway, lanes: BTreeMap::new(), last_id: 0 };
        (Inside { jobs, mailbox: mailbox.clone() }, move || driver.run(poll, &mailbox, &queued, &router))
    }

    /// Each lane is a session, opened at its first task. `None` if it has been lost, so the task may or may not have run.
    pub async fn send(&self, lane: u32, call: Call) -> Option<Answer> {
        let (waiter, answer) = oneshot::channel();
        self.jobs.send((lane, call, waiter)).ok()?;
        self.mailbox.wake();
        answer.await.ok()
    }
}

impl Driver {
    fn run(
        mut self,
        mut poll: Poll,
        mailbox: &Mailbox,
        jobs: &mpsc::Receiver<Job>,
        router: &Router,
    ) -> anyhow::Result<()> {
        let (mut events, mut mail, mut output) = (Events::with_capacity(1), Vec::new(), Output::default());
        loop {
            let now = clock::now();
            mailbox.take(&mut mail);
            for mail in mail.drain(..) {
                match mail {
                    Mail::Responses(responses) => self.gateway.handle_responses(now, responses),
                    Mail::News(news) => self.gateway.handle_news(now, news),
                    Mail::Layout(layout) => self.gateway.set_layout(layout),
                    _ => {}
                }
            }
            jobs.try_iter().for_each(|job| self.submit(job));
            self.act(now);
            let gateway_at = self.gateway.poll(now, &mut output).map(|at| Duration::from_micros(at.0));
            router.send(&mut output.packets.drain(..).map(Into::into).collect(), Sender::Other);
            if output.clients.is_empty() && mailbox.doze() {
                let wake_at =
                    self.lanes.values().filter_map(|lane| lane.session.wake_at()).chain(gateway_at).min();
                match poll.poll(&mut events, wake_at.map(|at| at.saturating_sub(since_start(now)))) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    polled => polled?,
                }
            }
            output.clients.drain(..).for_each(|(id, what)| self.deliver(now, id, what));
        }
    }

    fn submit(&mut self, (lane, call, waiter): Job) {
        let lane = self.lanes.entry(lane).or_insert_with(|| {
            let session = Session::new(self.account.into(), Timeouts::default(), rand::random());
            Lane { session, connection: None, waiting: VecDeque::new() }
        });
        lane.session.submit(call);
        lane.waiting.push_back(waiter);
    }

    fn act(&mut self, now: Now) {
        self.lanes.retain(|_, lane| {
            lane.session.handle_sign_of_life(since_start(now));
            while let Some(action) = lane.session.poll(since_start(now)) {
                match (action, lane.connection) {
                    (Action::Connect, _) => {
                        self.last_id += 1;
                        self.gateway
                            .handle_connected(now, *lane.connection.insert(ConnectionId(self.last_id)));
                        lane.session.handle_connected(since_start(now));
                    }
                    (Action::Send(message), Some(id)) => self.gateway.handle_message(now, id, message),
                    (Action::Answer { answer, .. }, _) => {
                        _ = lane.waiting.pop_front().map(|it| it.send(answer))
                    }
                    (Action::Disconnect | Action::End(_), connection) => {
                        connection.into_iter().for_each(|id| self.gateway.handle_disconnected(now, id));
                        return false;
                    }
                    _ => {}
                }
            }
            true
        });
    }

    fn deliver(&mut self, now: Now, id: ConnectionId, what: ToClient) {
        let Some(lane) = self.lanes.values_mut().find(|lane| lane.connection == Some(id)) else { return };
        match what {
            ToClient::Message(message) => lane.session.handle_message(since_start(now), message),
            ToClient::Close => self.lanes.retain(|_, lane| lane.connection != Some(id)),
        }
    }
}

fn since_start(now: Now) -> Duration {
    Duration::from_micros(now.time.0)
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;
    use unzoned_cell::{GatewayId, Layout, NodeId, Time};

    use super::*;

    #[test]
    fn a_session_whose_cell_never_answers_is_given_up_and_its_tasks_are_told() {
        let (node, account) = (NodeId(0), "operator##test");
        let (id, layout) =
            (GatewayId { node, shard: 0 }, Layout::founded(vec![node], vec![vec![node]], true));
        let gateway = Gateway::new(id, Default::default(), Arc::new(layout), Box::new(OwnTokens), 1);
        let mut driver = Driver { account, gateway, lanes: BTreeMap::new(), last_id: 0 };
        let (waiter, mut answer) = oneshot::channel();
        driver.submit((0, Call::new("task", &()).unwrap(), waiter));
        let mut output = Output::default();
        for us in (0..30_000_000).step_by(100_000) {
            let now = Now { time: Time(us), wall_us: us };
            driver.act(now);
            driver.gateway.poll(now, &mut output);
            output.clients.drain(..).for_each(|(id, what)| driver.deliver(now, id, what));
        }
        assert_eq!((answer.try_recv(), driver.lanes.len()), (Err(TryRecvError::Closed), 0));
    }
}
