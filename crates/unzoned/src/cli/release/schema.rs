//! A stored type's JSON Schema, which is all that can be known of the parts that serde reads out of our sight.
//!
//! A part is found by its place. Names would not do, since two types may share one.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use unzoned_api::annotations::{DEFAULT_KEYWORD, ORIGIN_KEYWORD, SOCKET_KEYWORD};
use unzoned_api::host::probe::StoredType;
use unzoned_api::schemars::transform::{RecursiveTransform, Transform};
use unzoned_api::schemars::{Schema, SchemaGenerator};

use crate::cli::schemas::{Definitions, entries, list, referent};

pub(super) struct Description {
    whole: Value,
    definitions: Definitions,
}

/// One part's schema, which is null if there is none.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    schema: &'a Value,
    definitions: &'a Definitions,
}

impl Description {
    pub fn of(stored: StoredType) -> Description {
        let (mut generator, mut whole) = (SchemaGenerator::default(), Value::Null);
        for (argument, shape) in (stored.shapes)() {
            let place = if let Some(name) = argument { &mut whole["properties"][name] } else { &mut whole };
            *place = shape.schema.map_or(Value::Null, |schema| schema(&mut generator).to_value());
        }
        Description { whole, definitions: generator.take_definitions(true) }
    }

    pub fn whole(&self) -> Place<'_> {
        Place { schema: &self.whole, definitions: &self.definitions }
    }
}

impl<'a> Place<'a> {
    pub fn some(self) -> Place<'a> {
        self.part(|it| match list(it, "anyOf") {
            [some, none] if none["type"] == "null" => some,
            _ => it,
        })
    }

    /// Of a tuple or a list.
    pub fn item(self, at: usize) -> Place<'a> {
        self.part(|it| list(it, "prefixItems").get(at).unwrap_or(&it["items"]))
    }

    /// A schema says nothing of a map's keys.
    pub fn key(self) -> Place<'a> {
        self.part(|_| &Value::Null)
    }

    pub fn value(self) -> Place<'a> {
        self.part(|it| {
            it["properties"].as_object().and_then(|all| all.values().next()).unwrap_or(entries(it).1)
        })
    }

    /// A field, or what a variant holds.
    pub fn member(self, names: &[String]) -> Place<'a> {
        self.part(|it| {
            let mut owners = list(it, "oneOf").iter().chain([it]);
            owners
                .find_map(|owner| names.iter().find_map(|name| owner["properties"].get(name)))
                .unwrap_or(&Value::Null)
        })
    }

    /// Whether a struct is read without this field. `None` if its schema does not have the field.
    pub fn does_without(self, names: &[String]) -> Option<bool> {
        let schema = self.part(|it| it).schema;
        let name = names.iter().find(|&name| schema["properties"].get(name).is_some())?;
        Some(!list(schema, "required").iter().any(|it| it == name))
    }

    /// Values that the type may take.
    pub fn examples(self) -> Vec<Value> {
        super::examples::of(self.schema, self.definitions)
    }

    pub fn has_variants(self) -> bool {
        self.part(|it| &it["oneOf"]).schema.is_array()
    }

    fn part(self, of: impl FnOnce(&'a Value) -> &'a Value) -> Place<'a> {
        let chain = std::iter::successors(Some(self.schema), |it| Some(referent(it, self.definitions)?.1));
        Place { schema: of(chain.take(self.definitions.len() + 1).last().unwrap_or(self.schema)), ..self }
    }

    /// The schema and all that it refers to, without their comments, and numbered as they are met.
    pub fn gather(self) -> BTreeMap<String, Value> {
        let (mut wanted, mut schemas) = (vec![self.schema], BTreeMap::new());
        while let Some(Ok(mut schema)) = wanted.get(schemas.len()).map(|&it| Schema::try_from(it.clone())) {
            let simplify = |part: &mut Schema| {
                for comment in ["title", "description", DEFAULT_KEYWORD, ORIGIN_KEYWORD, SOCKET_KEYWORD] {
                    part.remove(comment);
                }
                if let Some((_, other)) = referent(part.as_value(), self.definitions) {
                    let number =
                        wanted.iter().position(|&it| std::ptr::eq(it, other)).unwrap_or(wanted.len());
                    wanted.extend((number == wanted.len()).then_some(other));
                    part.insert("$ref".into(), json!(number.to_string()));
                }
            };
            RecursiveTransform(simplify).transform(&mut schema);
            schemas.insert(schemas.len().to_string(), schema.to_value());
        }
        schemas
    }
}
