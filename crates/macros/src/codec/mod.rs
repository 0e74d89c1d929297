//! `#[derive(Codec)]`: a type's `Serialize`, its `Deserialize`, and a codec that agrees with them.
//!
//! It implements serde's traits too, so that none can have been written by hand. The codec applies only if each field's type
//! has one, and each serde attribute is one that it knows. Otherwise the type is left to serde.

mod layout;
mod names;
mod shadow;

use proc_macro2::{Literal, TokenStream, TokenTree};
use quote::{ToTokens, format_ident, quote};
use syn::{Data, DeriveInput, Ident, Result, parse_quote};

use self::layout::Layout;
pub use self::names::serde_options;

pub fn expand(item: &DeriveInput) -> Result<TokenStream> {
    let (serde, codec) = (shadow::implement(item)?, implement(item, None));
    let (name, (generics, parameters, conditions)) = (&item.ident, item.generics.split_for_impl());
    Ok(quote! {
        #serde
        #codec
        // A cell drops such a value with no guard against panics.
        const _: () = {
            #[allow(dead_code)]
            trait ATypeWithACodecCannotImplementDrop {}
            #[allow(drop_bounds)]
            impl<T: ::core::ops::Drop> ATypeWithACodecCannotImplementDrop for T {}
            impl #generics ATypeWithACodecCannotImplementDrop for #name #parameters #conditions {}
        };
    })
}

/// An expression for the `Option<Proof>` of a type, whether or not it has a codec.
pub fn proof(api: &syn::Path, ty: impl ToTokens) -> TokenStream {
    quote! {{
        #[allow(unused_imports)]
        use #api::__private::codec::Unproved as _;
        #api::__private::codec::Prover::<#ty>::PROOF
    }}
}

/// The `impl Codec` of a struct of a task's arguments.
pub fn implement_for_arguments(item: &DeriveInput) -> Option<TokenStream> {
    let (Data::Struct(data), layout) = (&item.data, Layout::all(item)?.pop()?) else { return None };
    let ((pattern, values), names, api) = (bind(&layout, "__new"), names(&layout), crate::api_path());
    let (codec, option) = (quote!(#api::__private::codec), quote!(::core::option::Option));
    // An attribute may give a default, which is the game's code.
    let or_absent =
        data.fields.iter().map(|it| it.attrs.is_empty().then(|| quote!(.or_else(#codec::Codec::absent))));
    let decode = quote! {
        #[inline]
        fn decode_arguments(__input: &mut #codec::Input<'_>) -> #option<Self> {
            #(let mut #values = #option::None;)*
            for _ in 0..__input.entries()? {
                #(if #values.is_none() && __input.expect(#names).is_some() {
                    #values = #option::Some(#codec::Codec::decode(__input)?);
                    continue;
                })*
                #option::None::<()>?;
            }
            #(let #values = #values #or_absent?;)*
            #option::Some(#pattern)
        }
    };
    implement(item, Some(decode))
}

/// The `impl Codec` of a type whose serde traits are known to be derived. Nothing, if it can have none.
fn implement(item: &DeriveInput, more: Option<TokenStream>) -> Option<TokenStream> {
    let layouts = Layout::all(item)?;
    let (api, name) = (crate::api_path(), &item.ident);
    let codec = quote!(#api::__private::codec);
    let mut generics = item.generics.clone();
    for field in layouts.iter().flat_map(|layout| &layout.fields) {
        let ty = field.ty;
        if mentions(ty.to_token_stream(), name) {
            return None;
        }
        // With `for`, a condition that is false leaves the type without a codec, and is no error.
        generics.make_where_clause().predicates.push(parse_quote!(for<'__any> #ty: #codec::Codec));
    }
    let (generics, parameters, conditions) = generics.split_for_impl();
    let nestings = layouts.iter().map(|layout| {
        let types = layout.fields.iter().map(|field| field.ty);
        let deepest = quote!(#codec::deepest(&[#(<#types as #codec::Codec>::NESTING),*]));
        let levels = layout.levels;
        quote!(#deepest.saturating_add(#levels))
    });
    let may_be_nil = layouts.iter().find(|layout| layout.start.is_empty()).map(|bare| {
        let ty = bare.fields[0].ty;
        quote!(const MAY_BE_NIL: bool = <#ty as #codec::Codec>::MAY_BE_NIL;)
    });
    let arms = |arm: fn(&Layout, &TokenStream) -> TokenStream| {
        Vec::from_iter(layouts.iter().map(|it| arm(it, &codec)))
    };
    let [encode, decode, is_same, compare] = [encode, decode, is_same, compare].map(arms);
    Some(quote! {
        #[automatically_derived]
        #[allow(unreachable_patterns, private_bounds)]
        impl #generics #codec::Codec for #name #parameters #conditions {
            const NESTING: usize = #codec::deepest(&[#(#nestings),*]);
            #may_be_nil
            #more

            #[inline]
            fn encode<__S: #codec::Sink>(&self, __sink: &mut __S) {
                match self { #(#encode)* }
            }

            #[inline]
            fn decode(__input: &mut #codec::Input<'_>) -> ::core::option::Option<Self> {
                #(#decode)*
                ::core::option::Option::None
            }

            #[inline]
            fn is_same(&self, __other: &Self) -> bool {
                match (self, __other) { #(#is_same)* _ => false }
            }

            #[inline]
            fn compare(&self, __old: &Self, __changes: &mut #codec::Changes) {
                match (self, __old) { #(#compare)* _ => __changes.replace(__old, self) }
            }
        }
    })
}

fn encode(layout: &Layout, codec: &TokenStream) -> TokenStream {
    let ((pattern, values), start, names) =
        (bind(layout, "__new"), Literal::byte_string(&layout.start), names(layout));
    quote!(#pattern => {
        #codec::Sink::put(__sink, #start);
        #(#codec::Sink::put(__sink, #names); #codec::Codec::encode(#values, __sink);)*
    })
}

fn decode(layout: &Layout, codec: &TokenStream) -> TokenStream {
    let ((pattern, values), start, names) =
        (bind(layout, "__new"), Literal::byte_string(&layout.start), names(layout));
    quote!(if __input.expect(#start).is_some() {
        #(__input.expect(#names)?; let #values = #codec::Codec::decode(__input)?;)*
        return ::core::option::Option::Some(#pattern);
    })
}

fn is_same(layout: &Layout, codec: &TokenStream) -> TokenStream {
    let [(one, ones), (other, others)] = ["__new", "__old"].map(|prefix| bind(layout, prefix));
    quote!((#one, #other) => true #(&& #codec::Codec::is_same(#ones, #others))*,)
}

fn compare(layout: &Layout, codec: &TokenStream) -> TokenStream {
    let [(new, news), (old, olds)] = ["__new", "__old"].map(|prefix| bind(layout, prefix));
    let (start, names) = (layout.start.len(), layout.fields.iter().map(|field| field.name.len()));
    quote!((#new, #old) => {
        __changes.keep(#start);
        #(__changes.keep(#names); #codec::Codec::compare(#news, #olds, __changes);)*
    })
}

/// A pattern that is an expression too, and the variables in it.
fn bind(layout: &Layout, prefix: &str) -> (TokenStream, Vec<Ident>) {
    let values = Vec::from_iter((0..layout.fields.len()).map(|at| format_ident!("{prefix}_{at}")));
    let (path, members) = (&layout.path, layout.fields.iter().map(|field| &field.member));
    (quote!(#path { #(#members: #values),* }), values)
}

fn names(layout: &Layout) -> Vec<Literal> {
    layout.fields.iter().map(|field| Literal::byte_string(&field.name)).collect()
}

/// A type that holds itself has no greatest depth. In a `Ref` or a collection it is only named.
fn mentions(ty: TokenStream, name: &Ident) -> bool {
    let (mut named_depth, mut is_after_handle) = (0, false);
    ty.into_iter().any(|token| {
        let is_handle = matches!(&token, TokenTree::Ident(it) if ["Ref", "Map", "SortedMap", "Queue"].iter().any(|handle| it == handle));
        let was_after_handle = std::mem::replace(&mut is_after_handle, is_handle);
        match token {
            TokenTree::Punct(it) if it.as_char() == '<' && (was_after_handle || named_depth > 0) => named_depth += 1,
            TokenTree::Punct(it) if it.as_char() == '>' && named_depth > 0 => named_depth -= 1,
            TokenTree::Ident(it) if named_depth == 0 => return it == *name || it == "Self",
            TokenTree::Group(it) if named_depth == 0 => return mentions(it.stream(), name),
            _ => {}
        }
        false
    })
}
