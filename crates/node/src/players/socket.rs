//! A player's socket. It makes no system call that it knows would block.

use std::io::ErrorKind::{Interrupted, WouldBlock};
use std::io::{self, Read, Write};
use std::net::Shutdown;

use mio::event::Event;
use mio::net::TcpStream;

/// The connection is of no more use.
pub struct Gone;

pub struct Socket {
    stream: TcpStream,
    /// There may be more to read, and no event will say so again.
    pub readable: bool,
    pub written_bytes: u64,
    writable: bool,
    hung_up: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        Socket { stream, readable: false, written_bytes: 0, writable: true, hung_up: false }
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || event.is_write_closed() || event.is_error();
    }

    /// Returns the part of `buffer` that it has filled, which may be none.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> Result<&'a mut [u8], Gone> {
        let read = if self.readable { moved(self.stream.read(buffer), &mut self.readable)? } else { 0 };
        // A short read has emptied the socket, but for the end of the stream.
        self.readable &= read == 0 || read == buffer.len() || self.hung_up;
        Ok(&mut buffer[..read])
    }

    /// Leaves in `bytes` what the socket does not take.
    pub fn write(&mut self, bytes: &mut Vec<u8>) -> Result<(), Gone> {
        while self.writable && !bytes.is_empty() {
            let written = moved(self.stream.write(bytes), &mut self.writable)?;
            self.written_bytes += written as u64;
            bytes.drain(..written);
        }
        Ok(())
    }

    pub fn end_writing(&self) -> Result<(), Gone> {
        self.stream.shutdown(Shutdown::Write).map_err(|_| Gone)
    }
}

/// How many bytes a system call has moved.
fn moved(result: io::Result<usize>, is_ready: &mut bool) -> Result<usize, Gone> {
    match result {
        Ok(bytes @ 1..) => Ok(bytes),
        Err(error) if matches!(error.kind(), WouldBlock | Interrupted) => {
            *is_ready = error.kind() == Interrupted;
            Ok(0)
        }
        Ok(0) | Err(_) => Err(Gone),
    }
}
