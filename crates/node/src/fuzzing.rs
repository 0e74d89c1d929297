//! The private decoders, for the fuzz targets. Each reads from a slice, so no future ever waits.

use std::path::Path;

use tokio::io::{join, sink};
use unzoned_cell::NodeId;
use unzoned_control::{Build, ClusterId, ClusterMap};

use crate::births::Births;
use crate::login::{Rules, Tokens};
use crate::peers::frame::{self, Kind, MAX_BODY_BYTES, Reader};
use crate::peers::hello::{self, Call, Card};
use crate::players;
use crate::runaway::{Breadcrumb, Offence};

/// A frame with good checksums, which a fuzzer could never guess.
pub fn peer_frame(kind: u8, body: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    frame::write(&mut frame, Kind::from_repr(kind.into()).unwrap_or(Kind::Packet), |it| it.extend(body));
    frame
}

/// What a node says of itself in a handshake.
pub fn peer_card() -> Card {
    Card::new(&ClusterMap::new(ClusterId(1)), &Build::default())
}

/// Reads `stream` as each side of a handshake, and as what follows one. True if any made sense of it.
pub async fn peer_stream(stream: &[u8]) -> bool {
    let (card, caller, called) = (peer_card(), NodeId(1), NodeId(2));
    hello::hear(&mut join(stream, sink()), &card, called).await.is_ok()
        | hello::say(&mut join(stream, sink()), Kind::Hello, &card, Call { from: caller, to: called })
            .await
            .is_ok()
        | peer_frames(stream).await.is_ok()
}

async fn peer_frames(mut stream: &[u8]) -> anyhow::Result<()> {
    let mut reader = Reader::default();
    while reader.fill(&mut stream).await? {
        while let Some((kind, body)) = reader.next(MAX_BODY_BYTES)? {
            match kind {
                Kind::Offence => drop(postcard::from_bytes::<Offence>(&body)?),
                Kind::Probe => drop(postcard::from_bytes::<u64>(&body)?),
                Kind::Echo => drop(postcard::from_bytes::<(u64, Option<unzoned_cell::Fitness>)>(&body)?),
                _ => drop(Births::default().decode(&body)?),
            }
        }
    }
    Ok(())
}

/// Reads `stream` as a player's request to upgrade, and as the WebSocket that follows one.
pub async fn player_stream(stream: &[u8]) -> bool {
    let upgraded = players::shake_hands(&mut join(stream, sink())).await.is_some();
    let (mut reader, mut messages) = (unzoned_client::frames::FromClient::default(), 0);
    _ = stream.to_vec().chunks_mut(100).try_for_each(|bytes| reader.read(bytes, |_, _| messages += 1));
    upgraded | (messages > 0)
}

/// Reads the note of which handler was running.
pub fn breadcrumb(path: &Path) -> bool {
    Breadcrumb::read(path).is_some()
}

/// Reads `keys` as a file of public keys, and `token` as a player's. True if it logs in, with `secret` or those.
pub fn token(secret: &str, keys: Option<&str>, token: &str) -> bool {
    let tokens = Tokens::new(Some(secret), keys, Rules::default());
    tokens.is_ok_and(|tokens| tokens.check(token).is_ok())
}

/// A token with a good signature, which a fuzzer could never guess.
pub fn sign(secret: &str, header_and_claims: &str) -> String {
    let key = jsonwebtoken::EncodingKey::from_secret(secret.as_bytes()).expect("the secret is not empty");
    let signature =
        jsonwebtoken::crypto::sign(header_and_claims.as_bytes(), &key, jsonwebtoken::Algorithm::HS256);
    format!("{header_and_claims}.{}", signature.expect("any bytes can be signed"))
}
