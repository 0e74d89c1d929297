//! The serde attributes that a codec knows, and the names that they give to fields and variants.

use std::collections::BTreeSet;

use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{Attribute, Expr, ExprLit, Ident, Lit, Meta, MetaNameValue, Token};

#[derive(Default)]
pub struct Attributes {
    rename: Option<String>,
    rename_all: Option<String>,
    aliases: Vec<String>,
    pub is_transparent: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Field,
    Variant,
}

pub fn serde_options(attributes: &[Attribute]) -> impl Iterator<Item = syn::Result<Meta>> {
    let lists = attributes.iter().filter(|attribute| attribute.path().is_ident("serde"));
    lists.flat_map(|list| match list.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated) {
        Ok(options) => options.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

impl Attributes {
    /// `None` if there is any that could change what is written, or what comes back.
    pub fn parse(attributes: &[Attribute]) -> Option<Attributes> {
        let mut parsed = Attributes::default();
        for option in serde_options(attributes) {
            let option = option.ok()?;
            let text = match &option {
                Meta::NameValue(MetaNameValue {
                    value: Expr::Lit(ExprLit { lit: Lit::Str(it), .. }),
                    ..
                }) => Some(it.value()),
                _ => None,
            };
            match &*option.path().get_ident()?.to_string() {
                "rename" => parsed.rename = Some(text?),
                "rename_all" => parsed.rename_all = Some(text?),
                "alias" => parsed.aliases.push(text?),
                "transparent" => parsed.is_transparent = true,
                "default" | "deny_unknown_fields" | "bound" | "expecting" => {}
                _ => return None,
            }
        }
        Some(parsed)
    }

    /// What a field or a variant with these attributes is written as, in an `owner` with those.
    pub fn name(&self, ident: &Ident, kind: Kind, owner: &Attributes) -> Option<String> {
        let name = ident.unraw().to_string();
        match (&self.rename, &owner.rename_all) {
            (Some(rename), _) => Some(rename.clone()),
            (None, Some(rule)) if name.is_ascii() => in_case(&name, kind, rule),
            (None, rule) => rule.is_none().then_some(name),
        }
    }

    /// All that it is read from.
    pub fn spellings(&self, name: String) -> Vec<String> {
        BTreeSet::from_iter(self.aliases.iter().cloned().chain([name])).into_iter().collect()
    }
}

/// Serde would read one of two with the same name as the other.
pub fn are_distinct(spellings: Vec<String>) -> bool {
    spellings.len() == BTreeSet::from_iter(&spellings).len()
}

/// Serde takes a field's name to be in snake case, and a variant's in Pascal case.
fn in_case(name: &str, kind: Kind, rule: &str) -> Option<String> {
    let capitalized = |word: &str| word.get(..1).map(|first| first.to_uppercase() + &word[1..]);
    let separated = |(at, letter): (usize, char)| {
        (at > 0 && letter.is_uppercase()).then_some('_').into_iter().chain([letter.to_ascii_lowercase()])
    };
    let (snake, pascal): (String, String) = match kind {
        Kind::Field => (name.into(), name.split('_').filter_map(capitalized).collect()),
        Kind::Variant => (name.char_indices().flat_map(separated).collect(), name.into()),
    };
    Some(match rule {
        "lowercase" if kind == Kind::Field => snake,
        "lowercase" => name.to_lowercase(),
        "UPPERCASE" => name.to_uppercase(),
        "PascalCase" => pascal,
        "camelCase" => pascal.get(..1)?.to_lowercase() + &pascal[1..],
        "snake_case" => snake,
        "SCREAMING_SNAKE_CASE" => snake.to_uppercase(),
        "kebab-case" => snake.replace('_', "-"),
        "SCREAMING-KEBAB-CASE" => snake.to_uppercase().replace('_', "-"),
        _ => return None,
    })
}
