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
        let (default, mark) = (show_default(&api, field, &item.attrs), mark_field(&api, field, &item.attrs));
        // The game's own transforms see the default.
        field.attrs.splice(..0, default);
        field.attrs.extend(mark);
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
/// `schemars` is told only that there is one, so it runs none of the game's functions for the field.
fn show_default(api: &Path, field: &Field, owner: &[Attribute]) -> Option<Attribute> {
    let Field { attrs, ident: Some(name), ty: of, .. } = field else { return None };
    let skip = quoted::<ExprPath>(attrs, SKIP).filter(|_| !is_unusual(attrs, owner))?;
    let function = |attrs| quoted::<ExprPath>(attrs, "default");
    let default = match option(attrs, "default") {
        Some(_) => function(attrs).map(|it| quote!(#it()))?,
        None => match option(owner, "default").map(|_| function(owner))? {
            // A variable of `schemars` hides this name from a field.
            Some(it) if it.path.is_ident("schema") => return None,
            Some(it) => quote!(#it().#name),
            None => quote!(Self::default().#name),
        },
    };
    let module = quoted::<ExprPath>(attrs, "with").map(|it| parse_quote!(#it::serialize));
    let write = quoted::<ExprPath>(attrs, "serialize_with").or(module).into_iter();
    let [nothing, always] =
        [quote!(nothing), quote!(always)].map(|it| quote!(#api::__private::#it).to_string());
    Some(parse_quote!(#[schemars(
        default = #nothing,
        skip_serializing_if = #always,
        transform = #api::__private::field_default!(#of, #default, #skip #(, #write)*)
    )]))
}

/// Whether the game has told `schemars` how to treat the field's default, or the field never travels under its name.
fn is_unusual(field: &[Attribute], owner: &[Attribute]) -> bool {
    [SKIP, "default", "skip_serializing"].iter().any(|word| overrides(field, word))
        || schemars_options(field).any(|it| it.to_string().replace(' ', "").contains(r#""default"="#))
        || overrides(owner, "default")
        || option(field, "skip_serializing").is_some()
        || is_transparent(owner)
}

fn is_transparent(owner: &[Attribute]) -> bool {
    option(owner, "transparent").is_some() || overrides(owner, "transparent")
}

fn mark_field(api: &Path, Field { attrs, ty, .. }: &Field, owner: &[Attribute]) -> Option<Attribute> {
    let has_own_form = OWN_FORM.iter().any(|word| option(attrs, word).is_some() || overrides(attrs, word));
    (!has_own_form && (!is_transparent(owner) || spells_a_socket(ty))).then(|| mark_socket(api, ty))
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
    schemars_options(attributes).flatten().any(|token| token.to_string() == word)
}

fn schemars_options(attributes: &[Attribute]) -> impl Iterator<Item = TokenStream> {
    let lists = attributes.iter().filter_map(|it| it.meta.require_list().ok());
    lists.filter(|list| list.path.is_ident("schemars")).map(|list| list.tokens.clone())
}

fn option(attributes: &[Attribute], word: &str) -> Option<Meta> {
    serde_options(attributes).flatten().find(|option| option.path().is_ident(word))
}

/// What is between the quotes of `#[serde(word = "...")]`.
fn quoted<T: Parse>(attributes: &[Attribute], word: &str) -> Option<T> {
    let Meta::NameValue(option) = option(attributes, word)? else { return None };
    syn::parse2::<LitStr>(option.value.to_token_stream()).ok()?.parse().ok()
}
