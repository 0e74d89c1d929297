//! The sending end of one connection: it empties the outbox, and notices when receipts stop coming.
//!
//! Silence is judged twice. After a fifth of a second the connection is *in doubt*: nothing more is written to
//! it, and its link looks for a better one. That loses nothing if the receiver was only busy, so it can be done
//! early. Only after a second and a half is the connection given up with nothing to take its place.

use std::convert::Infallible;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::sleep;
use unzoned_cell::NodeId;

use super::inbound::RECEIPT_DELAY;
use super::outbox::Outbox;
use super::stream::{self, Lock, Stream};
use super::wire::Wire;

/// Silence is counted in waits of this length, so that a pause of our own is only one of them.
const WAIT: Duration = Duration::from_millis(50);
const DOUBT_AFTER: Duration = Duration::from_millis(200);
/// Doubt comes later by as much as recent receipts were late, up to this. So a distant node is not doubted
/// again and again. The first receipt may be that late in any case, since the receiver asks etcd before it reads.
const MAX_LATENESS: Duration = Duration::from_millis(300);
const DEAD_AFTER: Duration = Duration::from_millis(1500);

/// True while a connection is in doubt.
pub type Doubt = watch::Sender<bool>;

pub struct Connection {
    wire: Arc<Wire>,
    pub relay: Option<NodeId>,
    /// Kept open until this one has had a receipt. Before that, the receiver would take its end for a crash.
    predecessor: Option<Box<Connection>>,
}

impl Connection {
    pub fn new(stream: Stream, relay: Option<NodeId>) -> Connection {
        Connection { wire: Arc::new(Wire::new(stream)), relay, predecessor: None }
    }

    pub fn replacing(mut self, mut predecessor: Connection) -> Connection {
        predecessor.predecessor = None;
        self.predecessor = Some(predecessor.into());
        self
    }

    /// Returns why the connection ended. If it is cancelled instead, it may have written half a frame.
    ///
    /// At each receipt, `on_losses` is told how many packets have been sent since the last, how many of them were lost, and
    /// for how long they queue in the network.
    pub async fn carry(
        &mut self,
        outbox: &Outbox,
        lock: &Lock,
        doubt: &Doubt,
        on_losses: impl Fn(u32, u32, Duration),
    ) -> anyhow::Error {
        let mut tally = (0, 0);
        let on_receipt = || {
            self.predecessor = None;
            let (sent, lost, queued) = self.wire.with_stream(|stream| sent_and_lost(stream.socket()));
            let before = std::mem::replace(&mut tally, (sent, lost));
            on_losses(sent.wrapping_sub(before.0), lost.saturating_sub(before.1), queued);
        };
        let distrust = self.wire.with_stream(|stream| lock.distrust(stream));
        let _lent = outbox.lend(self.wire.clone(), doubt.subscribe());
        let Err(error) = tokio::select! {
            ended = write(&self.wire, outbox, doubt) => ended,
            ended = expect_receipts(&self.wire, doubt, on_receipt) => ended,
            error = distrust => Err(error),
        };
        stream::plainly(error)
    }
}

impl Drop for Connection {
    /// A reset, so that the kernel stops trying to deliver stale packets.
    fn drop(&mut self) {
        let reset =
            |stream: &Stream| socket2::SockRef::from(stream.socket()).set_linger(Some(Duration::ZERO));
        drop(self.wire.with_stream(reset));
    }
}

/// The socket's packets so far, and those that it had to send again. One that turns out to have arrived twice was not lost.
/// And how much longer its round trip is than the quickest.
#[allow(unsafe_code, reason = "no library that we use wraps TCP_INFO")]
fn sent_and_lost(socket: &TcpStream) -> (u32, u32, Duration) {
    // In Linux's `tcp_info`, which only ever grows at its end. `libc` has only its beginning.
    const RTT_US: usize = 17;
    const TOTAL_RETRANS: usize = 25;
    const SEGS_OUT: usize = 34;
    const MIN_RTT_US: usize = 37;
    const DSACK_DUPS: usize = 54;
    let mut info = [0u32; DSACK_DUPS + 1];
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the socket is open, and the kernel writes at most `length` bytes. If it fails, nothing counts as lost.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    let queued = Duration::from_micros(info[RTT_US].saturating_sub(info[MIN_RTT_US]).into());
    (info[SEGS_OUT], info[TOTAL_RETRANS].saturating_sub(info[DSACK_DUPS]), queued)
}

async fn write(wire: &Wire, outbox: &Outbox, doubt: &Doubt) -> anyhow::Result<Infallible> {
    let mut doubt = doubt.subscribe();
    loop {
        let turn = async {
            outbox.wait().await;
            // Whoever lost a packet is about to send it again, and will wait twice as long if that is lost too.
            doubt.wait_for(|is_in_doubt| !is_in_doubt).await.map(drop)
        };
        tokio::select! {
            // Even in doubt: half a TLS record earns no receipt.
            () = wire.left_over() => {}
            turn = turn => turn.map(|()| wire.begin_write(outbox))?,
        }
        wire.finish_write().await?;
    }
}

async fn expect_receipts(
    wire: &Wire,
    doubt: &Doubt,
    mut on_receipt: impl FnMut(),
) -> anyhow::Result<Infallible> {
    let (mut silence, mut lateness) = (Duration::ZERO, None);
    loop {
        let wait = async {
            wire.debt().await;
            sleep(WAIT).await;
        };
        tokio::select! {
            biased;
            receipt = wire.receipt() => {
                ensure!(receipt?, "it hung up");
                on_receipt();
                let remembered = lateness.unwrap_or(Duration::ZERO) * 7 / 8;
                lateness = Some(silence.saturating_sub(RECEIPT_DELAY).clamp(remembered, MAX_LATENESS));
                silence = Duration::ZERO;
            }
            () = wait => silence += WAIT,
        }
        ensure!(silence < DEAD_AFTER, "it has gone silent");
        // Whole waits, or the last trace of an old delay would cost one more.
        let is_in_doubt = silence + WAIT > DOUBT_AFTER + lateness.unwrap_or(MAX_LATENESS);
        doubt.send_if_modified(|was| std::mem::replace(was, is_in_doubt) != is_in_doubt);
    }
}
