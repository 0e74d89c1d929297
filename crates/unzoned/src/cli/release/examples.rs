//! Values that fit a JSON Schema, for a type that refuses the probe's samples, as a tagged enum does.

use serde_json::{Value, json};

use crate::cli::schemas::{Definitions, list, referent};

/// The schema's own examples, and then one for each of its variants. The type may still refuse any of them.
pub(super) fn of(schema: &Value, definitions: &Definitions) -> Vec<Value> {
    Maker { definitions, around: Vec::new() }.several(schema, usize::MAX)
}

struct Maker<'a> {
    definitions: &'a Definitions,
    /// The named types that it is inside. A value that held one of them again would never end.
    around: Vec<&'a Value>,
}

impl<'a> Maker<'a> {
    fn several(&mut self, schema: &'a Value, enough: usize) -> Vec<Value> {
        let named = list(schema, "examples").iter().chain(list(schema, "enum")).chain(schema.get("const"));
        let mut found = Vec::from_iter(named.cloned());
        let other = referent(schema, self.definitions).map(|it| it.1);
        for variant in other.into_iter().chain(list(schema, "oneOf")).chain(list(schema, "anyOf")) {
            if found.len() < enough && !self.around.iter().any(|&it| std::ptr::eq(it, variant)) {
                self.around.push(variant);
                found.extend(self.several(variant, enough));
                self.around.pop();
            }
        }
        // A tag stands beside the reference to its variant's struct, and a struct's fields beside a flattened enum.
        let own = self.by_type(schema);
        for fields in found.iter_mut().filter_map(Value::as_object_mut) {
            for (name, value) in own.iter().filter_map(Value::as_object).flatten() {
                fields.entry(name).or_insert_with(|| value.clone());
            }
        }
        found.extend(own);
        found
    }

    fn one(&mut self, schema: &'a Value) -> Option<Value> {
        self.several(schema, 1).into_iter().next()
    }

    fn by_type(&mut self, schema: &'a Value) -> Option<Value> {
        let least = |keyword| schema[keyword].as_u64().unwrap_or(0) as usize;
        if *schema == true {
            return Some(Value::Null);
        }
        // An option's last type is null.
        Some(match list(schema, "type").last().unwrap_or(&schema["type"]).as_str()? {
            "boolean" => json!(false),
            "integer" | "number" => json!(least("minimum").max(1)),
            "string" => json!(match schema["format"].as_str() {
                Some("date-time") => "2000-01-01T00:00:00Z".into(),
                Some("partial-date-time") => "2000-01-01T00:00:00".into(),
                Some("date") => "2000-01-01".into(),
                Some("partial-time") => "00:00:00".into(),
                Some("uri") => "about:blank".into(),
                _ => "1".repeat(least("minLength").max(1)),
            }),
            "array" => {
                let items = list(schema, "prefixItems").iter().chain(std::iter::repeat(&schema["items"]));
                items.take(least("minItems")).map(|item| self.one(item)).collect::<Option<_>>()?
            }
            "object" => (list(schema, "required").iter().filter_map(Value::as_str))
                .map(|name| Some((name, self.one(&schema["properties"][name])?)))
                .collect::<Option<_>>()?,
            _ => Value::Null,
        })
    }
}
