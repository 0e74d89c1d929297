//! A connection's stream, which any thread may write to if it need not wait.
//!
//! Waking the link's thread for each entry and each acknowledgement would put two more threads on a commit's
//! way. So a sender makes the write itself, and leaves to the link only what the socket would not take.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use super::outbox::Outbox;
use super::stream::Stream;

pub struct Wire {
    /// Held for one system call at a time, which never blocks.
    state: Mutex<State>,
    /// Something was written that no receipt has followed.
    is_owed: AtomicBool,
    incurred: Notify,
    /// A sender has begun a write that it could not finish.
    left_over: Notify,
}

struct State {
    stream: Stream,
    /// What remains of the write that is under way. Even with nothing left, TLS may still hold some of it.
    unsent: Option<VecDeque<Bytes>>,
    /// What a sender met, for the link to report.
    failure: Option<io::Error>,
}

impl Wire {
    pub fn new(stream: Stream) -> Wire {
        let (is_owed, incurred, left_over) = Default::default();
        Wire {
            state: Mutex::new(State { stream, unsent: None, failure: None }),
            is_owed,
            incurred,
            left_over,
        }
    }

    pub fn with_stream<T>(&self, look: impl FnOnce(&Stream) -> T) -> T {
        look(&self.state.lock().stream)
    }

    /// Makes one write from the outbox on the caller's thread, unless another is under way.
    pub fn try_write(&self, outbox: &Outbox) {
        let Some(mut state) = self.state.try_lock() else { return };
        // Polling a write that the link waits for would take the place of its waker.
        if !self.begin(&mut state, outbox) {
            return;
        }
        match state.poll_finish(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(())) => return,
            Poll::Ready(Err(error)) => state.failure = Some(error),
            Poll::Pending => {}
        }
        self.left_over.notify_one();
    }

    /// Takes one write from the outbox, for [`Wire::finish_write`], unless another is under way.
    pub fn begin_write(&self, outbox: &Outbox) {
        self.begin(&mut self.state.lock(), outbox);
    }

    fn begin(&self, state: &mut State, outbox: &Outbox) -> bool {
        if state.unsent.is_some() || outbox.is_empty() {
            return false;
        }
        state.unsent = Some(outbox.take());
        if !self.is_owed.swap(true, Relaxed) {
            self.incurred.notify_one();
        }
        true
    }

    pub async fn finish_write(&self) -> io::Result<()> {
        std::future::poll_fn(|cx| self.state.lock().poll_finish(cx)).await
    }

    /// Returns when a sender has left a write to be finished.
    pub async fn left_over(&self) {
        self.left_over.notified().await;
    }

    /// Returns once a receipt is owed.
    pub async fn debt(&self) {
        while !self.is_owed.load(Relaxed) {
            self.incurred.notified().await;
        }
    }

    /// Waits for a receipt. False if the receiver hangs up instead.
    pub async fn receipt(&self) -> io::Result<bool> {
        std::future::poll_fn(|cx| {
            let (mut state, mut receipts) = (self.state.lock(), [0; 64]);
            let mut receipts = ReadBuf::new(&mut receipts);
            ready!(Pin::new(&mut state.stream).poll_read(cx, &mut receipts))?;
            self.is_owed.store(state.unsent.is_some(), Relaxed);
            Poll::Ready(Ok(!receipts.filled().is_empty()))
        })
        .await
    }
}

impl State {
    fn poll_finish(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.failure.take().map_or(Ok(()), Err)?;
        let Some(unsent) = &mut self.unsent else { return Poll::Ready(Ok(())) };
        unzoned_control::generation::check();
        while !unsent.is_empty() {
            let stream = Pin::new(&mut self.stream);
            // A vectored write takes the long way, through the layer for files.
            let mut written = ready!(match unsent.len() {
                1 => stream.poll_write(cx, &unsent[0]),
                _ =>
                    stream.poll_write_vectored(cx, &Vec::from_iter(unsent.iter().map(|it| IoSlice::new(it)))),
            })?;
            if written == 0 {
                return Poll::Ready(Err(ErrorKind::WriteZero.into()));
            }
            while let Some(piece) = unsent.pop_front_if(|piece| piece.len() <= written) {
                written -= piece.len();
            }
            unsent.front_mut().into_iter().for_each(|piece| piece.advance(written));
        }
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        self.unsent = None;
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests;
