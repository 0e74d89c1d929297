//! Words from the command line as a task's arguments. The parameter's type says what `7` or `true` means.

use std::collections::BTreeMap;

use rmpv::Value as Packed;
use serde_json::Value;
use serde_json::value::RawValue;

use super::schemas::{Definitions, Schemas, entries, list, referent};

/// As deep as a node takes arguments, and as deep as a schema is followed without reaching a value.
const MAX_DEPTH: usize = 32;

/// A task or a parameter that this program does not know is left to the cluster to judge.
pub(super) fn pack(schemas: &Schemas, task: &str, words: &[(String, String)]) -> Packed {
    let known = schemas.tasks.iter().find(|it| it.name == task).map_or(&[][..], |it| &it.arguments);
    let by_name = BTreeMap::from_iter(words.iter().map(|(name, word)| (name.as_str(), word.as_str())));
    let pack_one = |(name, word): (&str, &str)| {
        let schema = known.iter().find(|it| it.name == name).map_or(&Value::Null, |it| &it.schema);
        let expected = Expected::new([schema], &schemas.inputs);
        let json = serde_json::from_str::<&RawValue>(word).ok();
        (name.into(), json.and_then(|json| expected.read(json.get(), 0)).unwrap_or_else(|| word.into()))
    };
    Packed::Map(by_name.into_iter().map(pack_one).collect())
}

/// The schemas that a value may have, with references and unions laid flat.
struct Expected<'a> {
    choices: Vec<&'a Value>,
    definitions: &'a Definitions,
}

impl<'a> Expected<'a> {
    fn new(schemas: impl IntoIterator<Item = &'a Value>, definitions: &'a Definitions) -> Expected<'a> {
        let mut choices = Vec::from_iter(schemas);
        let mut level = 0..choices.len();
        for _ in 0..MAX_DEPTH {
            for nth in level.clone() {
                let schema = choices[nth];
                choices.extend(referent(schema, definitions).map(|(_, definition)| definition));
                choices.extend(["oneOf", "anyOf", "allOf"].iter().flat_map(|keyword| list(schema, keyword)));
            }
            level = level.end..choices.len();
        }
        Expected { choices, definitions }
    }

    fn allows(&self, name: &str) -> bool {
        self.choices.iter().any(|schema| list(schema, "type").iter().any(|it| it == name))
    }

    fn inside(&self, part: impl Fn(&'a Value) -> &'a Value) -> Expected<'a> {
        Expected::new(self.choices.iter().map(|schema| part(schema)), self.definitions)
    }

    /// `None` if this JSON is better taken for the text that it is. The digits of a long number are then kept.
    fn read(&self, json: &str, depth: usize) -> Option<Packed> {
        let plain: Packed = serde_json::from_str(json).ok()?;
        let fits = match plain {
            Packed::Nil => self.allows("null"),
            Packed::Boolean(_) => self.allows("boolean"),
            Packed::Integer(_) => self.allows("integer") || self.allows("number"),
            Packed::F32(_) | Packed::F64(_) => self.allows("number"),
            Packed::Array(_) => self.allows("array"),
            Packed::Map(_) => self.allows("object"),
            _ => true,
        };
        if !fits && self.allows("string") {
            return None;
        }
        let read = |expected: Expected, json: &RawValue| {
            expected.read(json.get(), depth + 1).unwrap_or_else(|| json.get().into())
        };
        Some(match plain {
            Packed::Array(_) if depth < MAX_DEPTH => {
                let items = serde_json::from_str::<Vec<&RawValue>>(json).ok()?.into_iter().enumerate();
                let item = |nth| self.inside(|it| list(it, "prefixItems").get(nth).unwrap_or(&it["items"]));
                Packed::Array(items.map(|(nth, json)| read(item(nth), json)).collect())
            }
            Packed::Map(_) if depth < MAX_DEPTH => {
                let fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(json).ok()?.into_iter();
                let has_numbers = self.choices.iter().any(|schema| entries(schema).0.is_some());
                let entry = |(key, json): (String, &RawValue)| {
                    let value =
                        read(self.inside(|it| it["properties"].get(&key).unwrap_or(entries(it).1)), json);
                    let number = serde_json::from_str(&key).ok().filter(|_| has_numbers);
                    (number.unwrap_or_else(|| key.into()), value)
                };
                Packed::Map(fields.map(entry).collect())
            }
            _ => self.wide_integer(json).unwrap_or(plain),
        })
    }

    /// MessagePack has no integers of 128 bits, so they travel as 16 bytes.
    fn wide_integer(&self, digits: &str) -> Option<Packed> {
        let bytes = self.choices.iter().find_map(|schema| match schema["format"].as_str()? {
            "uint128" => Some(digits.parse::<u128>().ok()?.to_be_bytes()),
            "int128" => Some(digits.parse::<i128>().ok()?.to_be_bytes()),
            _ => None,
        });
        bytes.map(|bytes| Packed::Binary(bytes.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Handlers;
    use crate::prelude::*;

    #[derive(Object, Serialize, Deserialize, Clone)]
    struct Player;

    #[derive(Serialize, Deserialize, JsonSchema)]
    enum Gift {
        Card { to: Ref<Player>, text: String },
    }

    #[derive(Serialize, Deserialize)]
    struct Undescribed(u32);

    #[allow(clippy::too_many_arguments, reason = "it has one of each type")]
    #[task]
    fn support(
        _tx: &mut Tx,
        _name: String,
        _note: Option<String>,
        _who: Ref<Player>,
        _gold: u64,
        _gifts: Vec<Gift>,
        _prices: BTreeMap<i32, u128>,
        _other: Undescribed,
    ) -> Result<()> {
        Ok(())
    }

    #[test]
    fn a_word_is_read_by_the_type_of_its_parameter() {
        let schemas = Schemas::of(&Handlers::new().operator(support), true);
        let cases = [
            ("_name", "123", r#""123""#),
            ("_name", "null", r#""null""#),
            ("_name", "[1, 2]", r#""[1, 2]""#),
            ("_name", r#""quoted""#, r#""quoted""#),
            ("_note", "1.50", r#""1.50""#),
            ("_note", "null", "nil"),
            ("_who", "7", "7"),
            ("_who", "1e3", r#""1e3""#),
            ("_who", "108123456789012345678", r#""108123456789012345678""#),
            ("_gold", "5", "5"),
            ("_gold", "five", r#""five""#),
            (
                "_gifts",
                r#"[{"Card": {"to": 108123456789012345678, "text": 40}}]"#,
                r#"[{"Card": {"text": "40", "to": "108123456789012345678"}}]"#,
            ),
            ("_prices", r#"{"-1": 258}"#, "{-1: [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2]}"),
            ("_other", "5", "5"),
            ("unheard_of", "[true]", "[true]"),
        ];
        for (name, word, expected) in cases {
            let packed = pack(&schemas, "support", &[(name.into(), word.into())]);
            assert_eq!(packed[name].to_string(), expected, "{name}={word}");
        }
    }
}
