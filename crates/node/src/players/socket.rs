//! A player's socket, with or without TLS. It makes no system call that it knows would block.

use std::io::ErrorKind::{Interrupted, WouldBlock};
use std::io::{self, IoSlice, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;

use mio::event::Event;
use mio::net::TcpStream;
use tokio_rustls::rustls::ServerConnection;

/// The connection is of no more use.
pub struct Gone;

/// What rustls keeps at most, of what the kernel has not taken.
const TLS_BUFFER_BYTES: usize = 64 << 10;

pub struct Socket {
    wire: Wire,
    /// Past its handshake.
    tls: Option<Box<ServerConnection>>,
}

struct Wire {
    stream: TcpStream,
    /// There may be more to read, and no event will say so again.
    readable: bool,
    writable: bool,
    hung_up: bool,
    written_bytes: u64,
}

impl Socket {
    pub fn new(stream: TcpStream, tls: Option<Box<ServerConnection>>) -> Socket {
        Socket {
            wire: Wire { stream, readable: false, writable: true, hung_up: false, written_bytes: 0 },
            tls,
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        let wire = &mut self.wire;
        wire.hung_up |= event.is_read_closed() || event.is_error();
        wire.readable |= event.is_readable() || wire.hung_up;
        wire.writable |= event.is_writable() || event.is_write_closed() || event.is_error();
    }

    pub fn prefetch_tls(&self) {
        self.tls.iter().for_each(|tls| unzoned_api::host::prefetch_whole(&**tls));
    }

    pub fn is_readable(&self) -> bool {
        self.wire.readable || self.tls.as_ref().is_some_and(|tls| !tls.wants_read())
    }

    /// Whether all that it has taken has gone to the kernel.
    pub fn is_flushed(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| !tls.wants_write())
    }

    /// At most.
    pub fn held_bytes(&self) -> usize {
        if self.is_flushed() { 0 } else { TLS_BUFFER_BYTES }
    }

    pub fn written_bytes(&self) -> u64 {
        self.wire.written_bytes
    }

    /// How many of the written bytes the other end has acknowledged. This takes a system call.
    #[allow(unsafe_code, reason = "no library that we use wraps SIOCOUTQ")]
    pub fn delivered_bytes(&self) -> u64 {
        let mut queued: libc::c_int = 0;
        // SAFETY: the socket is open, and this request writes one `int`. If it fails, all counts as delivered.
        unsafe { libc::ioctl(self.wire.stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut queued) };
        self.wire.written_bytes.saturating_sub(queued as u64)
    }

    /// Lasts until one has waited in vain for something to ride on.
    pub fn delay_acknowledgements(&self) {
        #[cfg(target_os = "linux")]
        let _best_effort = socket2::SockRef::from(&self.wire.stream).set_tcp_quickack(false);
    }

    /// Returns the part of `buffer` that it has filled, which may be none.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> Result<&'a mut [u8], Gone> {
        let read = match &mut self.tls {
            None => moved(self.wire.read(buffer))?,
            Some(tls) => {
                if tls.wants_read() && moved(tls.read_tls(&mut self.wire))? > 0 {
                    tls.process_new_packets().map_err(|_| Gone)?;
                }
                moved(tls.reader().read(buffer))?
            }
        };
        Ok(&mut buffer[..read])
    }

    /// Leaves in `bytes` what the socket does not take.
    pub fn write(&mut self, bytes: &mut Vec<u8>) -> Result<(), Gone> {
        unzoned_control::generation::check();
        while self.wire.writable && !(bytes.is_empty() && self.is_flushed()) {
            let taken = match &mut self.tls {
                None => moved(self.wire.write(bytes))?,
                Some(tls) if tls.wants_write() => moved(tls.write_tls(&mut self.wire)).map(|_| 0)?,
                Some(tls) => moved(tls.writer().write(bytes))?,
            };
            bytes.drain(..taken);
        }
        Ok(())
    }

    /// Call it again if it is not flushed afterwards.
    pub fn end_writing(&mut self) -> Result<(), Gone> {
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        self.write(&mut Vec::new())?;
        if self.is_flushed() { self.wire.stream.shutdown(Shutdown::Write).map_err(|_| Gone) } else { Ok(()) }
    }
}

impl Read for Wire {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.readable {
            return Err(WouldBlock.into());
        }
        let read =
            self.stream.read(buffer).inspect_err(|error| self.readable = error.kind() != WouldBlock)?;
        // A short read has emptied the socket, but for the end of the stream.
        self.readable = read == buffer.len() || self.hung_up;
        Ok(read)
    }
}

impl Wire {
    fn wrote(&mut self, result: io::Result<usize>) -> io::Result<usize> {
        let written = result.inspect_err(|error| self.writable = error.kind() != WouldBlock)?;
        self.written_bytes += written as u64;
        Ok(written)
    }
}

impl Write for Wire {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.stream.write(bytes);
        self.wrote(result)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        // A vectored write takes the long way, through the layer for files.
        let result =
            if let [one] = records { self.stream.write(one) } else { self.stream.write_vectored(records) };
        self.wrote(result)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// How many bytes a call has moved.
fn moved(result: io::Result<usize>) -> Result<usize, Gone> {
    match result {
        Ok(bytes @ 1..) => Ok(bytes),
        Err(error) if matches!(error.kind(), WouldBlock | Interrupted) => Ok(0),
        Ok(0) | Err(_) => Err(Gone),
    }
}
