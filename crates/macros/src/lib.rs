//! `#[task]`, `#[map_key]`, and the derives of `Object`, `Codec`, `Indexable` and `JsonSchema`. Games get them from `unzoned::prelude`.
//!
//! None adds a name to the module that uses it. Their compile errors are pinned in `crates/api/tests/ui`.

mod codec;
mod index;
mod json_schema;
mod map_key;
mod object;
mod shape;
mod task;

use proc_macro::TokenStream;
use proc_macro_crate::{FoundCrate, crate_name};
use syn::{Error, Path, parse_macro_input, parse_quote};

/// Turns a handler into a task.
///
/// The function takes `tx: &mut Tx` and then its arguments, which clients send by name, and returns a
/// `Result`. Afterwards the function's name stands for the task: `pay` is what you register, and
/// `pay(to, gold)`, without `tx`, is a call that a handler can schedule or run.
///
/// `#[task(name = "...")]` sets the name that clients use. `#[serde(...)]` on an argument works as on a field.
#[proc_macro_attribute]
pub fn task(options: TokenStream, function: TokenStream) -> TokenStream {
    syn::parse(function)
        .map_err(|error| Error::new(error.span(), format!("{error}: `#[task]` goes on a function")))
        .and_then(|function| task::expand(options.into(), function))
        .unwrap_or_else(Error::into_compile_error)
        .into()
}

/// Lets a map look for keys of this type. Put it before any `#[derive]`.
///
/// It derives `Clone`, `Serialize`, `Deserialize`, `Ord` and what that needs, so that none can be written by hand. Your own derives may
/// name them too. Each field must be a key, and serde's attributes may only rename.
///
/// `#[map_key(unsorted)]` is for a `Map` only. It leaves equality and order to you, and allows floats.
#[proc_macro_attribute]
pub fn map_key(options: TokenStream, item: TokenStream) -> TokenStream {
    map_key::expand(options.into(), parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// For that attribute's output only.
#[doc(hidden)]
#[proc_macro_derive(DerivedKey, attributes(sorted_key))]
pub fn derived_key(item: TokenStream) -> TokenStream {
    map_key::implement(&parse_macro_input!(item)).into()
}

/// Lets a type be stored in the world. Its kind is its name in snake case, or `#[object(kind = "...")]`.
///
/// `#[object(version = 2, upgrade = function)]` has `function` convert objects that were stored as version 1.
/// `#[object(keep_unknown_fields)]` lets this build change objects to which a newer one has added fields.
/// `#[index(by_price = (kind, price))]` declares an index, and gives the type a function `by_price()` that asks it.
#[proc_macro_derive(Object, attributes(object, index))]
pub fn object(item: TokenStream) -> TokenStream {
    object::expand(parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// Lets an index have a field of this type: an enum without fields, or a struct that wraps one value.
#[proc_macro_derive(Indexable)]
pub fn indexable(item: TokenStream) -> TokenStream {
    index::indexable(&parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// Implements `Serialize` and `Deserialize` just as serde's derives would, and a codec that is much faster. Use it in their
/// place, on an object and on the structs and enums in it.
///
/// What is stored stays the same, so it can be added or removed at any time. `docs/game/codecs.md` says which types have a codec.
#[proc_macro_derive(Codec, attributes(serde))]
pub fn codec(item: TokenStream) -> TokenStream {
    codec::expand(&parse_macro_input!(item)).unwrap_or_else(Error::into_compile_error).into()
}

/// Describes a type for generated clients. It is the derive of `schemars`, but also gives a default that would be skipped,
/// and does not take a socket's address for a string.
#[proc_macro_derive(JsonSchema, attributes(schemars, serde, validate, garde))]
pub fn json_schema(item: TokenStream) -> TokenStream {
    json_schema::expand(parse_macro_input!(item)).into()
}

/// For that derive's output only.
#[doc(hidden)]
#[proc_macro_attribute]
pub fn remove(_options: TokenStream, _item: TokenStream) -> TokenStream {
    TokenStream::new()
}

/// Where the calling crate finds the API: in `unzoned` if it depends on that, or else in `unzoned-api`.
fn api_path() -> Path {
    let name = ["unzoned", "unzoned-api"].into_iter().find_map(|package| match crate_name(package) {
        Ok(FoundCrate::Name(name)) => Some(name),
        Ok(FoundCrate::Itself) | Err(_) => None,
    });
    let name = quote::format_ident!("{}", name.as_deref().unwrap_or("unzoned_api"));
    parse_quote!(::#name)
}
