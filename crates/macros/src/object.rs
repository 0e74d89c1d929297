//! `#[derive(Object)]`: gives a type its kind, and refuses fields that would not be stored.

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{Data, DeriveInput, Error, Field, LitStr, Meta, Result, Token};

const MAX_KIND_BYTES: usize = 64;

pub fn expand(item: DeriveInput) -> Result<TokenStream> {
    if !item.generics.params.is_empty() {
        return Err(Error::new_spanned(
            &item.generics,
            "an object cannot be generic, because a kind names one type: wrap it in a struct for each use",
        ));
    }
    match &item.data {
        Data::Struct(data) => data.fields.iter().try_for_each(check_stored)?,
        Data::Enum(data) => data.variants.iter().flat_map(|v| &v.fields).try_for_each(check_stored)?,
        Data::Union(data) => {
            return Err(Error::new_spanned(data.union_token, "an object cannot be a union: use an enum"));
        }
    }
    let (api, name, kind) = (crate::api_path(), &item.ident, kind(&item)?);
    let shape = crate::shape::of(&api, name);
    Ok(quote! {
        #[automatically_derived]
        impl #api::Object for #name {
            const KIND: &'static str = #kind;

            fn shape() -> #api::shape::Shape {
                #shape
            }
        }
    })
}

fn kind(item: &DeriveInput) -> Result<LitStr> {
    let mut kind = LitStr::new(&item.ident.unraw().to_string().to_snake_case(), item.ident.span());
    for attribute in item.attrs.iter().filter(|attribute| attribute.path().is_ident("object")) {
        attribute.parse_nested_meta(|option| {
            if !option.path.is_ident("kind") {
                return Err(option.error("the only option is `#[object(kind = \"...\")]`"));
            }
            kind = option.value()?.parse()?;
            Ok(())
        })?;
    }
    let text = kind.value();
    let plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
    if !plain || !(1..=MAX_KIND_BYTES).contains(&text.len()) {
        let fix = format!(
            "a kind is 1 to {MAX_KIND_BYTES} ASCII letters, digits, `_`, `-` or `.`, \
             as in `#[object(kind = \"guild_vault\")]`"
        );
        return Err(Error::new(kind.span(), fix));
    }
    Ok(kind)
}

/// A skipped field would last while its object is cached, and vanish when it moves or a leader changes.
fn check_stored(field: &Field) -> Result<()> {
    let mut options = (field.attrs.iter())
        .filter(|attribute| attribute.path().is_ident("serde"))
        .filter_map(|attribute| {
            attribute.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated).ok()
        })
        .flatten();
    let skips = ["skip", "skip_serializing", "skip_deserializing"];
    match options.find(|option| skips.iter().any(|skip| option.path().is_ident(skip))) {
        Some(skip) => Err(Error::new_spanned(
            skip,
            "a skipped field would be lost whenever its object moves: store it, or compute it in a method",
        )),
        None => Ok(()),
    }
}
