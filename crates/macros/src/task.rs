//! `#[task]`: turns `fn pay(tx, to, gold) -> Result<u64>` into `fn pay(to, gold) -> impl Task<Reply = u64>`.
//!
//! The handler and a struct of its arguments move inside the new function. The task stays a function, and
//! not a constant, so that an argument or a variable may share its name.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote, quote_spanned};
use syn::ext::IdentExt;
use syn::parse::Parser;
use syn::spanned::Spanned;
use syn::{Attribute, Error, FnArg, Ident, ItemFn, LitStr, Pat, Result, ReturnType, Signature, Type};
use syn::{GenericArgument, PathArguments, PathSegment};

use crate::{codec, shape};

/// As many as `unzoned_api::Handler` is implemented for.
const MAX_ARGUMENTS: usize = 12;
const MAX_NAME_BYTES: usize = 64;
const NOT_A_METHOD: &str =
    "a task is a free function: move it out of the `impl`, and take a `Ref` to the object instead of `self`";

struct Argument {
    serde: Vec<Attribute>,
    name: Ident,
    ty: Type,
}

pub fn expand(options: TokenStream, mut handler: ItemFn) -> Result<TokenStream> {
    let name = task_name(options, &handler.sig.ident)?;
    check_plain(&handler.sig)?;
    let result = result_type(&handler.sig)?;
    let arguments = take_arguments(&mut handler.sig)?;

    let api = crate::api_path();
    let serde_path = format!("{}::__private::serde", api.to_token_stream());
    let names: Vec<_> = arguments.iter().map(|argument| &argument.name).collect();
    let types = arguments.iter().map(|argument| &argument.ty);
    let fields = arguments.iter().map(|Argument { serde, name, ty }| quote!(#(#serde)* #name: #ty));
    let definition = quote!(struct __Arguments { #(#fields),* });
    let (codec, proof) =
        (codec::implement_for_arguments(&syn::parse2(definition.clone())?), codec::proof(&api, quote!(Self)));
    let reply = quote_spanned!(result.span()=> <#result as #api::__private::Outcome>::Reply);
    let parameters = arguments.iter().map(|it| shape::parameter(&api, &it.name, &it.ty, &it.serde));
    let (docs, reply_shape) = (shape::docs(&handler.attrs), shape::of(&api, &reply));

    let ItemFn { attrs, vis, mut sig, block } = handler;
    let function = std::mem::replace(&mut sig.ident, quote::format_ident!("__handler"));
    Ok(quote! {
        #(#attrs)*
        #[allow(clippy::too_many_arguments)]
        #vis fn #function(#(#names: #types),*) -> impl #api::Task<Reply = #reply> {
            #sig #block

            #[derive(#api::__private::serde::Serialize, #api::__private::serde::Deserialize)]
            #[serde(crate = #serde_path, deny_unknown_fields)]
            #definition
            #codec

            impl #api::Task for __Arguments {
                const NAME: &'static str = #name;
                type Reply = #reply;

                fn run(self, tx: &mut #api::Tx<'_>) -> #api::Result<Self::Reply> {
                    #api::__private::Outcome::into_result(__handler(tx, #(self.#names),*))
                }

                #[inline]
                fn proof() -> ::core::option::Option<#api::__private::codec::Proof<Self>> {
                    #proof
                }

                fn signature() -> #api::shape::Signature {
                    #api::shape::Signature {
                        docs: #docs,
                        parameters: ::std::vec![#(#parameters),*],
                        reply: #reply_shape,
                    }
                }

                fn into_arguments(self) -> ::std::boxed::Box<dyn ::core::any::Any> {
                    ::std::boxed::Box::new((#(self.#names,)*))
                }

                fn overflow() {
                    ::std::hint::black_box(::std::hint::black_box(255_u8) + 1);
                }
            }

            __Arguments { #(#names),* }
        }
    })
}

fn task_name(options: TokenStream, function: &Ident) -> Result<LitStr> {
    let mut name = LitStr::new(&function.unraw().to_string(), function.span());
    syn::meta::parser(|option| {
        if !option.path.is_ident("name") {
            return Err(option.error("the only option is `#[task(name = \"...\")]`"));
        }
        name = option.value()?.parse()?;
        Ok(())
    })
    .parse2(options)?;
    let text = name.value();
    if text.starts_with('$') || !(1..=MAX_NAME_BYTES).contains(&text.len()) {
        let fix = format!("give the task a name of 1 to {MAX_NAME_BYTES} bytes that does not start with `$`");
        return Err(Error::new(name.span(), fix));
    }
    Ok(name)
}

fn check_plain(signature: &Signature) -> Result<()> {
    if let Some(keyword) = &signature.asyncness {
        let fix = "a task never waits: remove `async`, and use `tx.schedule_after` for work that comes later";
        return Err(Error::new_spanned(keyword, fix));
    }
    if signature.constness.is_some() || signature.unsafety.is_some() || signature.abi.is_some() {
        let Signature { constness, unsafety, abi, .. } = signature;
        let fix = "a task is a plain `fn`: remove this";
        return Err(Error::new_spanned(quote!(#constness #unsafety #abi), fix));
    }
    if !signature.generics.params.is_empty() {
        let fix = "a task cannot be generic: write a task for each type, and let them share a plain function";
        return Err(Error::new_spanned(&signature.generics, fix));
    }
    Ok(())
}

fn result_type(signature: &Signature) -> Result<Type> {
    match &signature.output {
        ReturnType::Type(_, result) => check_result(result).map(|()| (**result).clone()),
        ReturnType::Default => Err(Error::new_spanned(
            &signature.ident,
            "a task returns a `Result`: add `-> Result<()>`, and end with `Ok(())`",
        )),
    }
}

fn check_result(result: &Type) -> Result<()> {
    if is_borrowed(result.to_token_stream(), true) {
        let fix =
            "a reply outlives its task: return an owned value, such as a `String` or a clone of the object";
        return Err(Error::new_spanned(result, fix));
    }
    if let Some(PathSegment { ident, arguments: PathArguments::AngleBracketed(types) }) = last_segment(result)
        && ident == "Result"
        && let Some(GenericArgument::Type(error)) = types.args.get(1)
        && last_segment(error).is_none_or(|error| error.ident != "Error")
    {
        let fix =
            "a task fails with Unzoned's error: leave this type out, and fail with `reject!(\"...\")` or `?`";
        return Err(Error::new_spanned(error, fix));
    }
    Ok(())
}

fn last_segment(ty: &Type) -> Option<&PathSegment> {
    match ty {
        Type::Path(ty) => ty.path.segments.last(),
        // As a type comes out of a `macro_rules!`.
        Type::Group(ty) => last_segment(&ty.elem),
        _ => None,
    }
}

/// Whether a type has a reference or a guard in it, at any depth.
fn is_borrowed(ty: TokenStream, allows_static: bool) -> bool {
    let tokens = Vec::from_iter(ty);
    let is_static =
        |at| allows_static && matches!(tokens.get(at), Some(TokenTree::Ident(it)) if it == "static");
    tokens.iter().enumerate().any(|(at, token)| match token {
        TokenTree::Punct(mark) => mark.as_char() == '&' && !is_static(at + 2),
        TokenTree::Ident(name) => name == "ReadGuard" || name == "WriteGuard",
        TokenTree::Group(group) => is_borrowed(group.stream(), allows_static),
        TokenTree::Literal(_) => false,
    })
}

fn is_transaction(ty: &Type) -> bool {
    matches!(ty, Type::Reference(to) if last_segment(&to.elem).is_some_and(|to| to.ident == "Tx"))
}

/// The parameters after `tx`. Their `#[serde]` attributes are taken off, since only fields may have them.
fn take_arguments(signature: &mut Signature) -> Result<Vec<Argument>> {
    let fix = "a task's first parameter is its transaction: start with `tx: &mut Tx`";
    match signature.inputs.first() {
        Some(FnArg::Typed(first)) if is_transaction(&first.ty) => {}
        Some(FnArg::Receiver(first)) => return Err(Error::new_spanned(first, NOT_A_METHOD)),
        Some(first) => return Err(Error::new_spanned(first, fix)),
        None => return Err(Error::new(signature.paren_token.span.join(), fix)),
    }
    if let Some(extra) = signature.inputs.iter().nth(1 + MAX_ARGUMENTS) {
        let fix = format!("a task takes at most {MAX_ARGUMENTS} arguments: group some in a struct");
        return Err(Error::new_spanned(extra, fix));
    }
    signature.inputs.iter_mut().skip(1).map(take_argument).collect()
}

fn take_argument(parameter: &mut FnArg) -> Result<Argument> {
    let FnArg::Typed(parameter) = parameter else {
        return Err(Error::new_spanned(parameter, NOT_A_METHOD));
    };
    let Pat::Ident(pattern) = &*parameter.pat else {
        let fix = "clients send arguments by name: give this one a name, and take it apart in the body";
        return Err(Error::new_spanned(&parameter.pat, fix));
    };
    if matches!(*parameter.ty, Type::ImplTrait(_)) || is_borrowed(parameter.ty.to_token_stream(), false) {
        let fix = "a task owns its arguments: use a type such as `String`, `Vec<T>` or `Ref<T>`";
        return Err(Error::new_spanned(&parameter.ty, fix));
    }
    let serde = parameter.attrs.extract_if(.., |attribute| attribute.path().is_ident("serde")).collect();
    Ok(Argument { serde, name: pattern.ident.clone(), ty: (*parameter.ty).clone() })
}
