//! The prelude's `#[derive(JsonSchema)]`.

use unzoned_api::annotations::DEFAULT_KEYWORD;
use unzoned_api::prelude::*;

#[test]
fn a_skipped_default_may_come_from_a_generic_function() {
    #[derive(Serialize, Deserialize, JsonSchema)]
    struct Bag<T: Serialize> {
        #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
        items: Vec<(u32, T)>,
        #[serde(default = "Default::default", skip_serializing_if = "String::is_empty")]
        label: String,
    }
    let schema = schemars::schema_for!(Bag<String>);
    assert_eq!(schema.as_value()["properties"]["items"]["default"], serde_json::json!([]));
}

#[test]
fn a_skipped_default_is_given_as_it_would_be_sent_and_the_same_each_time() {
    use std::collections::HashMap;
    mod doubled {
        pub fn serialize<S: serde::Serializer>(it: &u8, to: S) -> Result<S::Ok, S::Error> {
            to.serialize_u8(2 * it)
        }
    }
    fn always<T>(_: &T) -> bool {
        true
    }
    fn usual() -> Shop {
        Shop { prices: (7..12).map(|it| (it, 1)).collect(), size: 3 }
    }
    #[derive(Serialize, JsonSchema)]
    #[serde(default = "usual")]
    struct Shop {
        #[serde(skip_serializing_if = "always")]
        prices: HashMap<u8, u8>,
        #[serde(skip_serializing_if = "always", with = "doubled")]
        #[schemars(with = "u8")]
        size: u8,
    }
    let schema = schemars::schema_for!(Shop);
    let sent = |field: &str| &schema.as_value()["properties"][field][DEFAULT_KEYWORD];
    assert_eq!(*sent("prices"), serde_json::json!([0x85, 7, 1, 8, 1, 9, 1, 10, 1, 11, 1]));
    assert_eq!(*sent("size"), serde_json::json!([6]));
}

#[test]
fn a_type_that_is_only_read_may_have_a_default_that_cannot_be_written() {
    #[derive(Deserialize, JsonSchema, Default)]
    struct Secret;
    #[derive(Deserialize, JsonSchema, Default)]
    #[serde(default)]
    struct Login<T: Default> {
        #[serde(skip_serializing_if = "Option::is_none")]
        _secret: Option<Secret>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        _more: Vec<T>,
    }
    let schema = schemars::schema_for!(Login<u8>);
    assert!(schema.as_value()["properties"]["_secret"][DEFAULT_KEYWORD].is_null());
}

#[derive(Serialize, Deserialize, JsonSchema, PartialEq)]
struct Gem(u8);

#[test]
fn a_macro_may_name_the_type_of_a_skipped_field_through_its_crate() {
    fn ruby() -> Gem {
        Gem(7)
    }
    fn is_ruby(gem: &Gem) -> bool {
        *gem == ruby()
    }
    macro_rules! ring {
        () => {
            #[derive(Serialize, Deserialize, JsonSchema)]
            struct Ring {
                #[serde(default = "ruby", skip_serializing_if = "is_ruby")]
                gem: $crate::schemas::Gem,
            }
        };
    }
    ring!();
    let schema = schemars::schema_for!(Ring);
    assert_eq!(schema.as_value()["properties"]["gem"][DEFAULT_KEYWORD], serde_json::json!([7]));
}
