//! One connection of a session, from the moment that it is asked for, with the lookout's view of its node.

use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::time::Instant;
use unzoned_protocol::{ClientMessage, ServerMessage};

use crate::Options;
use crate::keep_alive::{KeepAlive, Step};
use crate::link::{Failure, Link};
use crate::lookout::Visit;

/// A frame that takes longer than this to arrive is holding up whatever is behind it.
const SLOW_FRAME: Duration = Duration::from_millis(500);

pub(crate) struct Wire {
    pub visit: Visit,
    state: State,
    /// When the first bytes came of a frame that is not whole yet.
    frame_since: Option<Instant>,
}

enum State {
    Connecting { link: BoxFuture<'static, Result<Link, Failure>>, since: Instant, silence: Duration },
    Up(Link, KeepAlive),
}

pub(crate) enum Input {
    Connected,
    Message(ServerMessage),
    SignOfLife,
    /// More of a frame that is slow to arrive.
    Progress,
}

impl Wire {
    pub fn connect(cx: &Context<'_>, url: &str, options: &Options) -> Wire {
        let Options { encoding, bind, lookout, trust, .. } = options;
        let link = Box::pin(Link::connect(url.into(), *encoding, *bind, trust.clone()));
        Wire {
            visit: lookout.visit(url, cx.waker()),
            state: State::Connecting {
                link,
                since: Instant::now(),
                silence: options.timeouts.workable().silence,
            },
            frame_since: None,
        }
    }

    pub fn send(&mut self, message: &ClientMessage) {
        if let State::Up(link, _) = &mut self.state {
            link.send(message);
        }
    }

    /// True if the lookout wanted a ping, which is now to be written.
    pub fn ping_if_asked(&mut self) -> bool {
        let State::Up(link, _) = &mut self.state else { return false };
        self.visit.takes_ping().then(|| link.ping()).is_some()
    }

    /// A ping that it returns is now to be written. Tasks have their own deadlines, and may hold a ping up.
    pub fn keep_alive(&mut self, now: Duration, has_tasks: bool) -> Option<Step> {
        let State::Up(link, keep_alive) = &mut self.state else { return None };
        if has_tasks {
            keep_alive.start_afresh();
        }
        let step = keep_alive.poll(now);
        if let Some(Step::Ping) = step {
            link.ping();
        }
        step
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let State::Up(_, keep_alive) = &self.state else { return None };
        Some(keep_alive.wake_at())
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Input, Failure>> {
        let input = match &mut self.state {
            State::Connecting { link, since, silence } => {
                let link = ready!(link.as_mut().poll(cx))?;
                self.visit.connected(since.elapsed());
                // The handshake shows how slow the link is.
                self.state = State::Up(link, KeepAlive::new(*silence + since.elapsed()));
                Input::Connected
            }
            State::Up(link, _) => match (link.poll(cx)?, link.take_has_read()) {
                (Poll::Ready(message), _) => {
                    self.frame_since = None;
                    message.map_or(Input::SignOfLife, Input::Message)
                }
                (Poll::Pending, true) => {
                    let is_slow = self.frame_since.get_or_insert_with(Instant::now).elapsed() >= SLOW_FRAME;
                    if is_slow { Input::Progress } else { Input::SignOfLife }
                }
                (Poll::Pending, false) => return Poll::Pending,
            },
        };
        self.visit.heard();
        if let State::Up(_, keep_alive) = &mut self.state {
            keep_alive.start_afresh();
        }
        Poll::Ready(Ok(input))
    }
}
