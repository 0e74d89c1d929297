//! Who this node is to the others: all that goes into the two handshakes of a link.

use std::sync::Arc;

use anyhow::Context;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tracing::debug;
use unzoned_cell::NodeId;
use unzoned_control::{Build, ClusterMap};

use super::copies::CopyGuard;
use super::frame::Kind;
use super::hello::{self, Accord, Call, Card};
use super::namesakes::Claim;
use super::stream::{self, Lock, Stream};

pub struct Caller {
    pub id: NodeId,
    pub build: Build,
    pub lock: Lock,
    pub guard: Option<CopyGuard>,
    pub maps: watch::Receiver<Arc<ClusterMap>>,
}

impl Caller {
    pub fn map(&self) -> Arc<ClusterMap> {
        self.maps.borrow().clone()
    }

    pub fn card(&self) -> Card {
        Card::new(&self.map(), &self.build).guarded_by(self.guard.clone())
    }

    /// A link to `to`, ready for frames.
    pub async fn call(&self, to: NodeId, relay: Option<NodeId>) -> anyhow::Result<Stream> {
        let mut socket = self.dial(relay.unwrap_or(to)).await?;
        if relay.is_some() {
            socket = self.introduce(socket, Kind::Relay, to).await?.into_socket();
        }
        self.introduce(socket, Kind::Hello, to).await
    }

    pub async fn answer(&self, socket: TcpStream) -> anyhow::Result<(Stream, Call, Accord)> {
        let mut stream = self.lock.answer(socket).await.map_err(stream::plainly)?;
        let (call, accord) =
            hello::hear(&mut stream, &self.card(), self.id).await.map_err(stream::plainly)?;
        Ok((stream, call, accord))
    }

    pub(super) fn claim_of(&self, caller: NodeId, accord: Accord) -> Claim {
        let both = self.guard.as_ref().zip(accord.process);
        both.map_or(Claim::Uncontested, |(guard, process)| guard.namesakes.judge(caller, process))
    }

    /// A connection to a node's peer port, on which nothing has been said.
    pub async fn dial(&self, node: NodeId) -> anyhow::Result<TcpStream> {
        let map = self.map();
        let member = map.member(node).context("it is not in this node's cluster map")?;
        let socket =
            unzoned_client::dial::any(tokio::net::lookup_host(&member.profile.peer).await?, None).await?;
        socket.set_nodelay(true)?;
        // The backlog must stay in the sender's outbox, where heartbeats can overtake it.
        #[cfg(target_os = "linux")]
        drop(socket2::SockRef::from(&socket).set_tcp_notsent_lowat(256 << 10));
        Ok(socket)
    }

    async fn introduce(&self, socket: TcpStream, kind: Kind, to: NodeId) -> anyhow::Result<Stream> {
        let mut stream = self.lock.call(socket).await?;
        let said = hello::say(&mut stream, kind, &self.card(), Call { from: self.id, to }).await;
        let Accord { wire, process, .. } = said.map_err(stream::plainly)?;
        if let (Kind::Hello, Some(guard), Some(process)) = (kind, &self.guard, process) {
            guard.namesakes.note_answer(to, process);
        }
        debug!(%to, ?kind, wire, "shook hands");
        Ok(stream)
    }
}

#[cfg(test)]
mod tests;
