//! A session of Unzoned on a bare socket, as the other systems' clients are. The servers and the clients share the
//! cores, so a client library that reconnects, watches and keeps timers would count against its own system.

use std::io::Cursor;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::ClientRequestBuilder;
use tokio_tungstenite::tungstenite::http::Uri;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

use super::load::Teller;
use super::workload::Transfer;
use crate::machine;

const BINARY: OpCode = OpCode::Data(Data::Binary);

pub struct Session {
    socket: TcpStream,
    unsent: Vec<u8>,
    unread: Vec<u8>,
    /// The transfers that have not committed, by their tasks' numbers, in rising order.
    pending: Vec<(u64, Transfer)>,
    last_seq: u64,
    compute_us: u64,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Said<'a> {
    Open { token: &'a str },
    Task { seq: u64, name: &'a str, args: Args, ack: u64 },
}

#[derive(Serialize)]
#[serde(untagged)]
enum Args {
    Quick(Transfer),
    Slow {
        #[serde(flatten)]
        transfer: Transfer,
        us: u64,
    },
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
struct Heard<'a> {
    r#type: &'a str,
    seq: u64,
    code: &'a str,
    message: &'a str,
    retry_after_ms: u64,
}

impl Session {
    pub async fn open(client: usize, url: &str, compute_us: u64) -> Result<Session> {
        let url: Uri = url.parse()?;
        let mut socket = machine::connect(client, url.port_u16().context("a node has no port")?).await?;
        socket.set_nodelay(true)?;
        let request = ClientRequestBuilder::new(url).with_sub_protocol("unzoned.msgpack");
        tokio_tungstenite::client_async(request, &mut socket).await?;
        let (mut unsent, mut unread) = (Vec::new(), Vec::with_capacity(256));
        append(&mut unsent, &Said::Open { token: &format!("dev:{client}") })?;
        socket.write_all(&unsent).await?;
        hear(&mut socket, &mut unread, 1, |heard| {
            ensure!(heard.r#type == "opened", "a login failed: {heard:?}");
            Ok(())
        })
        .await?;
        Ok(Session { socket, unsent, unread, pending: Vec::new(), last_seq: 0, compute_us })
    }
}

impl Teller for Session {
    async fn commit(&mut self, transfers: &[Transfer]) -> Result<u64> {
        let Session { socket, unsent, unread, pending, last_seq, compute_us } = self;
        let mut numbered = |transfer| {
            *last_seq += 1;
            (*last_seq, transfer)
        };
        pending.extend(transfers.iter().copied().map(&mut numbered));
        let mut retries = 0;
        while let Some(&(first, _)) = pending.first() {
            unsent.clear();
            for &(seq, transfer) in &*pending {
                let (name, args) = match *compute_us {
                    0 => ("transfer", Args::Quick(transfer)),
                    us => ("slow_transfer", Args::Slow { transfer, us }),
                };
                append(unsent, &Said::Task { seq, name, args, ack: first - 1 })?;
            }
            socket.write_all(unsent).await?;
            let mut pause_ms = None;
            hear(socket, unread, pending.len(), |heard| {
                match (heard.r#type, heard.code, pending.iter().position(|&(seq, _)| seq == heard.seq)) {
                    ("committed", _, Some(at)) => drop(pending.remove(at)),
                    ("rejected", "unavailable", Some(at)) => {
                        let again = numbered(pending.remove(at).1);
                        pending.push(again);
                        retries += 1;
                    }
                    ("busy", _, Some(_)) => pause_ms = pause_ms.max(Some(heard.retry_after_ms)),
                    _ => bail!("a node said {heard:?}"),
                }
                Ok(())
            })
            .await?;
            if let Some(ms) = pause_ms {
                tokio::time::sleep(Duration::from_millis(ms)).await;
            }
        }
        Ok(retries)
    }
}

/// Appends a frame. Its mask is zero, which costs a node as much as any other.
fn append(bytes: &mut Vec<u8>, said: &Said) -> Result<()> {
    let start = bytes.len();
    let header = FrameHeader { opcode: BINARY, mask: Some([0; 4]), ..FrameHeader::default() };
    rmp_serde::encode::write_named(bytes, said)?;
    let length = (bytes.len() - start) as u64;
    header.format(length, bytes)?;
    bytes[start..].rotate_right(header.len(length));
    Ok(())
}

/// Reads until `count` messages have come.
async fn hear(
    socket: &mut TcpStream,
    unread: &mut Vec<u8>,
    mut count: usize,
    mut take: impl FnMut(Heard) -> Result<()>,
) -> Result<()> {
    while count > 0 {
        ensure!(socket.read_buf(unread).await? > 0, "a node hung up");
        let (mut frames, mut used) = (Cursor::new(&unread[..]), 0);
        while let Some((header, length)) = FrameHeader::parse(&mut frames)?
            && let Some(payload) = unread[frames.position() as usize..].get(..length as usize)
        {
            used = frames.position() + length;
            frames.set_position(used);
            if header.opcode == BINARY {
                take(rmp_serde::from_slice(payload)?)?;
                count = count.checked_sub(1).context("more answers came than were owed")?;
            }
        }
        unread.drain(..used as usize);
    }
    Ok(())
}
