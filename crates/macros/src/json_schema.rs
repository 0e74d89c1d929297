//! The prelude's `#[derive(JsonSchema)]`. That of `schemars` omits a default which would be skipped, though a client needs it
//! most, and takes a socket's address for a string.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::{
    Attribute, Data, DeriveInput, ExprPath, Field, LitStr, Meta, Path, Type, parse::Parse, parse_quote,
};

use crate::codec::serde_options;

/// The attributes of a type that `schemars` reads.
const READ: [&str; 7] = ["schemars", "serde", "validate", "garde", "doc", "deprecated", "repr"];
const SKIP: &str = "skip_serializing_if";
/// With one of these, a field's type says nothing of what travels.
const OWN_FORM: [&str; 4] = ["with", "serialize_with", "deserialize_with", "schema_with"];

/// A copy of the item, which is removed once `schemars` has seen it. So the `impl` is for the original.
pub fn expand(mut item: DeriveInput) -> TokenStream {
    let api = crate::api_path();
    item.attrs.retain(|it| READ.iter().any(|name| it.path().is_ident(name)));
    for field in fields(&mut item.data) {
        let added = [show_default(&api, field, &item.attrs), mark_field(&api, field, &item.attrs)];
        field.attrs.extend(added.into_iter().flatten());
    }
    let forms = ["into", "from", "try_from"].map(|word| quoted::<Type>(&item.attrs, word));
    if !OWN_FORM.iter().any(|word| overrides(&item.attrs, word)) {
        item.attrs
            .extend(forms.iter().flatten().filter(|it| spells_a_socket(it)).map(|it| mark_socket(&api, it)));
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

/// For a field that may be skipped, and whose default is a function or comes from its `owner`'s.
fn show_default(api: &Path, field: &Field, owner: &[Attribute]) -> Option<Attribute> {
    let Field { attrs, ident: Some(name), ty: of, .. } = field else { return None };
    let is_unusual = overrides(attrs, SKIP)
        || overrides(attrs, "default")
        || overrides(owner, "default")
        || option(attrs, "skip_serializing").is_some();
    option(attrs, SKIP).filter(|_| !is_unusual)?;
    let function = |attrs| quoted::<ExprPath>(attrs, "default");
    let default = match option(attrs, "default") {
        Some(_) => function(attrs).map(|it| quote!(#it()))?,
        None => {
            option(owner, "default")?;
            function(owner).map_or(quote!(Self::default().#name), |it| quote!(#it().#name))
        }
    };
    let module = quoted::<ExprPath>(attrs, "with").map(|it| parse_quote!(#it::serialize));
    let encode = match quoted::<ExprPath>(attrs, "serialize_with").or(module) {
        Some(write) => quote!(encode_with(|value, to| #write(value, to))),
        None => quote!(encode()),
    };
    let never = quote!(#api::__private::never::<#of>).to_string();
    // No string can name a macro's `$crate`. The schema then has only the bytes, which are all that a reply needs.
    let never = syn::parse_str::<ExprPath>(&never).is_ok().then(|| quote!(skip_serializing_if = #never,));
    Some(parse_quote!(#[schemars(
        #never
        extend("x-default" = (#api::annotations::FieldDefault::<#of>(#default).#encode))
    )]))
}

fn mark_field(api: &Path, Field { attrs, ty, .. }: &Field, owner: &[Attribute]) -> Option<Attribute> {
    let has_own_form = OWN_FORM.iter().any(|word| option(attrs, word).is_some() || overrides(attrs, word));
    let is_transparent = option(owner, "transparent").is_some() || overrides(owner, "transparent");
    (!has_own_form && (!is_transparent || spells_a_socket(ty))).then(|| mark_socket(api, ty))
}

/// Any attribute gives a type that only stands for another a schema of its own. So that gets one only where it is needed.
fn spells_a_socket(of: &Type) -> bool {
    of.to_token_stream().to_string().contains("SocketAddr")
}

fn mark_socket(api: &Path, of: &Type) -> Attribute {
    parse_quote!(#[schemars(transform = #api::annotations::mark_socket::<Self, #of>)])
}

/// Whether `#[schemars(...)]` sets or clears this option.
fn overrides(attributes: &[Attribute], word: &str) -> bool {
    let lists = attributes.iter().filter_map(|it| it.meta.require_list().ok());
    let mut tokens = lists.filter(|list| list.path.is_ident("schemars")).flat_map(|list| list.tokens.clone());
    tokens.any(|token| token.to_string() == word)
}

fn option(attributes: &[Attribute], word: &str) -> Option<Meta> {
    serde_options(attributes).flatten().find(|option| option.path().is_ident(word))
}

/// What is between the quotes of `#[serde(word = "...")]`.
fn quoted<T: Parse>(attributes: &[Attribute], word: &str) -> Option<T> {
    let Meta::NameValue(option) = option(attributes, word)? else { return None };
    syn::parse2::<LitStr>(option.value.to_token_stream()).ok()?.parse().ok()
}
