//! The network between nodes, and to etcd: TCP proxies that can be told to spoil any link.
//!
//! A link is the connections that one node makes to another. A node sends only on connections that it
//! made, so cutting a link and not its reverse is a one-way partition. Players connect directly.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// What is wrong with a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// Nothing passes, and nobody is told. What was sent arrives when the link heals, however stale.
    BlackHole,
    /// Connections are closed as soon as they are used.
    Reset,
    /// Each piece is held for this long.
    Slow(Duration),
}

/// From whom, and to whom.
pub type Link = (IpAddr, IpAddr);
type Troubles = HashMap<Link, Trouble>;

#[derive(Default)]
pub struct Network(watch::Sender<Troubles>);

impl Network {
    /// From when this returns, nothing more is taken onto a link that it cuts.
    pub fn spoil(&self, links: &[Link], trouble: Trouble) {
        self.0.send_modify(|troubles| troubles.extend(links.iter().map(|&link| (link, trouble))));
    }

    pub fn heal(&self, links: &[Link]) {
        self.0.send_modify(|troubles| troubles.retain(|link, _| !links.contains(link)));
    }

    /// Passes connections on to `target`, for as long as the future is polled.
    pub fn proxy(&self, listener: TcpListener, target: SocketAddr) -> impl Future<Output = ()> + use<> {
        let troubles = self.0.subscribe();
        async move {
            let mut connections = JoinSet::new();
            loop {
                while connections.try_join_next().is_some() {}
                let Ok((caller, from)) = listener.accept().await else { continue };
                let gate = Gate { link: (from.ip(), target.ip()), troubles: troubles.clone() };
                connections.spawn(carry(caller, target, gate));
            }
        }
    }
}

#[derive(Clone)]
struct Gate {
    link: Link,
    troubles: watch::Receiver<Troubles>,
}

impl Gate {
    async fn pass(&mut self) -> io::Result<()> {
        let link = self.link;
        let open = self.troubles.wait_for(|troubles| troubles.get(&link) != Some(&Trouble::BlackHole));
        let trouble = open.await.map_err(io::Error::other)?.get(&link).copied();
        match trouble {
            Some(Trouble::Reset) => return Err(io::ErrorKind::ConnectionReset.into()),
            Some(Trouble::Slow(delay)) => tokio::time::sleep(delay).await,
            Some(Trouble::BlackHole) | None => {}
        }
        Ok(())
    }
}

async fn carry(mut caller: TcpStream, target: SocketAddr, mut gate: Gate) -> io::Result<()> {
    gate.pass().await?;
    let mut called = TcpStream::connect(target).await?;
    caller.set_nodelay(true).and(called.set_nodelay(true))?;
    let ((from_caller, to_caller), (from_called, to_called)) = (caller.split(), called.split());
    // Neither half waits for the other to fail, so what a dead caller last said is still delivered.
    let (there, back) =
        tokio::join!(pump(from_caller, to_called, gate.clone()), pump(from_called, to_caller, gate));
    there.and(back)
}

async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, mut gate: Gate) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        let length = from.read(&mut buffer).await.unwrap_or(0);
        if gate.pass().await.is_err() || length == 0 || to.write_all(&buffer[..length]).await.is_err() {
            return to.shutdown().await;
        }
    }
}
