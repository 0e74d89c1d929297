//! `#[index(...)]` on an object, and `#[derive(Indexable)]` on the type of one of its fields.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::meta::ParseNestedMeta;
use syn::punctuated::Punctuated;
use syn::spanned::Spanned;
use syn::{Attribute, Data, DataStruct, DeriveInput, Error, Field, Fields, Ident, LitInt, Result, Token};

const MAX_NAME_BYTES: usize = 64;
const FORMS: &str = "write `#[index(by_price = (kind, price))]`, or `#[index(by_name = unique(name))]`";

struct Index<'a> {
    name: Ident,
    is_unique: bool,
    since: u16,
    fields: Vec<&'a Field>,
}

/// What the attributes add to the object's type, if it has any.
pub fn expand(item: &DeriveInput, version: u16) -> Result<Option<TokenStream>> {
    let mut indexes = Vec::new();
    for attribute in item.attrs.iter().filter(|attribute| attribute.path().is_ident("index")) {
        parse(item, attribute, version, &mut indexes)?;
    }
    if indexes.is_empty() {
        return Ok(None);
    }
    let (api, object, visibility) = (crate::api_path(), &item.ident, &item.vis);
    let (mut declarations, mut writers, mut queries) = (Vec::new(), Vec::new(), Vec::new());
    for (place, Index { name, is_unique, since, fields }) in indexes.iter().enumerate() {
        let texts = Vec::from_iter(fields.iter().flat_map(|it| &it.ident).map(|it| it.unraw().to_string()));
        let traits = Vec::from_iter(
            fields
                .iter()
                .map(|Field { ty, .. }| quote_spanned!(ty.span()=> <#ty as #api::indexes::Indexable>)),
        );
        let (text, members) = (name.unraw().to_string(), fields.iter().map(|it| &it.ident));
        let is_converted = converts(&item.attrs) || fields.iter().any(|it| converts(&it.attrs));
        declarations.push(quote! {
            #api::indexes::Declaration {
                name: #text, is_unique: #is_unique, since: #since, fields: &[#((#texts, #traits::describe)),*],
                is_converted: #is_converted #(|| #traits::IS_CONVERTED)*,
            }
        });
        writers.push(quote!(#place => { #(#traits::write_key(&self.#members, key);)* }));
        let types = fields.iter().rfold(quote!(()), |rest, Field { ty, .. }| quote!((#ty, #rest)));
        let doc = format!("All of these objects, by `{}`.", texts.join("` and then `"));
        queries.push(quote! {
            #[doc = #doc]
            #visibility fn #name() -> #api::indexes::Query<Self, #types> {
                #api::indexes::Query::of_index(#place)
            }
        });
    }
    Ok(Some(quote! {
        #[automatically_derived]
        impl #api::indexes::Indexed for #object {
            const INDEXES: &'static [#api::indexes::Declaration] = &[#(#declarations),*];

            fn write_fields(&self, place: usize, key: &mut ::std::vec::Vec<u8>) {
                match place {
                    #(#writers)*
                    _ => ::core::unreachable!(),
                }
            }
        }

        #[allow(dead_code, private_interfaces, clippy::type_complexity)]
        impl #object {
            #(#queries)*
        }
    }))
}

fn parse<'a>(
    item: &'a DeriveInput,
    attribute: &Attribute,
    version: u16,
    all: &mut Vec<Index<'a>>,
) -> Result<()> {
    let Data::Struct(DataStruct { fields: Fields::Named(fields), .. }) = &item.data else {
        return Err(Error::new_spanned(attribute, "only a struct with named fields can have an index"));
    };
    let (first, mut since) = (all.len(), version);
    attribute.meta.require_list().map_err(|_| Error::new_spanned(attribute, FORMS))?;
    attribute.parse_nested_meta(|option| {
        let name = option.path.get_ident().filter(|_| option.input.peek(Token![=]));
        let name = name.ok_or_else(|| option.error(format!("an index needs a name: {FORMS}")))?.clone();
        if name == "since" {
            let fix = format!(
                "`since` takes the version, 1 to {version}, since which no upgrade has changed these fields"
            );
            let number = option.value()?.parse::<LitInt>().and_then(|it| it.base10_parse()).ok();
            since = number.filter(|it| (1..=version).contains(it)).ok_or_else(|| option.error(fix))?;
            return Ok(());
        } else if all.iter().any(|it| it.name == name) {
            return Err(option.error(format!("there are two indexes `{name}`: rename one")));
        } else if name.to_string().len() > MAX_NAME_BYTES {
            return Err(option.error(format!("an index's name may have at most {MAX_NAME_BYTES} bytes")));
        }
        let (is_unique, names) = parse_fields(&option).map_err(|error| Error::new(error.span(), FORMS))?;
        let fields = names.iter().enumerate().map(|(place, name)| {
            if names[..place].contains(name) {
                return Err(Error::new(name.span(), format!("`{name}` is in this index twice: remove one")));
            }
            fields.named.iter().find(|it| it.ident.as_ref() == Some(name)).ok_or_else(|| {
                let known =
                    Vec::from_iter(fields.named.iter().flat_map(|it| &it.ident).map(Ident::to_string));
                Error::new(
                    name.span(),
                    format!("`{}` has no field `{name}`. It has: {}", item.ident, known.join(", ")),
                )
            })
        });
        all.push(Index { name, is_unique, since, fields: fields.collect::<Result<_>>()? });
        Ok(())
    })?;
    all[first..].iter_mut().for_each(|index| index.since = since);
    if all.len() == first { Err(Error::new_spanned(attribute, FORMS)) } else { Ok(()) }
}

/// `field`, `(field, ...)` or `unique(field, ...)`.
fn parse_fields(option: &ParseNestedMeta<'_>) -> Result<(bool, Vec<Ident>)> {
    let input = option.value()?;
    let word: Option<Ident> = input.parse()?;
    match word {
        Some(field) if input.is_empty() || input.peek(Token![,]) => return Ok((false, vec![field])),
        Some(other) if other != "unique" => return Err(Error::new(other.span(), FORMS)),
        _ => {}
    }
    let list;
    syn::parenthesized!(list in input);
    let fields = Vec::from_iter(Punctuated::<Ident, Token![,]>::parse_terminated(&list)?);
    if fields.is_empty() { Err(list.error(FORMS)) } else { Ok((word.is_some(), fields)) }
}

pub fn indexable(item: &DeriveInput) -> Result<TokenStream> {
    let (api, name) = (crate::api_path(), &item.ident);
    let mut is_converted = quote!(false);
    let (description, write, more) = match &item.data {
        Data::Struct(data) if data.fields.len() == 1 && item.generics.params.is_empty() => {
            let (member, inner) = (data.fields.members(), data.fields.iter().map(|it| &it.ty).next());
            let indexable = quote_spanned!(inner.span()=> <#inner as #api::indexes::Indexable>);
            let is_own = converts(&item.attrs) || data.fields.iter().any(|it| converts(&it.attrs));
            is_converted = quote!(#is_own || #indexable::IS_CONVERTED);
            // A bound without a parameter would have to hold.
            let ranged =
                quote!(impl #api::indexes::Ranged for #name where for<'a> #inner: #api::indexes::Ranged {});
            (quote!(#indexable::describe()), quote!(#(#indexable::write_key(&self.#member, key))*), ranged)
        }
        Data::Enum(data) if data.variants.iter().all(|it| matches!(it.fields, Fields::Unit)) => {
            data.variants
                .iter()
                .map(|it| &it.attrs)
                .chain([&item.attrs])
                .try_for_each(|it| check_one_name(it))?;
            (quote!("variant".into()), quote!(#api::indexes::write_variant(self, key)), quote!())
        }
        _ => {
            let fix = "only an enum without fields, or a struct that wraps one value, can be in an index: give the \
                       object a field for each part, and list those in `#[index(...)]`";
            return Err(Error::new(name.span(), fix));
        }
    };
    Ok(quote! {
        #[automatically_derived]
        impl #api::indexes::Indexable for #name {
            const IS_CONVERTED: bool = #is_converted;

            fn describe() -> ::std::string::String {
                #description
            }

            fn write_key(&self, key: &mut ::std::vec::Vec<u8>) {
                #write
            }
        }
        #more
    })
}

/// Whether serde has a function of the game's read this type or field.
fn converts(attributes: &[Attribute]) -> bool {
    let options = ["with", "deserialize_with", "from", "try_from", "remote"];
    crate::codec::serde_options(attributes)
        .flatten()
        .any(|it| options.iter().any(|name| it.path().is_ident(name)))
}

/// An index has a variant under its stored name, so it must have only one.
fn check_one_name(attributes: &[Attribute]) -> Result<()> {
    let options = ["alias", "other", "untagged", "from", "try_from", "into"];
    let mut all = crate::codec::serde_options(attributes).flatten();
    all.find(|it| options.iter().any(|option| it.path().is_ident(option))).map_or(Ok(()), |option| {
        let fix = "an index would not find the objects that were stored with another name for a variant: to rename \
                   one, keep its stored name with `#[serde(rename = \"Old\")]`";
        Err(Error::new_spanned(option, fix))
    })
}
