//! The prelude's `#[derive(JsonSchema)]`. That of `schemars` omits a default which would be skipped, though a client needs it most.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Attribute, Data, DeriveInput, Field, Meta, parse_quote};

use crate::codec::serde_options;

/// The attributes of a type that `schemars` reads.
const READ: [&str; 7] = ["schemars", "serde", "validate", "garde", "doc", "deprecated", "repr"];
const SKIP: &str = "skip_serializing_if";

/// A copy of the item, which is removed once `schemars` has seen it. So the `impl` is for the original.
pub fn expand(mut item: DeriveInput) -> TokenStream {
    let api = crate::api_path();
    item.attrs.retain(|it| READ.iter().any(|name| it.path().is_ident(name)));
    let struct_has_default = option(&item.attrs, "default").is_some();
    for field in fields(&mut item.data).into_iter().filter(|it| may_skip_own_default(it, struct_has_default))
    {
        let of = &field.ty;
        let never = quote!(#api::__private::never::<#of>).to_string();
        field.attrs.push(parse_quote!(#[schemars(skip_serializing_if = #never)]));
    }
    quote! {
        #[derive(#api::schemars::JsonSchema)]
        #[#api::__private::remove]
        #item
    }
}

fn fields(data: &mut Data) -> Vec<&mut Field> {
    match data {
        Data::Struct(it) => it.fields.iter_mut().collect(),
        Data::Enum(it) => it.variants.iter_mut().flat_map(|variant| &mut variant.fields).collect(),
        Data::Union(_) => Vec::new(),
    }
}

fn may_skip_own_default(Field { attrs, .. }: &Field, struct_has_default: bool) -> bool {
    let overrides = |it: &Attribute| {
        let list = it.meta.require_list().ok().filter(|list| list.path.is_ident("schemars"));
        list.is_some_and(|list| list.tokens.clone().into_iter().any(|token| token.to_string() == SKIP))
    };
    option(attrs, "default").map_or(struct_has_default, |it| matches!(it, Meta::NameValue(_)))
        && option(attrs, SKIP).is_some()
        && !attrs.iter().any(overrides)
}

fn option(attributes: &[Attribute], word: &str) -> Option<Meta> {
    serde_options(attributes).flatten().find(|option| option.path().is_ident(word))
}
