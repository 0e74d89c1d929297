//! Implements serde's traits for a type, just as serde's derives would.
//!
//! One derive cannot add another to its type. So serde derives them for a copy of the definition, as it does for a type of
//! another crate, and the type's own traits call those.

use proc_macro2::{Group, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote};
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{Attribute, Data, DeriveInput, Error, Field, Generics, LitStr, Meta, Result, Token, Visibility};
use syn::{WherePredicate, parse_quote};

use super::names::serde_options;

pub fn implement(item: &DeriveInput) -> Result<TokenStream> {
    if let Some(lifetime) = item.generics.lifetimes().next() {
        return Err(Error::new_spanned(
            lifetime,
            "what is stored owns its parts: use a type such as `String` or `Vec<T>`",
        ));
    }
    let (api, name) = (crate::api_path(), &item.ident);
    let serde = quote!(#api::__private::serde);
    let (_, parameters, _) = item.generics.split_for_impl();
    let shadow = shadow(item, &serde, &quote!(#name #parameters))?;
    let own_bounds = serde_options(&item.attrs).flatten().find_map(|option| match option {
        Meta::NameValue(it) if it.path.is_ident("bound") => {
            syn::parse2::<LitStr>(it.value.to_token_stream()).ok()
        }
        _ => None,
    });
    let own_bounds = own_bounds
        .map(|it| it.parse_with(Punctuated::<WherePredicate, Token![,]>::parse_terminated))
        .transpose()?;
    let with_bound = |mut generics: Generics, bound: TokenStream| {
        match &own_bounds {
            Some(own) => generics.make_where_clause().predicates.extend(own.clone()),
            None => generics.type_params_mut().for_each(|it| it.bounds.push(parse_quote!(#bound))),
        }
        generics
    };
    let writing = with_bound(item.generics.clone(), quote!(#serde::Serialize));
    let mut reading = with_bound(item.generics.clone(), quote!(#serde::Deserialize<'de>));
    reading.params.insert(0, parse_quote!('de));
    let ((writing, _, conditions), (reading, _, _)) = (writing.split_for_impl(), reading.split_for_impl());
    let parameters_again = parameters.as_turbofish();
    Ok(quote! {
        const _: () = {
            #shadow

            #[automatically_derived]
            impl #writing #serde::Serialize for #name #parameters #conditions {
                fn serialize<__S: #serde::Serializer>(&self, to: __S) -> ::core::result::Result<__S::Ok, __S::Error> {
                    __Shadow #parameters_again::serialize(self, to)
                }
            }

            #[automatically_derived]
            impl #reading #serde::Deserialize<'de> for #name #parameters #conditions {
                fn deserialize<__D: #serde::Deserializer<'de>>(from: __D) -> ::core::result::Result<Self, __D::Error> {
                    __Shadow #parameters_again::deserialize(from)
                }
            }
        };
    })
}

fn shadow(item: &DeriveInput, serde: &TokenStream, itself: &TokenStream) -> Result<TokenStream> {
    let mut copy =
        DeriveInput { ident: format_ident!("__Shadow"), vis: Visibility::Inherited, ..item.clone() };
    let strip = |attributes: &mut Vec<Attribute>| attributes.retain(|it| it.path().is_ident("serde"));
    let strip_field = |field: &mut Field| {
        strip(&mut field.attrs);
        field.ty = syn::Type::Verbatim(without_self(field.ty.to_token_stream(), itself));
    };
    copy.attrs.clear();
    // A bare `default` would ask for the copy's.
    let options =
        serde_options(&item.attrs).collect::<Result<Vec<_>>>()?.into_iter().map(|option| match option {
            Meta::Path(it) if it.is_ident("default") => {
                parse_quote!(default = "::core::default::Default::default")
            }
            other => other,
        });
    match &mut copy.data {
        Data::Struct(data) => data.fields.iter_mut().for_each(strip_field),
        Data::Enum(data) => data.variants.iter_mut().for_each(|variant| {
            strip(&mut variant.attrs);
            variant.discriminant = None;
            variant.fields.iter_mut().for_each(strip_field);
        }),
        Data::Union(data) => {
            return Err(Error::new_spanned(data.union_token, "a union cannot be stored: use an enum"));
        }
    }
    let has = |word: &str| serde_options(&item.attrs).flatten().any(|it| it.path().is_ident(word));
    let (remote, name, path) = (item.ident.to_string(), item.ident.unraw().to_string(), serde.to_string());
    let rename = (!has("rename")).then(|| quote!(#[serde(rename = #name)]));
    let path = (!has("crate")).then(|| quote!(#[serde(crate = #path)]));
    Ok(quote! {
        #[derive(#serde::Serialize, #serde::Deserialize)]
        #[serde(remote = #remote, #(#options),*)]
        #rename
        #path
        #[allow(dead_code, nonstandard_style, clippy::all)]
        #copy
    })
}

/// In the copy, `Self` would be the copy.
fn without_self(ty: TokenStream, itself: &TokenStream) -> TokenStream {
    let replace = |token| match token {
        TokenTree::Ident(it) if it == "Self" => itself.clone(),
        TokenTree::Group(it) => {
            Group::new(it.delimiter(), without_self(it.stream(), itself)).into_token_stream()
        }
        other => other.into(),
    };
    ty.into_iter().map(replace).collect()
}
