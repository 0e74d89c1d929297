//! Every form that serde gives a type, under names that collide with C#'s own.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use unzoned::prelude::*;

use crate::Tally;

/// Its docs have <markup> & "quotes",
/// on two lines.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Everything {
    flag: bool,
    small: (i8, u8, i16, u16),
    large: (i32, u32, i64, u64),
    floats: (f32, f64),
    text: String,
    letter: char,
    bytes: Vec<u8>,
    tally: Ref<Tally>,
    maybe: Option<Ref<Tally>>,
    gold: Gold,
    grid: Vec<[Option<i32>; 2]>,
    by_number: BTreeMap<u32, String>,
    by_offset: BTreeMap<i64, Option<Colour>>,
    by_tally: BTreeMap<Ref<Tally>, bool>,
    orders: Vec<Order>,
    outcomes: Vec<Outcome>,
    events: Vec<Event>,
    tree: Option<List>,
    either: Either,
    nothing: (),
    #[serde(default = "seven")]
    luck: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    #[serde(flatten)]
    names: Value,
}

fn seven() -> u32 {
    7
}

#[derive(Serialize, Deserialize, JsonSchema)]
struct Gold(u64);

#[derive(Serialize, Deserialize, JsonSchema, Debug)]
#[serde(rename_all = "kebab-case")]
pub enum Colour {
    Red,
    /// Documented, so the schema lists it apart.
    SeaGreen,
    Unknown,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Order {
    Anchor,
    Follow(Ref<Tally>),
    Turn(i32, Colour),
    Patrol { route: Vec<(i32, i32)>, anchor: bool },
    Value(Box<Order>),
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(tag = "how")]
enum Outcome {
    Ignored,
    List(List),
    Mutinied { votes: u64 },
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(tag = "t", content = "c")]
enum Event {
    Quiet,
    Loud(String),
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(untagged)]
enum Either {
    Number(u32),
    Text(String),
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct List {
    list: Vec<List>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Value {
    #[serde(rename = "a \"b\"\\ é")]
    quoted: u8,
    #[serde(rename = "2nd")]
    second: u8,
    to_string: u8,
    everything: u8,
}

#[task]
pub fn echo(_tx: &mut Tx, all: Everything) -> Result<Everything> {
    Ok(all)
}

/// Each parameter has a name that generated code might want for itself.
#[task]
pub fn dispose(
    _tx: &mut Tx,
    #[serde(default)] options: u32,
    class: Option<Colour>,
    w: Value,
    client: Ref<Tally>,
) -> Result<(u32, Option<Colour>, Value, Ref<Tally>)> {
    Ok((options, class, w, client))
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Offer {
    #[serde(default = "hundred")]
    price: Option<u32>,
    #[serde(default = "red")]
    colours: Option<Vec<Colour>>,
}

fn hundred() -> Option<u32> {
    Some(100)
}

fn red() -> Option<Vec<Colour>> {
    Some(vec![Colour::Red])
}

/// To leave out an option that has a default is not to send `None`.
#[task]
pub fn sell(_tx: &mut Tx, offer: Offer, #[serde(default = "hundred")] floor: Option<u32>) -> Result<String> {
    Ok(format!("{:?} {:?} {floor:?}", offer.price, offer.colours.map(|it| it.len())))
}

/// By itself, `schemars` gives none of these defaults but that of `told`.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Terms {
    #[serde(default = "hundred", skip_serializing_if = "is_hundred")]
    terse: Option<u32>,
    #[serde(default = "endless")]
    range: Option<f64>,
    #[serde(default = "home")]
    host: Option<IpAddr>,
    #[serde(default = "hundred", skip_serializing_if = "is_hundred")]
    #[schemars(!skip_serializing_if)]
    told: Option<u32>,
    #[serde(default = "red", skip_serializing_if = "is_red")]
    colours: Option<Vec<Colour>>,
    #[serde(default = "usual", skip_serializing_if = "is_usual")]
    delivery: Option<Delivery>,
    #[serde(default = "home", skip_serializing_if = "is_home")]
    depot: Option<IpAddr>,
}

#[derive(Serialize, Deserialize, JsonSchema, PartialEq, Debug)]
#[serde(default)]
pub struct Delivery {
    days: i8,
    #[serde(skip_serializing_if = "is_hundred")]
    fee: Option<u32>,
}

impl Default for Delivery {
    fn default() -> Delivery {
        Delivery { days: -3, fee: hundred() }
    }
}

fn usual() -> Option<Delivery> {
    Some(Delivery::default())
}

fn is_usual(delivery: &Option<Delivery>) -> bool {
    *delivery == usual()
}

fn is_red(colours: &Option<Vec<Colour>>) -> bool {
    matches!(colours.as_deref(), Some([Colour::Red]))
}

fn is_home(address: &Option<IpAddr>) -> bool {
    *address == home()
}

fn is_hundred(price: &Option<u32>) -> bool {
    *price == hundred()
}

fn endless() -> Option<f64> {
    Some(f64::INFINITY)
}

fn home() -> Option<IpAddr> {
    Some(Ipv4Addr::LOCALHOST.into())
}

/// Also says which options the handler found set.
#[task]
pub fn agree(_tx: &mut Tx, terms: Terms) -> Result<(Terms, Vec<bool>)> {
    let are_set = vec![terms.terse.is_some(), terms.range.is_some(), terms.host.is_some()];
    Ok((terms, are_set))
}

/// Defaults that JSON has in another form than MessagePack, or only seems to.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Harbour {
    #[serde(skip_serializing_if = "is_terse")]
    berths: BTreeMap<u32, Ipv4Addr>,
    #[serde(skip_serializing_if = "is_terse")]
    lookalikes: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "is_terse")]
    wealth: u128,
    #[serde(skip_serializing_if = "is_terse")]
    depth: f32,
    #[serde(skip_serializing_if = "is_terse")]
    gate: Gate,
    #[serde(skip_serializing_if = "is_terse")]
    office: SocketAddr,
    #[serde(skip_serializing_if = "is_terse", serialize_with = "shout")]
    motto: String,
    #[serde(skip_serializing_if = "is_terse", serialize_with = "backwards")]
    tides: Vec<i32>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
struct Gate(Ipv4Addr);

impl Default for Harbour {
    fn default() -> Harbour {
        Harbour {
            berths: [(9, Ipv4Addr::LOCALHOST), (10, Ipv4Addr::BROADCAST)].into(),
            lookalikes: [("7".into(), "127.0.0.1".into())].into(),
            wealth: 258,
            depth: f32::NEG_INFINITY,
            gate: Gate(Ipv4Addr::LOCALHOST),
            office: (Ipv4Addr::LOCALHOST, 80).into(),
            motto: "ahoy".into(),
            tides: vec![1, 2],
        }
    }
}

fn is_terse<T>(_: &T) -> bool {
    true
}

fn shout<S: serde::Serializer>(text: &str, to: S) -> Result<S::Ok, S::Error> {
    to.serialize_str(&text.to_uppercase())
}

fn backwards<S: serde::Serializer>(items: &[i32], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(items.iter().rev())
}

#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Pilot {
    office: SocketAddr,
    wealth: u128,
}

/// The first leaves out every field, and the second sends two of the same.
#[task]
pub fn moor(_tx: &mut Tx, pilot: Option<Pilot>) -> Result<(Harbour, Pilot)> {
    let Harbour { office, wealth, .. } = Harbour::default();
    Ok((Harbour::default(), pilot.unwrap_or(Pilot { office, wealth })))
}

/// As a type of another crate would be.
#[derive(Serialize, Deserialize, schemars::JsonSchema)]
pub struct Charter {
    #[serde(default = "hundred", skip_serializing_if = "is_hundred")]
    fee: Option<u32>,
    #[serde(default = "seven", skip_serializing_if = "is_terse")]
    luck: u32,
    office: SocketAddr,
}

#[derive(Serialize, JsonSchema, Default)]
pub struct Hold {
    #[serde(default, skip_serializing_if = "is_terse")]
    crates: u32,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    labels: Vec<String>,
}

/// Also says which fee the handler found.
#[task]
pub fn charter(_tx: &mut Tx, old: Option<Charter>) -> Result<(Charter, Hold, Option<u32>)> {
    let charter = old.unwrap_or(Charter { fee: hundred(), luck: seven(), office: Harbour::default().office });
    let fee = charter.fee;
    Ok((charter, Hold::default(), fee))
}

#[task]
pub fn trace(_tx: &mut Tx, address: Ipv4Addr) -> Result<(Ipv4Addr, IpAddr)> {
    Ok((address, address.into()))
}

/// It travels both ways, and every reply has all of its fields.
#[derive(Serialize, Deserialize, JsonSchema, Debug)]
#[serde(default)]
pub struct Rigging {
    flag: Colour,
    sails: Vec<(String, Option<Colour>)>,
    knots: BTreeMap<String, f32>,
    spares: Vec<u32>,
    size: (u8, i64),
    keeper: Ref<Tally>,
    seal: Vec<u8>,
    delivery: Delivery,
    reach: f64,
    by_mast: BTreeMap<u32, u32>,
    by_place: BTreeMap<(u8, u8), u8>,
    port: Ipv4Addr,
}

impl Default for Rigging {
    fn default() -> Rigging {
        Rigging {
            flag: Colour::SeaGreen,
            sails: vec![("main".into(), None), ("jib".into(), Some(Colour::Red))],
            knots: [("reef".into(), 0.1)].into(),
            spares: Vec::new(),
            size: (2, -9),
            keeper: Ref::named("bosun"),
            seal: vec![1, 200],
            delivery: Delivery::default(),
            reach: f64::INFINITY,
            by_mast: [(1, 2)].into(),
            by_place: [((1, 2), 3)].into(),
            port: Ipv4Addr::LOCALHOST,
        }
    }
}

/// Also says whether the handler found every field at its default.
#[task]
pub fn rig(_tx: &mut Tx, rigging: Rigging) -> Result<(Rigging, bool)> {
    let is_usual = format!("{rigging:?}") == format!("{:?}", Rigging::default());
    Ok((rigging, is_usual))
}
