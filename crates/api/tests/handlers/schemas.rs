//! The prelude's `#[derive(JsonSchema)]`.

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
