//! The prelude's `#[derive(JsonSchema)]` takes every skipped default that the derive of `schemars` takes.

use serde::Serializer;
use serde_json::{Value, json};
use unzoned_api::annotations::DEFAULT_KEYWORD;
use unzoned_api::prelude::*;

type Written<S> = std::result::Result<<S as Serializer>::Ok, <S as Serializer>::Error>;

/// The field's default as JSON, and as a reply would have it.
fn default_of<T: JsonSchema>(field: &str) -> Value {
    let schema = schemars::schema_for!(T);
    assert!(schema.get("required").is_none());
    let field = schema.as_value()["properties"][field].as_object().unwrap();
    json!([field.get("default"), field.get(DEFAULT_KEYWORD)])
}

fn always<T: ?Sized>(_: &T) -> bool {
    true
}

fn one() -> u8 {
    1
}

#[test]
fn a_serializer_may_panic_at_the_default_that_it_is_never_given() {
    fn some<S: Serializer>(it: &Option<u8>, to: S) -> Written<S> {
        to.serialize_u8(it.unwrap())
    }
    #[derive(JsonSchema, Default)]
    struct Guild(Option<u8>);
    impl Serialize for Guild {
        fn serialize<S: Serializer>(&self, to: S) -> Written<S> {
            some(&self.0, to)
        }
    }
    #[derive(Serialize, JsonSchema, Default)]
    #[serde(default)]
    struct Profile {
        #[serde(skip_serializing_if = "Option::is_none", serialize_with = "some")]
        rank: Option<u8>,
        #[serde(skip_serializing_if = "always")]
        guild: Guild,
        #[serde(default = "one", skip_serializing_if = "always")]
        level: u8,
    }
    assert_eq!(default_of::<Profile>("rank"), json!([null, null]));
    assert_eq!(default_of::<Profile>("guild"), json!([null, null]));
    assert_eq!(default_of::<Profile>("level"), json!([1, [1]]));
}

#[test]
fn a_function_may_have_the_name_of_a_variable_in_the_derive() {
    fn value<S: Serializer>(it: &u8, to: S) -> Written<S> {
        to.serialize_u8(it + 1)
    }
    fn to<S: Serializer>(it: &u8, to: S) -> Written<S> {
        to.serialize_u8(it + 2)
    }
    fn schema() -> Chest {
        Chest { gold: 0, gems: 0, keys: 0 }
    }
    #[derive(Serialize, JsonSchema)]
    #[serde(default = "schema")]
    struct Chest {
        #[serde(default = "one", skip_serializing_if = "always", serialize_with = "value")]
        gold: u8,
        #[serde(default = "one", skip_serializing_if = "always", serialize_with = "to")]
        gems: u8,
        #[serde(skip_serializing_if = "always")]
        keys: u8,
    }
    assert_eq!(default_of::<Chest>("gold"), json!([2, [2]]));
    assert_eq!(default_of::<Chest>("gems"), json!([3, [3]]));
}

#[test]
fn a_trait_of_the_game_may_give_every_type_a_method_called_encode() {
    trait Packet: Sized {
        fn encode(self) -> u8 {
            9
        }
    }
    impl<T> Packet for T {}
    #[derive(Serialize, JsonSchema)]
    struct Hero {
        #[serde(default = "one", skip_serializing_if = "always")]
        level: u8,
    }
    assert_eq!(one().encode(), 9);
    assert_eq!(default_of::<Hero>("level"), json!([1, [1]]));
}

#[test]
fn one_macro_may_give_another_a_type_of_its_crate() {
    macro_rules! maybe {
        ($of:ty) => { Option<$of> };
    }
    macro_rules! ring {
        () => {
            #[derive(Serialize, JsonSchema)]
            struct Ring {
                #[serde(default = "ruby", skip_serializing_if = "always")]
                gem: maybe!($crate::Gem),
            }
        };
    }
    fn ruby() -> Option<Gem> {
        Some(Gem(7))
    }
    ring!();
    assert_eq!(default_of::<Ring>("gem"), json!([7, [7]]));
}

#[derive(Serialize, JsonSchema)]
struct Gem(u8);

#[test]
fn a_type_that_is_only_written_may_have_a_default_of_another_type() {
    fn pair() -> &'static [u8; 2] {
        &[3, 4]
    }
    fn guest() -> &'static str {
        "g"
    }
    fn length<S: Serializer>(it: &[u8], to: S) -> Written<S> {
        it.len().serialize(to)
    }
    #[derive(Serialize, JsonSchema)]
    struct Badge {
        #[serde(default = "pair", skip_serializing_if = "always")]
        colors: &'static [u8],
        #[serde(default = "guest", skip_serializing_if = "str::is_empty")]
        name: String,
        #[serde(default = "guest", skip_serializing_if = "always", serialize_with = "length")]
        size: Vec<u8>,
    }
    assert_eq!(default_of::<Badge>("colors"), json!([[3, 4], [0x92, 3, 4]]));
    assert_eq!(default_of::<Badge>("name"), json!(["g", [0xa1, b'g']]));
    assert_eq!(default_of::<Badge>("size"), json!([null, null]));
}

#[test]
fn what_a_game_tells_schemars_of_a_default_is_followed() {
    #[derive(Deserialize, JsonSchema)]
    struct Order {
        #[serde(default = "one", skip_serializing_if = "always")]
        #[schemars(extend("default" = 5))]
        _price: u8,
    }
    assert_eq!(default_of::<Order>("_price"), json!([5, null]));
}
