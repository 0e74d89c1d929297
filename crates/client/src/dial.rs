//! A TCP connection to whichever of a name's addresses accepts first. Nodes call each other with it too.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::net::{TcpSocket, TcpStream};

/// How long one address has before the next is tried as well, as RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(250);

/// The caller sets the time limit.
pub async fn any(addresses: impl Iterator<Item = SocketAddr>, bind: Option<IpAddr>) -> io::Result<TcpStream> {
    // The two families take turns, since it is usually a whole family that is out of reach.
    let mut turns = [0, 0];
    let mut untried = Vec::from_iter(addresses.map(|address| {
        turns[usize::from(address.is_ipv6())] += 1;
        (turns[usize::from(address.is_ipv6())], address)
    }));
    untried.sort_by_key(|&(turn, _)| turn);
    let (mut untried, mut attempts) = (untried.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        attempts.extend(untried.next().map(|(_, address)| one(address, bind)));
        match tokio::time::timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

async fn one(address: SocketAddr, bind: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if let Some(ip) = bind {
        socket.bind(SocketAddr::new(ip, 0))?;
    }
    let stream = socket.connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_that_is_silent_or_refuses_does_not_hide_one_that_works() {
        let sockets = [(); 3].map(|()| TcpSocket::new_v4().unwrap());
        sockets.iter().for_each(|socket| socket.bind(([127, 0, 0, 1], 0).into()).unwrap());
        let addresses = sockets.each_ref().map(|socket| socket.local_addr().unwrap());
        let [silent, _refusing, working] = sockets;
        // Linux drops each new connection's first packet while the listener's queue is full.
        let _listeners = [silent.listen(0).unwrap(), working.listen(1).unwrap()];
        let _filler = TcpStream::connect(addresses[0]).await.unwrap();
        let connected = tokio::time::timeout(Duration::from_secs(30), any(addresses.into_iter(), None)).await;
        assert_eq!(connected.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
    }
}
