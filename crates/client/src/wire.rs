//! One connection of a session, from the moment that it is asked for, with the lookout's view of its node.

use std::task::{Context, Poll, ready};

use futures_util::future::BoxFuture;
use tokio::time::Instant;
use unzoned_protocol::{ClientMessage, ServerMessage};

use crate::Options;
use crate::link::{Failure, Link};
use crate::lookout::Visit;

pub(crate) struct Wire {
    pub visit: Visit,
    state: State,
}

enum State {
    Connecting { link: BoxFuture<'static, Result<Link, Failure>>, since: Instant },
    Up(Box<Link>),
}

pub(crate) enum Input {
    Connected,
    Message(ServerMessage),
    SignOfLife,
}

impl Wire {
    pub fn connect(cx: &Context<'_>, url: &str, options: &Options) -> Wire {
        let Options { encoding, bind, lookout, trust, .. } = options;
        let link = Box::pin(Link::connect(url.into(), *encoding, *bind, trust.clone()));
        Wire {
            visit: lookout.visit(url, cx.waker()),
            state: State::Connecting { link, since: Instant::now() },
        }
    }

    pub fn send(&mut self, message: &ClientMessage) {
        if let State::Up(link) = &mut self.state {
            link.send(message);
        }
    }

    /// True if the lookout wanted a ping, which is now to be written.
    pub fn ping_if_asked(&mut self) -> bool {
        let State::Up(link) = &mut self.state else { return false };
        self.visit.takes_ping().then(|| link.ping()).is_some()
    }

    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<Input, Failure>> {
        let input = match &mut self.state {
            State::Connecting { link, since } => {
                let link = ready!(link.as_mut().poll(cx))?;
                self.visit.connected(since.elapsed());
                self.state = State::Up(Box::new(link));
                Input::Connected
            }
            State::Up(link) => ready!(link.poll(cx))?.map_or(Input::SignOfLife, Input::Message),
        };
        self.visit.heard();
        Poll::Ready(Ok(input))
    }
}
