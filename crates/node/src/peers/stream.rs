//! A connection between two nodes: mutual TLS if they have certificates, and plain TCP if neither has.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{anyhow, bail};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::hello;
use crate::security::{self, Certificate, Renewed};

/// rustls asks for 4 KiB at a time, which without a buffer would be a system call each.
const READ_BYTES: usize = 64 << 10;
/// Closing a socket that has unread bytes resets it, and the caller might never see why it was refused.
const LAST_WORDS: Duration = Duration::from_millis(200);

const HUNG_UP: &str = "it hung up";

pub type Stream = Box<dyn Transport>;

pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {
    fn socket(&self) -> &TcpStream;

    /// Leaves TLS behind. Nothing may be under way in either direction.
    fn into_socket(self: Box<Self>) -> TcpStream;

    /// The other end's certificates.
    fn chain(&self) -> &[CertificateDer<'static>];
}

impl Transport for TcpStream {
    fn socket(&self) -> &TcpStream {
        self
    }

    fn into_socket(self: Box<Self>) -> TcpStream {
        *self
    }

    fn chain(&self) -> &[CertificateDer<'static>] {
        &[]
    }
}

impl Transport for TlsStream<BufReader<TcpStream>> {
    fn socket(&self) -> &TcpStream {
        self.get_ref().0.get_ref()
    }

    fn into_socket(self: Box<Self>) -> TcpStream {
        match *self {
            TlsStream::Client(stream) => stream.into_inner().0.into_inner(),
            TlsStream::Server(stream) => stream.into_inner().0.into_inner(),
        }
    }

    fn chain(&self) -> &[CertificateDer<'static>] {
        self.get_ref().1.peer_certificates().unwrap_or_default()
    }
}

/// Puts TLS on connections, if the node has a certificate.
#[derive(Clone, Default)]
pub struct Lock(pub Option<Renewed<Certificate>>);

impl Lock {
    pub async fn call(&self, socket: TcpStream) -> anyhow::Result<Stream> {
        let Some(certificate) = self.0.as_ref().map(Renewed::get) else { return Ok(Box::new(socket)) };
        // Only receipts come this way.
        let socket = BufReader::with_capacity(1, socket);
        let connector = TlsConnector::from(certificate.peer_client.clone());
        match connector.connect(certificate.members.host.clone(), socket).into_fallible().await {
            Ok(stream) => Ok(Box::new(TlsStream::from(stream))),
            Err((error, socket)) => Err(hang_up(socket, error).await),
        }
    }

    pub async fn answer(&self, mut socket: TcpStream) -> anyhow::Result<Stream> {
        socket.set_nodelay(true)?;
        let certificate = match (self.0.as_ref().map(Renewed::get), security::is_next(&socket).await?) {
            (None, false) => return Ok(Box::new(socket)),
            (Some(certificate), true) => certificate,
            (_, _) => {
                let why = "only one of the two has TLS: give every node --node-cert-file, or none";
                hello::refuse(&mut socket, why).await?;
                hang_up(socket, ErrorKind::Other.into()).await;
                bail!(why);
            }
        };
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        match TlsAcceptor::from(certificate.peer_server.clone()).accept(socket).into_fallible().await {
            Ok(stream) => Ok(Box::new(TlsStream::from(stream))),
            Err((error, socket)) => Err(hang_up(socket, error).await),
        }
    }

    /// Ends, with the reason, once the authority that let this stream in has been taken out of the file.
    /// A link outlives the certificates that it was made with, since ending it would protect nothing.
    pub fn distrust(&self, stream: &Stream) -> impl Future<Output = anyhow::Error> + use<> {
        let (certificate, chain, made) = (self.0.clone(), stream.chain().to_vec(), UnixTime::now());
        async move {
            let Some(mut certificate) = certificate else { return std::future::pending().await };
            loop {
                if let Err(error) = certificate.next().await.members.check(&chain, made) {
                    return plainly(error.into());
                }
            }
        }
    }
}

/// Whether the other end left without a complaint.
pub fn is_hang_up(error: &anyhow::Error) -> bool {
    error.downcast_ref() == Some(&HUNG_UP)
}

/// Puts a failure of TLS into words for an operator.
pub fn plainly(error: anyhow::Error) -> anyhow::Error {
    match (security::explain(error.as_ref()), error.downcast_ref().map(std::io::Error::kind)) {
        (Some(why), _) => anyhow!(why),
        (None, Some(ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)) => {
            anyhow!(HUNG_UP)
        }
        (None, _) => error,
    }
}

async fn hang_up(mut socket: impl AsyncRead + Unpin, error: std::io::Error) -> anyhow::Error {
    drop(timeout(LAST_WORDS, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await);
    plainly(error.into())
}
