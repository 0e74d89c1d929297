//! `#[derive(Object)]`: gives a type its kind and version, and refuses fields that would not be stored.

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::spanned::Spanned;
use syn::{
    Attribute, Data, DataStruct, DeriveInput, Error, Field, Fields, Ident, LitInt, LitStr, Path, Result,
};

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
    let (api, name, options) = (crate::api_path(), &item.ident, Options::parse(&item)?);
    let (kind, (versioning, check)) = (options.kind()?, options.versioning(name)?.unzip());
    let (shape, proof) = (crate::shape::of(&api, name), crate::codec::proof(&api, name));
    let (omitted, keeps) = (omitted(&item), &options.keeps);
    let indexes = crate::index::expand(&item, options.version()?)?;
    let has_indexes = indexes.is_some().then(|| {
        quote!(
            const HAS_INDEXES: bool = true;
        )
    });
    Ok(quote! {
        #[automatically_derived]
        impl #api::Object for #name {
            const KIND: &'static str = #kind;
            const KEEPS: #api::__private::Keeps = #api::__private::Keeps::#keeps;
            #versioning
            #omitted
            #has_indexes

            #[inline]
            fn proof() -> ::core::option::Option<#api::__private::codec::Proof<Self>> {
                #proof
            }

            fn shape() -> #api::shape::Shape {
                #shape
            }
        }
        #api::__private::inventory::submit!(#api::host::probe::StoredType::object::<#name>());
        #check
        #indexes
    })
}

/// Which fields may be left out, and which have defaults of the game's own. Nothing, unless the fields that are stored are those that stand here.
fn omitted(item: &DeriveInput) -> Option<TokenStream> {
    let has = |attributes: &[Attribute], names: &[&str]| {
        crate::codec::serde_options(attributes)
            .flatten()
            .any(|it| names.iter().any(|name| it.path().is_ident(name)))
    };
    let Data::Struct(DataStruct { fields: Fields::Named(fields), .. }) = &item.data else { return None };
    let fields = &fields.named;
    let places = (0..fields.len()).filter(|&at| has(&fields[at].attrs, &["skip_serializing_if"]));
    let defaulted = (0..fields.len()).filter(|&at| {
        let own =
            crate::codec::serde_options(&fields[at].attrs).flatten().find(|it| it.path().is_ident("default"));
        own.map_or(has(&item.attrs, &["default"]), |it| it.require_name_value().is_ok())
    });
    (!has(&item.attrs, &["transparent", "from", "try_from", "into"])).then(|| {
        quote! {
            const OMITTED: ::core::option::Option<&'static [usize]> = ::core::option::Option::Some(&[#(#places),*]);
            const DEFAULTED: &'static [usize] = &[#(#defaulted),*];
        }
    })
}

struct Options {
    kind: LitStr,
    version: Option<LitInt>,
    upgrade: Option<Path>,
    /// A variant of `Keeps`.
    keeps: TokenStream,
}

impl Options {
    fn parse(item: &DeriveInput) -> Result<Options> {
        let kind = LitStr::new(&item.ident.unraw().to_string().to_snake_case(), item.ident.span());
        let mut options = Options { kind, version: None, upgrade: None, keeps: quote!(Nothing) };
        for attribute in item.attrs.iter().filter(|attribute| attribute.path().is_ident("object")) {
            attribute.parse_nested_meta(|option| {
                match option.path.get_ident().map(Ident::to_string).as_deref() {
                    Some("kind") => options.kind = option.value()?.parse()?,
                    Some("version") => options.version = Some(option.value()?.parse()?),
                    Some("upgrade") => options.upgrade = Some(option.value()?.parse()?),
                    Some("keep_unknown_fields") if option.input.peek(syn::token::Paren) => {
option.parse_nested_meta(|depth| match depth.path.is_ident("nested") {
true => Ok(()),
false => Err(depth.error("write `keep_unknown_fields`, or `keep_unknown_fields(nested)`")),
})?;
options.keeps = quote!(Nested);
}
Some("keep_unknown_fields") => options.keeps = quote!(Own),
                    _ => {
                        return Err(option.error(
                            "the options are `kind = \"...\"`, `keep_unknown_fields`, and `version = 2, upgrade = function`",
                        ));
                    }
                }
                Ok(())
            })?;
        }
        Ok(options)
    }

    fn kind(&self) -> Result<&LitStr> {
        let kind = &self.kind;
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

    fn version(&self) -> Result<u16> {
        self.version.as_ref().map_or(Ok(1), LitInt::base10_parse)
    }

    /// What a version after the first adds to the `impl`, and a check that its upgrade skips none.
    fn versioning(&self, name: &Ident) -> Result<Option<(TokenStream, TokenStream)>> {
        let version = self.version()?;
        let upgrade = match (version, &self.upgrade) {
            (1, None) => return Ok(None),
            (2.., Some(upgrade)) => upgrade,
            (0, _) => return Err(Error::new_spanned(&self.version, "versions count from 1")),
            (1, Some(upgrade)) => {
                return Err(Error::new_spanned(
                    upgrade,
                    "an upgrade leads to a new version: add `version = 2`",
                ));
            }
            (2.., None) => {
                let old = version - 1;
                let fix = format!(
                    "stored objects may be older: add `upgrade = from_v{old}`, keep the old type as `{name}V{old}`, \
                 and write `fn from_v{old}(old: {name}V{old}) -> {name}`"
                );
                return Err(Error::new_spanned(&self.version, fix));
            }
        };
        let (api, old) = (crate::api_path(), version - 1);
        let fix = format!("the upgrade to version {version} must take the type that has version {old}");
        let items = quote! {
            const VERSION: u16 = #version;

            fn upgrade_stored(older: #api::__private::Reading<'_>) -> #api::Result<Self> {
                older.upgrade::<_, Self>(#upgrade)
            }
        };
        let check = quote_spanned! {upgrade.span()=>
            const _: () = ::core::assert!(#api::__private::version_before(#upgrade) == #old, #fix);
        };
        Ok(Some((items, check)))
    }
}

/// A skipped field would last while its object is cached, and vanish when it moves or a leader changes.
fn check_stored(field: &Field) -> Result<()> {
    let mut options = crate::codec::serde_options(&field.attrs).flatten();
    let skips = ["skip", "skip_serializing", "skip_deserializing"];
    match options.find(|option| skips.iter().any(|skip| option.path().is_ident(skip))) {
        Some(skip) => Err(Error::new_spanned(
            skip,
            "a skipped field would be lost whenever its object moves: store it, or compute it in a method",
        )),
        None => Ok(()),
    }
}
