//! The prelude's `#[derive(JsonSchema)]`. That of `schemars` omits a default which would be skipped, though a client needs it
//! most, and takes a socket's address for a string. This one says what is skipped, and where each string comes from.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{
    Attribute, Data, DeriveInput, ExprPath, Field, GenericArgument, LitStr, Meta, Path, PathArguments,
    PathSegment, Type, parse::Parse, parse_quote,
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
    let mut hidden = Vec::new();
    for field in fields(&mut item.data) {
        let default = show_default(&api, field, &item.attrs);
        let (mark, stamp) = (mark_field(&api, field, &item.attrs), stamp_field(&api, field));
        // The game's own transforms see the default.
        field.attrs.splice(..0, default);
        field.attrs.extend(mark);
        if option(&field.attrs, "flatten").is_some() {
            hidden.push(described_as(&field.attrs).unwrap_or(field.ty.clone()));
        } else if !is_transparent(&item.attrs) {
            field.attrs.push(stamp);
        } else if !stand_for_with(&api, &mut field.attrs) {
            stand_for(&api, &mut field.ty);
        }
    }
    let forms = ["into", "from", "try_from"].map(|word| quoted::<Type>(&item.attrs, word));
    if !OWN_FORM.iter().any(|word| overrides(&item.attrs, word)) {
        let marks = forms.iter().flatten().filter(|it| spells_a_socket(it)).map(|it| mark_socket(&api, it));
        item.attrs.extend(marks);
        hidden.extend(forms.into_iter().flatten());
    }
    if let Data::Enum(it) = &item.data {
        hidden.extend(it.variants.iter().filter_map(|variant| described_as(&variant.attrs)));
    }
    if !stand_for_with(&api, &mut item.attrs) && !is_transparent(&item.attrs) {
        item.attrs
            .push(parse_quote!(#[schemars(transform = #api::annotations::register::<Self, (#(#hidden,)*)>)]));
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

/// For a field that may be skipped. If its default is a function or comes from its `owner`'s, `schemars` is told only that
/// there is one, so it runs none of the game's functions for the field.
fn show_default(api: &Path, field: &Field, owner: &[Attribute]) -> Option<Attribute> {
    let Field { attrs, ident: Some(name), ty: of, .. } = field else { return None };
    let skip = quoted::<ExprPath>(attrs, SKIP).filter(|_| !is_unusual(attrs, owner))?;
    let module = quoted::<ExprPath>(attrs, "with").map(|it| parse_quote!(#it::serialize));
    let write = Vec::from_iter(quoted::<ExprPath>(attrs, "serialize_with").or(module));
    let encode = |default| quote!(#api::__private::field_default!(#of, #default, #skip #(, #write)*));
    let only = |encoded| Some(parse_quote!(#[schemars(transform = #encoded)]));
    let nil = quote!(#api::annotations::Encoded::nil());
    let function = |attrs| option(attrs, "default").map(|_| quoted::<ExprPath>(attrs, "default"));
    let default = encode(match (function(attrs), function(owner)) {
        (Some(Some(it)), _) => quote!(#it()),
        (Some(None), _) if in_option(&mut of.clone()).is_some() => return only(nil),
        (Some(None), _) => {
            let encoded = encode(quote!(<#of>::default()));
            return only(quote!(#api::annotations::Encoded::only_as_a_reply(#encoded)));
        }
        (None, None) => return only(nil),
        // A variable of `schemars` hides this name from a field.
        (None, Some(Some(it))) if it.path.is_ident("schema") => return None,
        (None, Some(Some(it))) => quote!(#it().#name),
        (None, Some(None)) => quote!(Self::default().#name),
    });
    let [nothing, always] =
        [quote!(nothing), quote!(always)].map(|it| quote!(#api::__private::#it).to_string());
    Some(parse_quote!(#[schemars(
        default = #nothing,
        skip_serializing_if = #always,
        transform = #default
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

fn stamp_field(api: &Path, field: &Field) -> Attribute {
    let is_written =
        ["serialize_with", "deserialize_with"].iter().any(|it| option(&field.attrs, it).is_some());
    let stamp = if is_written { quote!(stamp_written_field) } else { quote!(stamp_field) };
    let of = described_as(&field.attrs).unwrap_or(field.ty.clone());
    parse_quote!(#[schemars(transform = #api::annotations::#stamp::<Self, #of>)])
}

/// The type whose schema a field or a variant has in place of its own. One that is written by hand is believed.
fn described_as(attrs: &[Attribute]) -> Option<Type> {
    let given = schemars_options(attrs).find_map(|it| with_in(&Vec::from_iter(it))).map(|(_, it)| it);
    let is_undescribed =
        overrides(attrs, "schema_with") || overrides(attrs, "skip") || option(attrs, "skip").is_some();
    let of_serde = || quoted(attrs, "with").filter(|_| !overrides(attrs, "with"));
    given.or_else(|| is_undescribed.then(|| parse_quote!(()))).or_else(of_serde)
}

/// The place and the type of `with = "..."` among these options.
fn with_in(options: &[TokenTree]) -> Option<(usize, Type)> {
    let at = 2 + options.windows(2).position(|it| it[0].to_string() == "with" && it[1].to_string() == "=")?;
    Some((at, syn::parse2::<LitStr>(options.get(at)?.to_token_stream()).ok()?.parse().ok()?))
}

/// Has the type of a `#[schemars(with)]` register the item, if there is one.
fn stand_for_with(api: &Path, attributes: &mut [Attribute]) -> bool {
    attributes.iter_mut().any(|attribute| {
        let Meta::List(list) = &mut attribute.meta else { return false };
        let mut options = Vec::from_iter(list.tokens.clone());
        let Some((at, mut of)) = with_in(&options).filter(|_| list.path.is_ident("schemars")) else {
            return false;
        };
        stand_for(api, &mut of);
        options[at] = LitStr::new(&of.to_token_stream().to_string(), options[at].span()).token().into();
        list.tokens = options.into_iter().collect();
        true
    })
}

/// An `Option` and a `PhantomData` stay on the outside, where `schemars` looks for them.
fn stand_for(api: &Path, of: &mut Type) {
    if let Some(some) = in_option(of) {
        stand_for(api, some);
    } else if last_segment(of).is_none_or(|it| it.ident != "PhantomData") {
        *of = parse_quote!(#api::annotations::StandsFor<Self, #of>);
    }
}

fn in_option(of: &mut Type) -> Option<&mut Type> {
    let option = last_segment(of).filter(|it| it.ident == "Option")?;
    let PathArguments::AngleBracketed(list) = &mut option.arguments else { return None };
    if let GenericArgument::Type(some) = list.args.first_mut()? { Some(some) } else { None }
}

fn last_segment(of: &mut Type) -> Option<&mut PathSegment> {
    match of {
        Type::Group(it) => last_segment(&mut it.elem),
        Type::Path(it) => it.path.segments.last_mut(),
        _ => None,
    }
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
