//! The handshake between nodes, inside TLS if they have it. It keeps out mistakes, and settles the wire version.
//!
//! Every future build must read and write these messages. So a field may be added at the end of [`Hello`] or
//! of [`Welcome`], where older builds do not look, and nothing else may change.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use unzoned_cell::NodeId;
use unzoned_control::{Build, ClusterId, ClusterMap, Span, Terms};

use super::copies::{CopyGuard, Location};
use super::frame::{self, Kind, Reader};
use super::namesakes::Process;

/// Most of it is for the names of indexed kinds.
const MAX_BYTES: usize = 32 << 10;
/// A call that has not connected and shaken hands in this time is made again, since its packets may have been lost.
pub const TIMEOUT: Duration = Duration::from_secs(1);
/// The node may also be only slow. So one call at a time is given this long.
pub const PATIENCE: Duration = Duration::from_secs(20);

/// It is followed by the caller's [`Card`], except from builds that spoke only wire version 3, and then by its [`Whereabouts`]
/// and its [`Postscript`].
#[derive(Serialize, Deserialize)]
struct Hello {
    newest_wire: u32,
    cluster: ClusterId,
    from: NodeId,
    to: NodeId,
}

/// `None` from a caller that has no [`CopyGuard`].
type Whereabouts = Option<(Location, Process)>;

/// A card is followed by the `Option<Process>` that answers, and by its [`Postscript`].
type Welcome = Result<Card, String>;

const MALFORMED: &str = "its handshake is malformed";

/// What a node says of itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Card {
    cluster: ClusterId,
    wire: Span,
    formats: Span,
    /// The cluster's, as far as the node knows. One that started without etcd may be behind.
    format: u32,
    game: String,
    build: String,
    #[serde(skip)]
    postscript: Postscript,
    #[serde(skip)]
    demands: Demands,
    #[serde(skip)]
    guard: Option<CopyGuard>,
}

/// The part of a card that came too late for its layout.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Postscript {
    /// The build's.
    indexed_kinds: BTreeSet<String>,
    map_version: u64,
    /// `None` from a node that has no [`CopyGuard`].
    world: Option<ClusterId>,
}

/// What a node's own map asks of the other's build. That one's map may be from an old image of its machine.
#[derive(Clone, Default)]
struct Demands {
    indexed_kinds: BTreeSet<String>,
    only_dropping_build: Option<String>,
}

/// Who is calling, and for whom. If that is not the node that was called, it is asked to be a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Call {
    pub from: NodeId,
    pub to: NodeId,
}

/// What both ends conclude from the two cards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accord {
    pub wire: u32,
    pub is_same_build: bool,
    /// At the other end.
    pub process: Option<Process>,
}

impl Card {
    pub fn new(map: &ClusterMap, build: &Build) -> Card {
        let Build { game, id, wire, formats, indexed_kinds, .. } = build.clone();
        let postscript = Postscript { indexed_kinds, map_version: map.version, world: None };
        let demands = Demands {
            indexed_kinds: map.terms.indexed_kinds.clone(),
            only_dropping_build: map.only_dropping_build().map(String::from),
        };
        let (cluster, format) = (map.cluster, map.terms.format);
        Card { cluster, wire, formats, format, game, build: id, postscript, demands, guard: None }
    }

    pub fn guarded_by(self, guard: Option<CopyGuard>) -> Card {
        let world = guard.as_ref().map(|it| it.control.world());
        Card { guard, postscript: Postscript { world, ..self.postscript }, ..self }
    }

    fn build(&self) -> Build {
        Build { game: self.game.clone(), wire: self.wire, formats: self.formats, ..Build::default() }
    }

    /// For a card that this one agrees with. `rest` begins with its postscript.
    fn admit(&self, other: &Card, rest: &[u8]) -> Result<(), String> {
        let Postscript { indexed_kinds, map_version, world } =
            postcard::from_bytes(rest).map_err(|_| MALFORMED)?;
        if world.zip(self.postscript.world).is_some_and(|(theirs, ours)| theirs != ours) {
            return Err("one of the two has another --copy-name. It is of a copy of this cluster".into());
        }
        let (id, Demands { indexed_kinds: needed, only_dropping_build }) =
            (&other.build, self.demands.clone());
        let terms = Terms { indexed_kinds: needed, ..Terms::new(self.format) };
        let admitted = terms.admit(&Build { id: id.clone(), indexed_kinds, ..other.build() });
        admitted.map_err(|why| format!("the build {id} cannot run this world: {why}"))?;
        // With a later map it has registered, and has outwaited those who drop.
        if only_dropping_build.is_some_and(|it| it != *id) && map_version <= self.postscript.map_version {
            return Err(format!(
                "the other nodes drop fields, so the build {id} must first register in etcd"
            ));
        }
        Ok(())
    }

    fn agree(&self, other: &Card) -> Result<Accord, String> {
        if self.cluster != other.cluster {
            return Err(format!(
                "a node of cluster {} met one of another: check --peer-advertise",
                other.cluster
            ));
        }
        let wire = self.build().agree(&other.build())?;
        let terms = Terms::new(self.format.max(other.format));
        let admitted = terms.admit(&self.build()).and(terms.admit(&other.build()));
        admitted.map_err(|why| format!("one of the two cannot run this world: {why}"))?;
        Ok(Accord { wire, is_same_build: self.build == other.build, process: None })
    }
}

/// The sender's side. `kind` is [`Kind::Hello`] or [`Kind::Relay`].
pub async fn say(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    kind: Kind,
    card: &Card,
    Call { from, to }: Call,
) -> anyhow::Result<Accord> {
    let hello = Hello { newest_wire: card.wire.newest, cluster: card.cluster, from, to };
    let whereabouts: Whereabouts = card.guard.as_ref().map(|it| (it.ours.clone(), it.process()));
    write(stream, kind, &(hello, card, whereabouts, &card.postscript)).await?;
    let (_, body) = read(stream, &[Kind::Welcome]).await?;
    let (welcome, rest) = postcard::take_from_bytes::<Welcome>(&body).context(MALFORMED)?;
    let theirs = welcome.map_err(|reason| anyhow!("it refused: {reason}"))?;
    let accord = card.agree(&theirs).map_err(anyhow::Error::msg)?;
    let (process, rest) = postcard::take_from_bytes(rest).context(MALFORMED)?;
    card.admit(&theirs, rest).map_err(anyhow::Error::msg)?;
    Ok(Accord { process, ..accord })
}

/// The receiver's side. A call for another node is still to be answered, with [`welcome`] or [`refuse`].
pub async fn hear(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    card: &Card,
    id: NodeId,
) -> anyhow::Result<(Call, Accord)> {
    let (kind, body) = read(stream, &[Kind::Hello, Kind::Relay]).await?;
    let (hello, rest) = postcard::take_from_bytes::<Hello>(&body).context(MALFORMED)?;
    let Hello { newest_wire, from, to, .. } = hello;
    let verdict = match postcard::take_from_bytes::<Card>(rest) {
        Ok((theirs, rest)) => card.agree(&theirs).and_then(|accord| {
            let (whereabouts, rest): (Whereabouts, _) =
                postcard::take_from_bytes(rest).map_err(|_| MALFORMED)?;
            card.admit(&theirs, rest)?;
            let Some((location, process)) = whereabouts else { return Ok(accord) };
            card.guard.iter().try_for_each(|guard| guard.check(from, &location))?;
            Ok(Accord { process: Some(process), ..accord })
        }),
        Err(_) => Err(format!("one speaks wire version {}, and the other {newest_wire}", card.wire)),
    };
    let why = match verdict {
        Ok(accord) if kind == Kind::Hello && to == id => {
            welcome(stream, card).await?;
            return Ok((Call { from, to }, accord));
        }
        Ok(accord) if kind == Kind::Relay && to != id => return Ok((Call { from, to }, accord)),
        Ok(_) => format!("a call for node {to} reached node {id} by mistake: check --peer-advertise"),
        Err(why) => why,
    };
    refuse(stream, &why).await?;
    bail!("node {from}: {why}")
}

pub async fn welcome(stream: &mut (impl AsyncWrite + Unpin), card: &Card) -> std::io::Result<()> {
    let process = card.guard.as_ref().map(CopyGuard::process);
    write(stream, Kind::Welcome, &(Welcome::Ok(card.clone()), process, &card.postscript)).await
}

pub async fn refuse(stream: &mut (impl AsyncWrite + Unpin), why: &str) -> std::io::Result<()> {
    write(stream, Kind::Welcome, &Welcome::Err(why.into())).await
}

async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    kind: Kind,
    message: &impl Serialize,
) -> std::io::Result<()> {
    unzoned_control::generation::check();
    stream.write_all(&frame::of(kind, message)).await?;
    stream.flush().await
}

/// Neither side sends more until it has its answer, so nothing is left in the reader.
async fn read(stream: &mut (impl AsyncRead + Unpin), expected: &[Kind]) -> anyhow::Result<(Kind, BytesMut)> {
    let mut reader = Reader::default();
    while reader.fill(stream).await? {
        if let Some((kind, body)) = reader.next_frame(MAX_BYTES)? {
            ensure!(expected.contains(&kind), "it skipped the handshake");
            return Ok((kind, body));
        }
    }
    Err(std::io::Error::from(std::io::ErrorKind::UnexpectedEof).into())
}

#[cfg(test)]
mod tests {
    use unzoned_control::{FORMATS, WIRE};

    use super::*;

    fn card() -> Card {
        Card::new(&ClusterMap::new(ClusterId(1)), &Build { game: "chess".into(), ..Build::default() })
    }

    /// Calls node 2. Returns what the caller is told.
    async fn call(caller: Card, to: u16) -> Result<Accord, String> {
        let ((mut calling, mut called), card) = (tokio::io::duplex(1024), card());
        let said = say(&mut calling, Kind::Hello, &caller, Call { from: NodeId(1), to: NodeId(to) });
        let (said, heard) = tokio::join!(said, hear(&mut called, &card, NodeId(2)));
        assert_eq!(said.as_ref().ok(), heard.as_ref().ok().map(|(_, accord)| accord));
        said.map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn only_a_call_for_this_node_of_this_cluster_is_welcome() {
        call(card(), 2).await.unwrap();
        assert!(call(Card { cluster: ClusterId(9), ..card() }, 2).await.unwrap_err().contains("cluster"));
        assert!(call(card(), 3).await.unwrap_err().contains("node 3"));
    }

    #[tokio::test]
    async fn a_newer_build_is_welcome_while_it_has_a_version_in_common() {
        let wider = |span: Span| Span { newest: span.newest + 1, ..span };
        let newer = Card { wire: wider(WIRE), formats: wider(FORMATS), build: "next".into(), ..card() };
        assert_eq!(
            call(newer.clone(), 2).await,
            Ok(Accord { wire: WIRE.newest, is_same_build: false, process: None })
        );
        for (card, mention) in [
            (Card { wire: Span { oldest: 98, newest: 99 }, ..card() }, "98 to 99"),
            (Card { format: FORMATS.newest + 1, ..newer }, "newer build"),
            (Card { game: "go".into(), ..card() }, "chess"),
        ] {
            assert!(call(card, 2).await.unwrap_err().contains(mention), "{mention}");
        }
    }

    /// Whether the call leads to a link, which must not depend on who calls.
    async fn are_linked(one: &Card, other: &Card) -> bool {
        let call = async |caller, card| {
            let (mut calling, mut called) = tokio::io::duplex(1024);
            let said = say(&mut calling, Kind::Hello, caller, Call { from: NodeId(1), to: NodeId(2) });
            tokio::join!(said, hear(&mut called, card, NodeId(2))).0.is_ok()
        };
        let both = (call(one, other).await, call(other, one).await);
        assert_eq!(both.0, both.1);
        both.0
    }

    #[tokio::test]
    async fn a_build_without_the_worlds_indexes_gets_no_link_though_its_own_map_admits_it() {
        let (old, old_map) = (Build { id: "old".into(), ..Build::default() }, ClusterMap::new(ClusterId(1)));
        let (new, mut map) = (Build { indexed_kinds: ["lot".into()].into(), ..old.clone() }, old_map.clone());
        assert!(are_linked(&Card::new(&map, &new), &Card::new(&old_map, &old)).await);
        map.terms.indexed_kinds = new.indexed_kinds.clone();
        assert!(are_linked(&Card::new(&map, &new), &Card::new(&old_map, &new)).await);
        assert!(!are_linked(&Card::new(&map, &new), &Card::new(&old_map, &old)).await);
    }

    #[tokio::test]
    async fn another_build_gets_no_link_while_all_drop_fields_unless_it_has_a_later_map() {
        let newer = Build { id: "newer".into(), ..Build::default() };
        let older = Build { id: "older".into(), drops_fields: true, ..Build::default() };
        let mut map = ClusterMap::new(ClusterId(1));
        let [image, dropping, registered] = [&newer, &older, &newer].map(|build| {
            map.register(unzoned_control::Profile { build: build.clone(), ..Default::default() });
            Card::new(&map, build)
        });
        assert!(!are_linked(&dropping, &image).await);
        assert!(are_linked(&dropping, &registered).await);
    }

    #[tokio::test]
    async fn a_hello_may_be_longer_than_ours_and_a_shorter_one_is_told_why_not() {
        let hello = || Hello { newest_wire: 3, cluster: ClusterId(1), from: NodeId(1), to: NodeId(2) };
        let heard = async |frame: Vec<u8>| {
            hear(&mut tokio::io::join(&frame[..], tokio::io::sink()), &card(), NodeId(2)).await
        };
        let longer = (hello(), card(), Whereabouts::None, Postscript::default(), "a field of the future");
        heard(frame::of(Kind::Hello, &longer)).await.unwrap();
        let refusal = heard(frame::of(Kind::Hello, &(hello(), card()))).await.unwrap_err();
        assert!(refusal.to_string().contains(MALFORMED));
        let refusal = heard(frame::of(Kind::Hello, &hello())).await.unwrap_err();
        assert!(refusal.to_string().contains("the other 3"));
    }
}
