//! The classes and enums of a game's own types, and the methods of `Wire` that read and write them.

use serde_json::Value;

use super::defaults::{expression, fill_in, has_known_default, is_option};
use super::forms::{Content, Field, Form, Variant};
use super::names::{Scope, block, comment, literal};
use super::types::{Type, Types};
use crate::cli::schemas::description;

/// A field, or a task's argument.
pub(super) struct Member<'a> {
    /// As the game spells it.
    pub key: &'a str,
    pub name: String,
    pub of: Type,
    /// If so, it is left out while it is null.
    pub is_optional: bool,
    /// For an option whose default need not be `None`. It is left out until it is set, and null is then sent.
    pub sends_null: bool,
    /// A reply may leave it out, and nothing says what that stands for. So it is not null then, but not set.
    may_be_unset: bool,
    /// Every reply has it, but a task need not, and only the game knows its default. So it is left out until it is set.
    has_unknown_default: bool,
    schema: &'a Value,
}

impl<'a> Member<'a> {
    pub fn new(
        types: &Types,
        name: String,
        &Field { name: key, schema, is_optional }: &Field<'a>,
        may_have_default: bool,
    ) -> Member<'a> {
        let of = types.of(schema);
        let may_be_unset = types.are_received && is_optional && !has_known_default(schema);
        let is_option = matches!(of, Type::Option(_)) || is_option(schema);
        let sends_null = may_have_default && is_option;
        let has_unknown_default = types.are_received
            && !is_optional
            && !is_option
            && schema.get("default").is_some_and(|it| expression(&of, it).is_none());
        let of = if is_optional && !may_be_unset { of.optional() } else { of };
        Member { key, name, of, is_optional, sends_null, may_be_unset, has_unknown_default, schema }
    }

    pub fn as_parameter(&self) -> String {
        let (name, of) = (&self.name, self.of.name());
        match (self.sends_null, self.is_optional) {
            (true, _) => format!("U::Optional<{of}> {name} = default"),
            (false, true) => format!("{of} {name} = null"),
            (false, false) => format!("{of} {name}"),
        }
    }

    /// What a reader does if the field has not come.
    fn if_left_out(&self) -> Option<String> {
        if self.has_unknown_default {
            let initial = self.of.initial(&Value::Null).unwrap_or("default".into());
            return Some(format!("if (!v.__{0}.IsSet) v.{0} = {initial};\n", self.name));
        }
        let name = Some(&self.name).filter(|_| self.is_optional)?;
        let is_left_out =
            if self.sends_null { format!("!v.__{name}.IsSet") } else { format!("v.{name} is null") };
        Some(format!("if ({is_left_out}) {}\n", fill_in(&format!("v.{name}"), &self.of, self.schema)?))
    }

    fn as_field(&self) -> String {
        let (name, of, default) = (&self.name, self.of.name(), &self.schema["default"]);
        if self.may_be_unset {
            return format!("public U::Optional<{of}> {name};\n");
        }
        let unset = if self.has_unknown_default {
            let why =
                format!("`{name}` has not been set, so it stands for a default that only the game knows");
            format!("throw new global::System.InvalidOperationException({})", literal(&why))
        } else if self.sends_null {
            format!("({of})({})", self.of.initial(default).unwrap_or("default".into()))
        } else if let Some(initial) =
            expression(&self.of, default).filter(|_| !self.is_optional && !default.is_null())
        {
            return format!("public {of} {name} = {initial};\n");
        } else {
            return declare_field(name, &self.of, default);
        };
        format!(
            "public {of} {name} {{ get => __{name}.IsSet ? __{name}.Value : {unset}; set => __{name} = value; }}\n\
             internal U::Optional<{of}> __{name};\n"
        )
    }
}

/// An expression that writes these to `w` as one map. `owner` goes before each name.
pub(super) fn write_members(members: &[Member], owner: &str, tag: Option<(&str, &str)>) -> String {
    let always =
        members.iter().filter(|it| !it.is_optional && !it.sends_null && !it.has_unknown_default).count()
            + tag.iter().len();
    let mut count = always.to_string();
    let mut writes = String::from_iter(
        tag.map(|(key, it)| format!("\n    .String({}).String({})", literal(key), literal(it))),
    );
    for Member { key, name, of, is_optional, sends_null, may_be_unset, has_unknown_default, .. } in members {
        let (key, value) = (literal(key), format!("{owner}{name}"));
        writes += &match of {
            _ if *sends_null || *may_be_unset || *has_unknown_default => {
                let value =
                    if owner.is_empty() || *may_be_unset { value } else { format!("{owner}__{name}") };
                count += &format!(" + ({value}.IsSet ? 1 : 0)");
                format!("\n    .FieldIfSet({key}, {value}, {})", of.writer())
            }
            Type::Option(some) if *is_optional => {
                count += &format!(" + ({value} is null ? 0 : 1)");
                format!("\n    .Field({key}, {value}, {})", some.writer())
            }
            _ => format!("\n    .String({key}){}", of.write(&value)),
        };
    }
    format!("w.Map({count}){writes}")
}

#[derive(Default)]
pub(super) struct Classes {
    pub declarations: String,
    /// The body of `Wire`.
    pub wire: String,
}

impl Classes {
    pub fn add(&mut self, types: &Types, name: &str, schema: &Value, form: Form) {
        let declaration = match form {
            Form::Struct(fields) => {
                let (members, body) = declare_fields(types, Scope::without([name]), &fields);
                self.add_wire(name, &read_members(name, &members), &write_members(&members, "v.", None));
                block(&format!("public sealed partial class {name}"), &body)
            }
            Form::Enum(variants) => self.add_enum(name, &variants),
            Form::Union { tag, variants } => self.add_union(types, name, tag, &variants),
        };
        self.declarations += &format!("{}{declaration}\n", comment(&description(schema)));
    }

    fn add_wire(&mut self, name: &str, read: &str, write: &str) {
        self.wire += &block(&format!("public static G::{name} Read{name}(this U::Reader r)"), read);
        self.wire +=
            &format!("\npublic static U::Writer Write(this U::Writer w, G::{name} v) => {write};\n\n");
    }

    fn add_enum(&mut self, name: &str, variants: &[Variant]) -> String {
        let mut scope = Scope::without([name]);
        let [mut body, mut reads, mut writes] = [const { String::new() }; 3];
        for variant in variants {
            let (member, key) = (scope.upper(variant.name), literal(variant.name));
            body += &format!("{}{member},\n", comment(&variant.docs));
            reads += &format!("case {key}: return G::{name}.{member};\n");
            writes += &format!("G::{name}.{member} => w.String({key}),\n");
        }
        let unknown = scope.upper("Unknown");
        body += &format!("{}{unknown} = -1,\n", comment(NEWER));
        reads += &format!("default: return G::{name}.{unknown};\n");
        let read = block("switch (r.Value().Read().Variant())", &reads);
        self.add_wire(name, &read, &write_by_variant(name, &writes));
        block(&format!("public enum {name}"), &body)
    }

    /// An abstract class, with a class inside it for each variant.
    fn add_union(&mut self, types: &Types, name: &str, tag: Option<&str>, variants: &[Variant]) -> String {
        let mut scope = Scope::without([name]);
        let classes = Vec::from_iter(variants.iter().map(|variant| scope.upper(variant.name)));
        let unknown = scope.upper("Unknown");
        let value = scope.clone().upper("Value");
        let [mut body, mut reads, mut writes] = [const { String::new() }; 3];
        for (variant, class) in variants.iter().zip(classes) {
            let (path, key) = (format!("{name}.{class}"), literal(variant.name));
            let (fields, read, write) = match (&variant.content, tag) {
                (Content::Nothing, _) => {
                    (String::new(), format!("return new G::{path}();"), format!("w.String({key})"))
                }
                (Content::One(schema), _) => {
                    let of = types.of(schema);
                    let read = format!("return new G::{path} {{ {value} = {} }};", of.read());
                    let write = format!("w.Map(1).String({key}){}", of.write(&format!("it.{value}")));
                    (declare_field(&value, &of, &Value::Null), read, write)
                }
                (Content::Fields(fields), _) => {
                    let (members, fields) = declare_fields(types, scope.clone(), fields);
                    let write = write_members(&members, "it.", tag.map(|tag| (tag, variant.name)));
                    let outside = if tag.is_some() { "w".into() } else { format!("w.Map(1).String({key})") };
                    (fields, read_members(&path, &members), write.replacen('w', &outside, 1))
                }
            };
            body += &comment(&variant.docs);
            body += &(block(&format!("public sealed partial class {class} : G::{name}"), &fields) + "\n");
            reads += &block(&format!("case {key}:"), &read);
            writes += &format!("G::{path} it => {write},\n");
        }
        body += &comment(NEWER);
        let fields = declare_field(&value, &Type::Value, &Value::Null);
        body += &block(&format!("public sealed partial class {unknown} : G::{name}"), &fields);
        reads += &format!("default: return new G::{name}.{unknown} {{ {value} = whole }};\n");
        writes += &format!("G::{name}.{unknown} it => w.Value(it.{value}),\n");
        let variant = tag.map_or("r.Variant()".into(), |tag| format!("(string?)whole[{}]", literal(tag)));
        let read = format!(
            "var whole = r.Value();\nr = whole.Read();\n{}",
            block(&format!("switch ({variant})"), &reads)
        );
        self.add_wire(name, &read, &write_by_variant(name, &writes));
        block(&format!("public abstract partial class {name}"), &body)
    }
}

const NEWER: &str = "A variant that the game did not have when this file was generated.";

fn write_by_variant(name: &str, arms: &str) -> String {
    let other = format!(
        "_ => throw new global::System.ArgumentException({}),",
        literal(&format!("that is no `{name}`"))
    );
    block("v switch", &format!("{arms}{other}")).trim_end().into()
}

fn declare_fields<'a>(types: &Types, mut scope: Scope, fields: &[Field<'a>]) -> (Vec<Member<'a>>, String) {
    let members = Vec::from_iter(fields.iter().map(|field| {
        // The schema may lack a default that would be skipped or cannot be written, and has null for an infinite one.
        let may_have_default = field.is_optional || field.schema.get("default").is_some();
        Member::new(types, scope.upper(field.name), field, may_have_default)
    }));
    let lines = members
        .iter()
        .zip(fields)
        .map(|(member, Field { schema, .. })| comment(&description(schema)) + &member.as_field());
    let lines = lines.collect();
    (members, lines)
}

fn declare_field(name: &str, of: &Type, default: &Value) -> String {
    format!(
        "public {} {name}{};\n",
        of.name(),
        String::from_iter(of.initial(default).map(|it| format!(" = {it}")))
    )
}

/// Statements that return the class. They pass over fields that it does not have, which a newer game may send.
fn read_members(class: &str, members: &[Member]) -> String {
    let case = |Member { key, name, of, .. }: &Member| {
        format!("case {}: v.{name} = {}; break;\n", literal(key), of.read())
    };
    let cases = members.iter().map(case).collect::<String>() + "default: r.Value(); break;";
    let each = block("for (int left = r.Map(); left > 0; left--)", &block("switch (r.Key())", &cases));
    let defaults = String::from_iter(members.iter().filter_map(Member::if_left_out));
    format!("var v = new G::{class}();\n{each}{defaults}return v;")
}
