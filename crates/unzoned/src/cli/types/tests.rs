use std::collections::BTreeMap;

use super::typescript::{PRELUDE, generate};
use crate::Handlers;
use crate::cli::schemas::{Lack, Schemas};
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
    generate(&Schemas::for_clients(handlers, for_operators))[PRELUDE.len()..]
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
    assert!(
        Schemas::for_clients(&handlers, false)
            .undescribed
            .first()
            .is_some_and(|(rust, _)| rust.ends_with("Secret>"))
    );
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
    assert_eq!(Schemas::for_clients(&sockets(), false).undescribed.len(), 1);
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

#[test]
fn a_socket_address_is_not_typed_as_a_string_by_the_derive_of_schemars() {
    #[derive(Serialize, schemars::JsonSchema)]
    struct Match {
        server: std::net::SocketAddr,
    }
    check(Handlers::new().message::<Match>(), &["server: unknown;"]);
}

/// As the types of another crate would be.
mod foreign {
    use std::net::SocketAddr;

    use serde::Serialize;

    use crate::prelude::schemars;

    #[derive(Serialize, schemars::JsonSchema, Clone)]
    #[serde(transparent)]
    pub struct Host(SocketAddr);

    #[derive(Serialize, schemars::JsonSchema)]
    pub struct Site {
        site: Option<SocketAddr>,
        port: u16,
        flag: char,
        pub(super) deeper: Vec<Deeper>,
    }

    #[derive(Serialize, schemars::JsonSchema)]
    pub struct Deeper(SocketAddr);

    #[derive(Serialize, schemars::JsonSchema)]
    pub struct Flat {
        flat: SocketAddr,
    }
}

#[test]
fn no_type_can_hide_a_socket_address_in_a_string() {
    use std::net::SocketAddr as Renamed;

    use self::foreign::{Flat, Host, Site};
    #[derive(Serialize, JsonSchema)]
    #[serde(transparent)]
    struct Bare(Renamed);
    #[derive(Serialize, JsonSchema)]
    #[serde(transparent)]
    struct BareSite(Site);
    #[derive(Serialize, JsonSchema, Clone)]
    #[serde(into = "Renamed")]
    struct Converted(Renamed);
    impl From<Converted> for Renamed {
        fn from(it: Converted) -> Renamed {
            it.0
        }
    }
    #[derive(Serialize, JsonSchema)]
    struct Labelled<T> {
        label: T,
    }
    #[derive(Serialize, JsonSchema)]
    struct Match {
        name: String,
        bare: Bare,
        converted: Converted,
        site: BareSite,
        hosts: Vec<Host>,
        first: Labelled<String>,
        second: Labelled<Host>,
        tried: std::result::Result<u8, Host>,
        page: Page<u8, Host>,
        #[serde(flatten)]
        rest: Flat,
    }
    let handlers = || Handlers::new().message::<Match>().message::<Host>();
    let expected = [
        "message: Match | unknown;",
        "name: string;",
        "bare: unknown;",
        "type Converted = unknown;",
        "flag: string; port: number; site: unknown | null;",
        "type Deeper = unknown;",
        "hosts: unknown[];",
        "label: unknown;",
        "Err: unknown;",
        "entries: Array<[number, unknown]>;",
        "flat: unknown;",
    ];
    check(handlers(), &expected);
    let warned = Schemas::for_clients(&handlers(), false).undescribed;
    assert!(warned.contains(&(std::any::type_name::<Host>().into(), Lack::Origin)), "{warned:?}");
}

#[test]
fn the_strings_of_a_games_own_types_stay_strings() {
    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Hidden;
    #[derive(Serialize, JsonSchema)]
    #[serde(transparent)]
    struct Name(String);
    #[derive(Serialize, JsonSchema)]
    #[serde(transparent)]
    struct Nickname(Option<String>);
    #[derive(Serialize, JsonSchema)]
    #[schemars(with = "String")]
    struct Code(u8);
    #[derive(Serialize, JsonSchema)]
    struct Crew {
        name: Name,
        nickname: Nickname,
        code: Code,
        mates: Vec<(String, Crew, Ref<Hidden>)>,
        orders: std::collections::HashMap<Name, (Order, Box<str>)>,
        tried: std::result::Result<Ship, String>,
        page: Page<String, Name>,
        timer: TimerHandle,
        #[schemars(with = "String")]
        host: foreign::Host,
        #[serde(flatten)]
        rest: BTreeMap<String, String>,
    }
    let handlers = Handlers::new().message::<Crew>().message::<(Name, &'static str)>();
    let types = types(&handlers, false);
    assert!(
        !types.contains("unknown") && !types.contains("type Name") && !types.contains("type Code"),
        "{types}"
    );
    assert_eq!(Schemas::for_clients(&handlers, false).undescribed, [].into());
}

#[test]
fn csharp_reads_a_skipped_field_as_null_only_if_it_is_known_to_be() {
    fn hundred() -> Option<u32> {
        Some(100)
    }
    fn always<T>(_: &T) -> bool {
        true
    }
    #[derive(Serialize, schemars::JsonSchema)]
    struct Theirs {
        #[serde(default = "hundred", skip_serializing_if = "always")]
        fee: Option<u32>,
    }
    #[derive(Serialize, JsonSchema)]
    struct Ours {
        #[serde(skip_serializing_if = "Option::is_none")]
        note: Option<String>,
        #[serde(default, skip_serializing_if = "always")]
        crates: u8,
    }
    let schemas = Schemas::for_clients(&Handlers::new().message::<(Theirs, Ours)>(), false);
    let text = super::csharp::generate(&schemas, "Game");
    for part in [
        "public U::Optional<uint?> Fee;",
        "public string? Note ",
        "if (v.Crates is null) { r = new U::Reader(new byte[] { 0 })",
    ] {
        assert!(text.contains(part), "`{part}` is not in: {text}");
    }
}

#[test]
fn a_plain_view_is_only_told_to_describe_itself() {
    let watched = || Handlers::new().watch(anyone, |ship: &Ship| ship.speed > 0.0);
    let (rust, lack) = Schemas::for_clients(&watched(), false).undescribed.pop_first().unwrap();
    let advice = super::advice(&rust, lack, "`unknown`");
    assert_eq!(advice, "the view `bool` is `unknown`: add `.describe::<bool>()` to the `Game`");
    check(watched().describe::<bool>(), &["objects: { ship: boolean; };"]);
}
