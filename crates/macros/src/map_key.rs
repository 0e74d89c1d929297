//! `#[map_key]`. Rust cannot tell a derived `Ord` or `Serialize` from a written one, so this derives them itself.
//!
//! The traits come from a derive that it adds, since only a derive sees the type as `cfg` and `cfg_attr` leave it.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::punctuated::Punctuated;
use syn::spanned::Spanned;
use syn::{Data, DeriveInput, Error, Ident, Meta, Path, Result, Token, parse_quote};

use crate::codec::serde_options;

/// Serde's options that run no code of the game's, and hide no part from the samples.
const HARMLESS: [&str; 9] = [
    "rename",
    "rename_all",
    "rename_all_fields",
    "alias",
    "transparent",
    "deny_unknown_fields",
    "bound",
    "expecting",
    "crate",
];

pub fn expand(options: TokenStream, mut item: DeriveInput) -> Result<TokenStream> {
    let is_sorted = match syn::parse2::<Option<Ident>>(options.clone()) {
        Ok(None) => true,
        Ok(Some(word)) if word == "unsorted" => false,
        _ => return Err(Error::new_spanned(options, "write `#[map_key]`, or `#[map_key(unsorted)]`")),
    };
    let api = crate::api_path();
    let serde = quote!(#api::__private::serde);
    let mut ours: Vec<Path> = vec![parse_quote!(::core::clone::Clone)];
    if is_sorted {
        let names = [quote!(PartialEq), quote!(Eq), quote!(PartialOrd), quote!(Ord)];
        ours.extend(names.map(|name| parse_quote!(::core::cmp::#name)));
    }
    ours.extend([
        parse_quote!(#serde::Serialize),
        parse_quote!(#serde::Deserialize),
        parse_quote!(#api::Codec),
    ]);
    let listed = take_derives(&mut item, &ours)?;
    // `Codec` stands for both of serde's derives.
    let has_codec = listed.iter().any(|it| name_of(it) == "Codec");
    let unwanted: &[&str] = if has_codec { &["Serialize", "Deserialize"] } else { &["Codec"] };
    ours.retain(|it| !unwanted.iter().any(|name| name_of(it) == name));
    let names_serde = has_codec || serde_options(&item.attrs).flatten().any(|it| it.path().is_ident("crate"));
    let path = serde.to_string();
    let (path, sorted) =
        ((!names_serde).then(|| quote!(#[serde(crate = #path)])), is_sorted.then(|| quote!(#[sorted_key])));
    Ok(quote! {
        #[derive(#(#ours,)* #api::__private::DerivedKey)]
        #path
        #sorted
        #item
        // Or the imports of those that were listed would be unused.
        #[allow(unused_imports)]
        const _: () = { #(use #listed as _;)* };
    })
}

fn name_of(path: &Path) -> &Ident {
    &path.segments.last().expect("a path has a name").ident
}

/// Removes those derives of the type that have the name of one of `ours`, and returns them.
fn take_derives(item: &mut DeriveInput, ours: &[Path]) -> Result<Vec<Path>> {
    let mut taken = Vec::new();
    for attribute in item.attrs.iter_mut().filter(|it| it.path().is_ident("derive")) {
        let all = attribute.parse_args_with(Punctuated::<Path, Token![,]>::parse_terminated)?;
        let (same, others): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|it| ours.iter().any(|our| name_of(our) == name_of(it)));
        *attribute = parse_quote!(#[derive(#(#others),*)]);
        taken.extend(same);
    }
    Ok(taken)
}

/// After an error it implements the traits all the same, so that each use of the key does not give another.
pub fn implement(item: &DeriveInput) -> TokenStream {
    let (variants, fields) = match &item.data {
        Data::Struct(data) => (Vec::new(), Vec::from_iter(&data.fields)),
        Data::Enum(data) => {
            (Vec::from_iter(&data.variants), data.variants.iter().flat_map(|it| &it.fields).collect())
        }
        Data::Union(_) => Default::default(),
    };
    let attributes = variants.iter().map(|it| &it.attrs).chain(fields.iter().map(|it| &it.attrs));
    let options = attributes.chain([&item.attrs]).flat_map(|it| serde_options(it)).flatten();
    let errors = options.filter_map(|option| refusal(&option)).map(Error::into_compile_error);

    let (api, name) = (crate::api_path(), &item.ident);
    let is_sorted = item.attrs.iter().any(|it| it.path().is_ident("sorted_key"));
    let traits = [("MapKey", "__encoding_is_derived"), ("SortedKey", "__order_is_derived")];
    let traits = &traits[..1 + usize::from(is_sorted)];
    let impls = traits.iter().map(|&(key, proof)| {
        let [key, proof] = [key, proof].map(|it| Ident::new(it, name.span()));
        let mut generics = item.generics.clone();
        generics.type_params_mut().for_each(|it| it.bounds.push(parse_quote!(#api::collections::#key)));
        let (generics, parameters, conditions) = generics.split_for_impl();
        let parts = fields.iter().map(|field| {
            let ty = &field.ty;
            quote_spanned!(ty.span()=> let _ = <#ty as #api::collections::#key>::#proof;)
        });
        quote! {
            #[automatically_derived]
            #[diagnostic::do_not_recommend]
            impl #generics #api::collections::#key for #name #parameters #conditions {
                fn #proof() { #(#parts)* }
            }
        }
    });
    quote!(#(#errors)* #(#impls)*)
}

fn refusal(option: &Meta) -> Option<Error> {
    let word = name_of(option.path()).to_string();
    let advice = match &*word {
        word if HARMLESS.contains(&word) => return None,
        "default" => "Remove it: a sorted map's key can gain a field without one",
        "from" | "try_from" | "into" => "Use the type that it is converted to as the key",
        _ => "Give stored entries a plain key, by moving them to another map with `page`",
    };
    let why = format!(
        "a map's key cannot have `#[serde({word})]`, with which a release could hide entries unnoticed"
    );
    Some(Error::new_spanned(option, format!("{why}. {advice}")))
}
