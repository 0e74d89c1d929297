use std::collections::BTreeMap;

use super::typescript::{PRELUDE, generate};
use crate::Handlers;
use crate::cli::schemas::Schemas;
use crate::prelude::*;
use crate::watch::{anyone, owner};

#[derive(Object, Serialize, Deserialize, Clone, JsonSchema)]
struct Ship {
    /// In knots.
    #[serde(default)]
    speed: f32,
    escort: Option<Ref<Ship>>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Order {
    Anchor,
    Follow(Ref<Ship>),
    Patrol { route: Vec<(i32, i32)> },
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(tag = "how")]
enum Outcome {
    Obeyed(Ship),
    Mutinied { votes: BTreeMap<u32, u64> },
}

#[derive(Serialize, Deserialize)]
struct Secret;

/// Tells a ship what to do.
#[task]
fn command(
    _tx: &mut Tx,
    #[serde(rename = "ship")] _flagship: Ref<Ship>,
    order: Order,
    #[serde(default)] pay: u64,
    note: Option<String>,
) -> Result<Outcome> {
    let _ = (order, pay, note);
    Ok(Outcome::Mutinied { votes: BTreeMap::new() })
}

#[task]
fn refit(_tx: &mut Tx, ship: Ship) -> Result<Ship> {
    Ok(ship)
}

#[task(name = "whisper-back")]
fn whisper(_tx: &mut Tx) -> Result<Vec<Secret>> {
    Ok(Vec::new())
}

/// The generated types on one line.
fn types(handlers: &Handlers, for_operators: bool) -> String {
    generate(&Schemas::of(handlers, for_operators))[PRELUDE.len()..]
        .split_whitespace()
        .collect::<Vec<_>>()
        .join(" ")
}

#[track_caller]
fn check(handlers: Handlers, expected: &[&str]) {
    let types = types(&handlers, false);
    expected.iter().for_each(|part| assert!(types.contains(part), "`{part}` is not in: {types}"));
}

#[test]
fn arguments_follow_their_serde_attributes() {
    let expected = r#"/** Tells a ship what to do. */ command: { args: { ship: Ref<"ship">; order: Order; pay?: Int64; note?: string | null; }; reply: Outcome; };"#;
    check(Handlers::new().task(command), &[expected]);
}

#[test]
fn enums_are_unions_in_serdes_own_representation() {
    check(
        Handlers::new().task(command),
        &[
            r#"type Order = "anchor" | { follow: Ref<"ship">; } | { patrol: { route: Array<[number, number]>; }; };"#,
            r#"type Outcome = (Ship) & ({ how: "Obeyed"; }) | { how: "Mutinied"; votes: { [key: string]: Int64 }; };"#,
        ],
    );
}

#[test]
fn a_field_that_may_be_left_out_still_always_comes_back() {
    check(
        Handlers::new().task(refit),
        &[
            "args: { ship: ShipInput; }; reply: Ship;",
            r#"type Ship = { escort: Ref<"ship"> | null; /** In knots. */ speed: number; };"#,
            r#"type ShipInput = { escort?: Ref<"ship"> | null; /** In knots. */ speed?: number; };"#,
        ],
    );
}

#[test]
fn no_two_types_get_one_name() {
    #[derive(Serialize, JsonSchema)]
    struct ShipInput(u8);
    #[derive(Serialize, JsonSchema)]
    struct Game(u8);
    #[derive(Serialize, JsonSchema)]
    struct Game_(bool);
    check(
        Handlers::new().task(refit).message::<ShipInput>().message::<Game>().message::<Game_>(),
        &[
            "args: { ship: ShipInput_; };",
            "type ShipInput_ = { escort?",
            "type ShipInput = number;",
            "message: ShipInput | Game__ | Game_;",
        ],
    );
}

#[test]
fn a_type_without_a_schema_is_unknown_and_is_named_in_a_warning() {
    let handlers = Handlers::new().task(whisper);
    assert!(Schemas::of(&handlers, false).undescribed.first().is_some_and(|rust| rust.ends_with("Secret>")));
    check(handlers, &[r#""whisper-back": { args: Record<never, never>; reply: unknown; };"#]);
}

#[test]
fn a_client_learns_only_of_tasks_that_it_may_send() {
    let handlers = Handlers::new().operator(refit).scheduled(whisper);
    assert!(!types(&handlers, false).contains("refit"));
    assert!(types(&handlers, true).contains("refit"));
    assert!(!types(&handlers, true).contains("whisper"));
}

#[test]
fn a_watched_kind_has_the_types_of_its_views() {
    let watched = || Handlers::new().watch(owner, Ship::clone).watch(anyone, |_: &Ship| Order::Anchor);
    check(watched(), &["objects: { ship: Ship | unknown; };"]);
    check(watched().describe::<Order>(), &["objects: { ship: Ship | Order; };"]);
}

#[test]
fn a_collection_is_only_its_name() {
    check(Handlers::new().message::<crate::collections::Queue<Secret>>(), &["message: string;"]);
}

#[test]
fn a_message_is_any_of_the_types_that_the_game_names() {
    check(Handlers::new(), &["message: unknown;"]);
    check(Handlers::new().message::<Order>().message::<String>(), &["message: Order | string;"]);
}

#[test]
fn a_type_is_what_travels_and_not_what_serde_would_write_for_people() {
    use std::net::{IpAddr, Ipv4Addr, SocketAddr};
    #[derive(Serialize, JsonSchema)]
    struct Banned;
    #[derive(Serialize, JsonSchema)]
    struct Visit {
        from: Option<Ipv4Addr>,
        through: IpAddr,
        verdict: Banned,
    }
    check(
        Handlers::new().message::<Visit>(),
        &[
            "from: number[] | null;",
            "through: { V4: number[]; } | { V6: number[]; };",
            "type Banned = unknown;",
        ],
    );
    let sockets = || Handlers::new().message::<Vec<SocketAddr>>();
    check(sockets(), &["message: unknown;"]);
    assert_eq!(Schemas::of(&sockets(), false).undescribed.len(), 1);
}

#[test]
fn a_socket_address_in_a_struct_is_not_typed_as_a_string() {
    #[derive(Serialize, JsonSchema)]
    struct Match {
        server: std::net::SocketAddr,
    }
    check(Handlers::new().message::<Match>(), &["server: unknown;"]);
}

#[test]
fn a_socket_address_is_found_wherever_it_is_and_a_string_stays_one() {
    use std::net::{SocketAddr, SocketAddrV4 as Renamed};
    fn as_text<S: serde::Serializer>(address: &SocketAddr, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(address)
    }
    #[derive(Serialize, JsonSchema)]
    struct Wrapped(Renamed);
    #[derive(Serialize, JsonSchema)]
    #[serde(transparent)]
    struct Bare<T>(T);
    #[derive(Serialize, JsonSchema)]
    #[serde(transparent)]
    struct Host(SocketAddr);
    #[derive(Serialize, JsonSchema)]
    struct Labelled<T> {
        label: T,
    }
    #[derive(Serialize, JsonSchema)]
    enum Route {
        Direct(SocketAddr),
        Relayed { by: Vec<Renamed>, pair: (u8, Host) },
    }
    #[derive(Serialize, JsonSchema)]
    struct Match {
        spare: Option<SocketAddr>,
        wrapped: Wrapped,
        generic: Labelled<SocketAddr>,
        named: Labelled<String>,
        bare: Bare<String>,
        #[serde(serialize_with = "as_text")]
        text: SocketAddr,
        route: Route,
    }
    _ = [
        Route::Direct(([0; 4], 0).into()),
        Route::Relayed { by: vec![], pair: (0, Host(([0; 4], 0).into())) },
    ];
    check(
        Handlers::new().message::<Match>(),
        &[
            "spare: unknown | null;",
            "type Wrapped = unknown;",
            "type Host = unknown;",
            "generic: unknown;",
            "label: string;",
            "bare: string;",
            "text: string;",
            "Direct: unknown;",
            "by: unknown;",
        ],
    );
}

/// See journal/bugs/socket-address-is-typed-as-text.md.
#[test]
#[should_panic(expected = "server: unknown;")]
fn known_bug_a_socket_address_is_not_typed_as_a_string_by_the_derive_of_schemars() {
    #[derive(Serialize, schemars::JsonSchema)]
    struct Match {
        server: std::net::SocketAddr,
    }
    check(Handlers::new().message::<Match>(), &["server: unknown;"]);
}
