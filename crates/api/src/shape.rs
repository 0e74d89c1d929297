//! What a game's values look like on the wire, so that types can be generated for its clients.
//!
//! A type that implements [`JsonSchema`] is described by it. Any other still compiles, and has no
//! description, so a game that wants no generated types derives nothing.

use std::any::type_name;
use std::marker::PhantomData;

use schemars::{JsonSchema, Schema, SchemaGenerator};

/// One type.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Its name in Rust.
    pub rust: &'static str,
    /// `None` if it does not implement [`JsonSchema`].
    pub schema: Option<fn(&mut SchemaGenerator) -> Schema>,
}

impl Shape {
    /// The shape of a type that describes itself.
    pub fn of<T: JsonSchema>() -> Shape {
        Shape { rust: type_name::<T>(), schema: Some(SchemaGenerator::subschema_for::<T>) }
    }

    /// The shape of a type that does not.
    pub fn unknown<T>() -> Shape {
        Shape { rust: type_name::<T>(), schema: None }
    }
}

/// A type's or a function's name without its path and its parameters, which is the same if it moves to another module.
#[doc(hidden)]
pub fn bare_name(rust: &str) -> &str {
    let path = if rust.ends_with('>') { rust.split('<').next().unwrap_or(rust) } else { rust };
    path.rsplit("::").next().unwrap_or(path)
}

/// What a task takes and returns.
#[derive(Clone, Debug)]
pub struct Signature {
    /// The lines of the handler's doc comment.
    pub docs: &'static [&'static str],
    /// In the handler's order.
    pub parameters: Vec<Parameter>,
    /// What the handler returns if it succeeds.
    pub reply: Shape,
}

/// One of a task's arguments.
#[derive(Clone, Copy, Debug)]
pub struct Parameter {
    /// As clients spell it.
    pub name: &'static str,
    /// Its type.
    pub shape: Shape,
    /// Whether it is marked `#[serde(default)]`.
    pub has_default: bool,
    /// Whether a function gives that default, which for an `Option` then need not be `None`.
    pub has_own_default: bool,
}

/// `(&Probe::<T>::NEW).shape()` is [`Shape::of`] where that compiles, and otherwise [`Shape::unknown`],
/// because a method that needs no further `&` wins. It works only where `T` is concrete: in a macro.
#[doc(hidden)]
pub struct Probe<T>(PhantomData<T>);

impl<T> Probe<T> {
    #[doc(hidden)]
    pub const NEW: Self = Probe(PhantomData);
}

#[doc(hidden)]
pub trait Described {
    fn shape(&self) -> Shape;
}

impl<T: JsonSchema> Described for Probe<T> {
    fn shape(&self) -> Shape {
        Shape::of::<T>()
    }
}

#[doc(hidden)]
pub trait Undescribed {
    fn shape(&self) -> Shape;
}

impl<T> Undescribed for &Probe<T> {
    fn shape(&self) -> Shape {
        Shape::unknown::<T>()
    }
}

/// The keyword under which the schema of a [`Ref`](crate::Ref) has its kind.
pub const KIND_KEYWORD: &str = "x-kind";
