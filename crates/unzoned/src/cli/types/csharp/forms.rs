//! Which of serde's forms a definition has, read back from the schema that `schemars` made of it.

use serde_json::Value;

use crate::cli::schemas::{Definitions, description, list, referent};

/// What gets a class or an enum of its own. Any other definition stands for the type that it wraps.
pub(super) enum Form<'a> {
    Struct(Vec<Field<'a>>),
    /// No variant holds anything.
    Enum(Vec<Variant<'a>>),
    /// `tag` is the field that names the variant. Without one, it is a string or a map's only key.
    Union {
        tag: Option<&'a str>,
        variants: Vec<Variant<'a>>,
    },
}

pub(super) struct Field<'a> {
    pub name: &'a str,
    pub schema: &'a Value,
    pub is_optional: bool,
}

pub(super) struct Variant<'a> {
    pub name: &'a str,
    pub docs: String,
    pub content: Content<'a>,
}

pub(super) enum Content<'a> {
    Nothing,
    One(&'a Value),
    Fields(Vec<Field<'a>>),
}

pub(super) fn form<'a>(schema: &'a Value, definitions: &'a Definitions) -> Option<Form<'a>> {
    if let Some(fields) = fields(schema) {
        return Some(Form::Struct(fields));
    }
    // It is a struct with a flattened enum if it has both.
    let choices = match (schema.get("oneOf"), schema.get("properties")) {
        (None, _) => std::slice::from_ref(schema),
        (Some(_), None) => list(schema, "oneOf"),
        (Some(_), Some(_)) => return None,
    };
    let is_tag =
        |name: &&String| choices.iter().all(|choice| choice["properties"][name]["const"].is_string());
    if let Some(tag) = choices.first()?["properties"].as_object().and_then(|it| it.keys().find(is_tag)) {
        let variants =
            choices.iter().map(|choice| tagged(choice, tag, definitions)).collect::<Option<_>>()?;
        return Some(Form::Union { tag: Some(tag), variants });
    }
    let variants: Vec<_> =
        choices.iter().map(plain).collect::<Option<Vec<_>>>()?.into_iter().flatten().collect();
    Some(match variants.iter().all(|variant| matches!(variant.content, Content::Nothing)) {
        true => Form::Enum(variants),
        false => Form::Union { tag: None, variants },
    })
}

/// `None` unless it is a struct, and no more than that.
fn fields(schema: &Value) -> Option<Vec<Field<'_>>> {
    let has = |keyword| schema.get(keyword).is_some_and(|it| it != false);
    let is_more = ["$ref", "oneOf", "anyOf", "allOf", "patternProperties", "additionalProperties"].map(has);
    (schema["type"] == "object" && !is_more.contains(&true)).then(|| own_fields(schema).collect())
}

fn own_fields(schema: &Value) -> impl Iterator<Item = Field<'_>> {
    let required = list(schema, "required");
    schema["properties"].as_object().into_iter().flatten().map(|(name, schema)| Field {
        name,
        schema,
        is_optional: !required.contains(&name.as_str().into()),
    })
}

/// A variant with its tag among its fields. One that wraps a struct has that struct's fields.
fn tagged<'a>(choice: &'a Value, tag: &str, definitions: &'a Definitions) -> Option<Variant<'a>> {
    let mut all = match referent(choice, definitions) {
        Some((_, wrapped)) => fields(wrapped)?,
        None => fields(choice)?,
    };
    all.retain(|field| field.name != tag);
    let name = choice["properties"][tag]["const"].as_str()?;
    Some(Variant { name, docs: description(choice), content: Content::Fields(all) })
}

/// Variants in serde's usual form. Those that have neither content nor docs share one choice.
fn plain(choice: &Value) -> Option<Vec<Variant<'_>>> {
    let variant = |name, content| Variant { name, docs: description(choice), content };
    let names = [list(choice, "const"), list(choice, "enum")];
    if names.iter().any(|names| !names.is_empty()) {
        return names
            .into_iter()
            .flatten()
            .map(|name| Some(variant(name.as_str()?, Content::Nothing)))
            .collect();
    }
    let [Field { name, schema, is_optional: false }] = fields(choice)?[..] else { return None };
    Some(vec![variant(name, fields(schema).map_or(Content::One(schema), Content::Fields))])
}
