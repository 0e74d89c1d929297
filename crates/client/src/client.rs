//! The handle that a program holds, and the session's own tokio task, which polls its `driver`.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use futures_channel::mpsc;
use futures_util::StreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use smol_str::SmolStr;
use tokio::sync::oneshot;
use unzoned_protocol::ClientMessage;

use crate::call::check;
use crate::driver::{Driver, IDLE, Submission, Waiter, Wish};
use crate::watch::Interest;
use crate::{Answer, Call, Delivery, Encoding, Error, Options, Reply, Seq, Sight, Watch};

/// One session. Clones share it. It ends once the last is dropped and nobody waits for an answer.
#[derive(Clone, Debug)]
pub struct Client {
    session: Arc<str>,
    opened_at: usize,
    /// Not tokio's channels, which touch more memory: with thousands of sessions, all of it is cold (journal 158).
    calls: mpsc::UnboundedSender<Submission>,
    wishes: mpsc::UnboundedSender<Wish>,
    shared: Arc<Shared>,
}

/// What a session's task and its handles both see.
#[derive(Debug)]
struct Shared {
    encoding: Encoding,
    max_backlog: usize,
    unanswered: Arc<AtomicUsize>,
    ending: OnceLock<Error>,
}

impl Shared {
    /// Why the task has stopped.
    fn ending(&self) -> Error {
        self.ending.get().cloned().unwrap_or_else(Error::shut_down)
    }
}

/// The other ends of a client's channels.
struct Orders {
    calls: mpsc::UnboundedReceiver<Submission>,
    wishes: mpsc::UnboundedReceiver<Wish>,
}

/// What the listener given to [`Client::open_with`] or [`Group::poll`](crate::Group::poll) is told.
#[derive(Clone, Debug)]
pub enum Event {
    /// A task given to [`Client::submit`] has its final answer. These come in the order of submission, except that
    /// a task which is given up before it was sent is answered at once, with a `seq` of 0.
    Answered { tag: u64, seq: Seq, answer: Answer, received_at: Instant },
    /// The session ended before this submitted task was answered. It may or may not have committed.
    Unanswered { tag: u64, error: Error },
    /// Something has come from the inbox or a channel, as [`Options::listen`] asked. Each comes once, in
    /// order, whatever happens to the connection.
    Delivered { delivery: Delivery, received_at: Instant },
    /// Of an object given to [`Client::follow`]. After an error, nothing more comes of it.
    Changed { key: SmolStr, sight: Sight, received_at: Instant },
    /// A node said `busy`. The client sends the task again by itself.
    Busy { seq: Seq },
    /// The session has been resumed on a new connection, to this one of [`Options::urls`].
    Resumed { node: usize },
    /// The session has followed a hint to this one of [`Options::moves_to`], and lost no connection.
    Moved { node: usize },
}

impl Client {
    /// Opens a new session.
    pub async fn open(options: Options) -> Result<Client, Error> {
        Client::open_with(options, |_| {}).await
    }

    /// Opens a new session whose events go to `listener`. It is called on the session's tokio task, so it
    /// must not block.
    pub async fn open_with(
        options: Options,
        listener: impl FnMut(Event) + Send + 'static,
    ) -> Result<Client, Error> {
        let (calls, submitted) = mpsc::unbounded();
        let (wishes, wished) = mpsc::unbounded();
        let (Options { encoding, max_backlog, .. }, (unanswered, ending)) = (&options, Default::default());
        let shared = Arc::new(Shared { encoding: *encoding, max_backlog: *max_backlog, unanswered, ending });
        let (driver, opening) = Driver::new(options, shared.unanswered.clone())?;
        tokio::spawn(Orders { calls: submitted, wishes: wished }.serve(
            driver.into(),
            shared.clone(),
            listener,
        ));
        let (session, opened_at) = opening.await?;
        Ok(Client { session, opened_at, calls, wishes, shared })
    }

    /// The session's name, which the game's hooks are given too.
    pub fn session(&self) -> &str {
        &self.session
    }

    /// The one of [`Options::urls`] that the session was opened at.
    pub fn opened_at(&self) -> usize {
        self.opened_at
    }

    /// Sends a task at once, whether or not the future is awaited, so that calls can be pipelined.
    pub fn call<R: DeserializeOwned + Serialize, A: Serialize + ?Sized>(
        &self,
        name: &str,
        args: &A,
    ) -> impl Future<Output = Result<R, Error>> + Send + use<R, A> {
        let sent = Call::new(name, args).map(|call| self.send(call));
        async move { sent?.await?.decode() }
    }

    /// As [`Client::call`], for a task with an id or with arguments that are already encoded.
    pub fn send(&self, call: Call) -> impl Future<Output = Result<Reply, Error>> + Send + use<> {
        let (waiter, answer) = oneshot::channel();
        let queued = self.queue(call, Waiter::Future(waiter));
        let shared = self.shared.clone();
        async move {
            queued?;
            Ok(answer.await.map_err(|_| shared.ending())??)
        }
    }

    /// Sends a task whose answer goes to the listener, with `tag`. On an error, it was not sent.
    pub fn submit(&self, call: Call, tag: u64) -> Result<(), Error> {
        self.queue(call, Waiter::Listener { tag })
    }

    /// Ends the session for good, after the tasks that have been sent. Merely to drop the client leaves the
    /// session to expire. If the game's `on_leave` has to wait, this fails with the code `refused`, and need not
    /// be repeated.
    pub async fn log_out(&self) -> Result<(), Error> {
        let (until_the_end, ended) = oneshot::channel();
        _ = self.wishes.unbounded_send(Wish::LogOut(until_the_end));
        _ = ended.await;
        match self.shared.ending() {
            Error::LoggedOut => Ok(()),
            other => Err(other),
        }
    }

    /// Gives the client a fresh token for the same account. Do so before the old one expires, or the session
    /// cannot be resumed.
    pub fn set_token(&self, token: impl Into<String>) -> Result<(), Error> {
        let token = token.into();
        check(
            self.shared.encoding,
            &ClientMessage::Open { token: token.clone(), moves: false, confirms: false },
        )?;
        self.wishes.unbounded_send(Wish::UseToken(token)).map_err(|_| self.shared.ending())
    }

    /// Watches the object with this key, such as `ship/7`.
    pub fn watch(&self, key: &str) -> Result<Watch, Error> {
        Watch::start(self, key)
    }

    /// Watches what the live query with this name replies. `args` are as for [`Client::call`], but JSON must be able to carry them.
    pub fn live<R: DeserializeOwned + Serialize, A: Serialize + ?Sized>(
        &self,
        name: &str,
        args: &A,
    ) -> Result<crate::Live<R>, Error> {
        crate::Live::start(self, &crate::live_key(name, args)?)
    }

    /// Watches what the account sees of a space. A player may name only its own account.
    pub fn near(&self, space: &str, account: &str) -> Result<crate::Near, Error> {
        crate::Near::start(self, space, account)
    }

    /// Watches an object whose values go to the listener.
    pub fn follow(&self, key: &str) -> Result<(), Error> {
        self.wish(key, Interest::Listener(true))
    }

    /// Undoes [`Client::follow`].
    pub fn unfollow(&self, key: &str) -> Result<(), Error> {
        self.wish(key, Interest::Listener(false))
    }

    pub(crate) fn wish(&self, key: &str, interest: Interest) -> Result<(), Error> {
        check(self.shared.encoding, &ClientMessage::Watch { key: key.into() })?;
        self.wishes.unbounded_send(Wish::Watch(key.into(), interest)).map_err(|_| self.ending())
    }

    pub(crate) fn ending(&self) -> Error {
        self.shared.ending()
    }

    /// How many tasks are waiting for their answers.
    pub fn unanswered(&self) -> usize {
        self.shared.unanswered.load(Ordering::Relaxed)
    }

    fn queue(&self, call: Call, waiter: Waiter) -> Result<(), Error> {
        call.check(self.shared.encoding)?;
        let ahead = self.shared.unanswered.fetch_add(1, Ordering::Relaxed);
        let queued = if ahead >= self.shared.max_backlog {
            Err(Error::Backlog(ahead))
        } else {
            self.calls.unbounded_send(Submission::new(call, waiter)).map_err(|_| self.shared.ending())
        };
        queued.inspect_err(|_| _ = self.shared.unanswered.fetch_sub(1, Ordering::Relaxed))
    }
}

impl Orders {
    async fn serve(mut self, mut driver: Box<Driver>, shared: Arc<Shared>, mut listener: impl FnMut(Event)) {
        let mut alarm = pin!(tokio::time::sleep(IDLE));
        let ending = poll_fn(|cx| {
            let is_dropped = self.take(cx, &mut driver);
            loop {
                match driver.poll(cx, &mut listener) {
                    Err(error) => return Poll::Ready(error),
                    Ok(_) if is_dropped && !driver.is_awaited() => return Poll::Ready(Error::shut_down()),
                    // The alarm may be early, so that it need not be moved for every task.
                    Ok(at) if at < alarm.deadline() || alarm.is_elapsed() => alarm.as_mut().reset(at),
                    Ok(_) => {}
                }
                ready!(alarm.as_mut().poll(cx));
            }
        });
        let error = ending.await;
        shared.ending.get_or_init(|| error.clone());
        self.take_last_calls(&mut driver);
        // One may have been accepted just before that, and not be in the queue yet.
        while let Some(submission) = self.calls.next().await {
            driver.submit(submission);
        }
        driver.end(&error, &mut listener);
    }

    /// True once every handle has been dropped.
    fn take(&mut self, cx: &mut Context<'_>, driver: &mut Driver) -> bool {
        while let Poll::Ready(Some(wish)) = self.wishes.poll_next_unpin(cx) {
            if let Wish::LogOut(_) = wish {
                self.take_last_calls(driver);
            }
            driver.handle_wish(wish);
        }
        while let Poll::Ready(next) = self.calls.poll_next_unpin(cx) {
            let Some(submission) = next else { return true };
            driver.submit(submission);
        }
        false
    }

    fn take_last_calls(&mut self, driver: &mut Driver) {
        self.calls.close();
        while let Ok(submission) = self.calls.try_recv() {
            driver.submit(submission);
        }
    }
}
