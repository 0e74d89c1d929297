//! A client's own TCP connection, for the systems that have no client library here.

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::load::Teller;
use super::workload::Transfer;
use crate::machine;

/// How a system is asked for transfers.
pub trait Wire: Send {
    fn request(&self, transfers: &[Transfer], out: &mut Vec<u8>);

    /// Whether the bytes that have come so far answer `count` transfers. Any but a durable success is an error.
    fn is_answered(&self, bytes: &[u8], count: usize) -> Result<bool>;
}

pub struct Link<W> {
    wire: W,
    socket: TcpStream,
    buffer: Vec<u8>,
}

impl<W> Link<W> {
    pub async fn connect(wire: W, client: usize, port: u16) -> Result<Link<W>> {
        let socket = machine::connect(client, port).await?;
        socket.set_nodelay(true)?;
        Ok(Link { wire, socket, buffer: Vec::with_capacity(256) })
    }
}

impl<W: Wire> Teller for Link<W> {
    async fn commit(&mut self, transfers: &[Transfer]) -> Result<u64> {
        self.buffer.clear();
        self.wire.request(transfers, &mut self.buffer);
        self.socket.write_all(&self.buffer).await?;
        self.buffer.clear();
        loop {
            ensure!(self.socket.read_buf(&mut self.buffer).await? > 0, "the server hung up");
            if self.wire.is_answered(&self.buffer, transfers.len())? {
                return Ok(0);
            }
        }
    }
}
