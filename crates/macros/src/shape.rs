//! Describes a task to the generator of clients' types.

use proc_macro2::TokenStream;
use quote::{ToTokens, quote};
use syn::ext::IdentExt;
use syn::{Attribute, Ident, Meta, Path, Type};

/// An expression for the `Shape` of a type, whether or not it implements `JsonSchema`.
pub fn of(api: &Path, ty: impl ToTokens) -> TokenStream {
    quote! {{
        #[allow(unused_imports)]
        use #api::shape::{Described as _, Undescribed as _};
        (&#api::shape::Probe::<#ty>::NEW).shape()
    }}
}

/// An expression for the `Parameter` that an argument is, given its `#[serde]` attributes.
pub fn parameter(api: &Path, name: &Ident, ty: &Type, serde: &[Attribute]) -> TokenStream {
    let options: Vec<Meta> = crate::codec::serde_options(serde).flatten().collect();
    let find = |word: &str| options.iter().find(|option| option.path().is_ident(word));
    let name = match find("rename") {
        Some(Meta::NameValue(renamed)) => renamed.value.to_token_stream(),
        _ => name.unraw().to_string().to_token_stream(),
    };
    // With a decoder of its own, the type says nothing of what is sent.
    let shape = match find("with").or(find("deserialize_with")) {
        Some(_) => quote!(#api::shape::Shape::unknown::<#ty>()),
        None => of(api, ty),
    };
    let has_default = find("default").is_some();
    let has_own_default = matches!(find("default"), Some(Meta::NameValue(_)));
    quote!(#api::shape::Parameter {
        name: #name, shape: #shape, has_default: #has_default, has_own_default: #has_own_default
    })
}

/// An expression for the lines of a doc comment.
pub fn docs(attributes: &[Attribute]) -> TokenStream {
    let lines = attributes.iter().filter_map(|attribute| match &attribute.meta {
        Meta::NameValue(line) if line.path.is_ident("doc") => Some(&line.value),
        _ => None,
    });
    quote!(&[#(#lines),*])
}
