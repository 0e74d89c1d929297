//! The handshake between nodes. It keeps out mistakes, not attackers: the peer port must be private.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use unzoned_cell::NodeId;
use unzoned_control::ClusterId;

use super::frame::{self, Kind, Reader};

/// Raise it with every change to how packets are encoded. [`Hello`] itself must never change.
const WIRE_VERSION: u32 = 3;
const MAX_BYTES: usize = 1024;
/// For connecting and the handshake together.
pub const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Hello {
    version: u32,
    cluster: ClusterId,
    from: NodeId,
    to: NodeId,
}

type Welcome = Result<(), String>;

/// Who is calling, and for whom. If that is not the node that was called, it is asked to be a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub from: NodeId,
    pub to: NodeId,
}

/// The sender's side. `kind` is [`Kind::Hello`] or [`Kind::Relay`].
pub async fn say(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    kind: Kind,
    cluster: ClusterId,
    Call { from, to }: Call,
) -> anyhow::Result<()> {
    stream.write_all(&frame::of(kind, &Hello { version: WIRE_VERSION, cluster, from, to })).await?;
    let (_, welcome) = read::<Welcome>(stream, &[Kind::Welcome]).await?;
    welcome.map_err(|reason| anyhow!("it refused: {reason}"))
}

/// The receiver's side. A call for another node is still to be answered, with [`answer`].
pub async fn hear(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    cluster: ClusterId,
    id: NodeId,
) -> anyhow::Result<Call> {
    let (kind, hello) = read::<Hello>(stream, &[Kind::Hello, Kind::Relay]).await?;
    let call = Call { from: hello.from, to: hello.to };
    let welcome: Welcome = if hello.version != WIRE_VERSION {
        Err(format!(
            "wire versions {} and {WIRE_VERSION} do not mix: run one build everywhere",
            hello.version
        ))
    } else if hello.cluster != cluster {
        Err(format!("a node of cluster {} called one of another: check --peer-advertise", hello.cluster))
    } else if hello.to == id && kind == Kind::Hello {
        Ok(())
    } else if hello.to != id && kind == Kind::Relay {
        return Ok(call);
    } else {
        Err(format!("a call for node {} reached node {id} by mistake: check --peer-advertise", hello.to))
    };
    answer(stream, &welcome).await?;
    welcome.map(|()| call).map_err(anyhow::Error::msg)
}

pub async fn answer(stream: &mut (impl AsyncWrite + Unpin), welcome: &Welcome) -> std::io::Result<()> {
    stream.write_all(&frame::of(Kind::Welcome, welcome)).await
}

/// Neither side sends more until it has its answer, so nothing is left in the reader.
async fn read<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    expected: &[Kind],
) -> anyhow::Result<(Kind, T)> {
    let mut reader = Reader::default();
    while reader.fill(stream).await? {
        if let Some((kind, body)) = reader.next(MAX_BYTES)? {
            ensure!(expected.contains(&kind), "it skipped the handshake");
            return Ok((kind, postcard::from_bytes(&body).context("its handshake is malformed")?));
        }
    }
    bail!("it hung up during the handshake")
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Calls node 2 of cluster 1. Returns what the caller is told.
    async fn call(cluster: u64, to: u16) -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut caller = TcpStream::connect(listener.local_addr()?).await?;
        let (mut called, _) = listener.accept().await?;
        let said =
            say(&mut caller, Kind::Hello, ClusterId(cluster), Call { from: NodeId(1), to: NodeId(to) });
        let (said, heard) = tokio::join!(said, hear(&mut called, ClusterId(1), NodeId(2)));
        assert_eq!(said.is_ok(), heard.is_ok());
        said
    }

    #[tokio::test]
    async fn only_a_call_for_this_node_of_this_cluster_is_welcome() {
        call(1, 2).await.unwrap();
        assert!(call(9, 2).await.unwrap_err().to_string().contains("cluster"));
        assert!(call(1, 3).await.unwrap_err().to_string().contains("node 3"));
    }
}
