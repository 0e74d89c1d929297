//! The form of all that a build stores. One build prints it and a later one reads it, so it may only gain fields.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use unzoned_api::Handlers;
use unzoned_api::host::probe::{Asked, Step, StoredType};
use unzoned_api::schemars::transform::RecursiveTransform;
use unzoned_api::schemars::{Schema, generate::SchemaSettings};

/// Only a type that holds itself through `#[serde(transparent)]` gets this deep.
const MAX_STEPS: usize = 100;

#[derive(Serialize, Deserialize)]
pub(super) struct Outlines {
    /// By kind.
    pub objects: BTreeMap<String, Outline>,
    pub tasks: BTreeMap<String, Outline>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Outline {
    pub version: u16,
    pub form: Form,
    /// Each struct and enum stands here once, since it may hold itself.
    types: Vec<Form>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Form {
    Plain(String),
    Option(Box<Form>),
    List(Box<Form>),
    Map(Box<Form>, Box<Form>),
    Tuple(Vec<Form>),
    Struct {
        fields: Vec<Member>,
        denies_unknown: bool,
    },
    Enum(Vec<Member>),
    /// A place in [`Outline::types`].
    Type(usize),
    /// Serde reads it out of our sight. `schemas` is empty unless it derives `JsonSchema`.
    Hidden {
        schemas: BTreeMap<String, Value>,
    },
}

/// A field or a variant.
#[derive(Serialize, Deserialize)]
pub(super) struct Member {
    /// Serde does not say which is written, and which are aliases.
    pub names: Vec<String>,
    pub form: Form,
}

impl Outlines {
    pub fn of(game: &Handlers) -> Outlines {
        let mut objects = Vec::from_iter(StoredType::objects());
        objects.sort_by_key(|it| it.version);
        let outline = |stored: StoredType| (stored.name.to_owned(), Outline::of(stored));
        Outlines {
            objects: objects.into_iter().map(outline).collect(),
            tasks: game.stored_tasks().map(outline).collect(),
        }
    }
}

impl Outline {
    pub fn of(stored: StoredType) -> Outline {
        let without_comments = RecursiveTransform(|schema: &mut Schema| {
            schema.remove("title");
            schema.remove("description");
        });
        let mut generator = SchemaSettings::default().with_transform(without_comments).into_generator();
        (stored.shapes)().into_iter().filter_map(|it| it.schema).for_each(|add| drop(add(&mut generator)));
        let schemas = generator.take_definitions(true);
        let mut explorer =
            Explorer { stored, schemas, path: Vec::new(), types: Vec::new(), seen: BTreeMap::new() };
        Outline { version: stored.version, form: explorer.form(""), types: explorer.types }
    }

    /// Looks through the references to `types`. `None` if they lead nowhere.
    pub fn resolve<'a>(&'a self, form: &'a Form) -> Option<&'a Form> {
        let next = |form: &&Form| if let Form::Type(at) = form { self.types.get(*at) } else { None };
        std::iter::successors(Some(form), next).take(MAX_STEPS).find(|form| !matches!(form, Form::Type(_)))
    }
}

struct Explorer {
    stored: StoredType,
    schemas: serde_json::Map<String, Value>,
    path: Vec<Step>,
    types: Vec<Form>,
    seen: BTreeMap<(&'static str, &'static [&'static str]), usize>,
}

impl Explorer {
    /// What is at the end of the path. `owner` is the nearest struct or enum around it.
    fn form(&mut self, owner: &'static str) -> Form {
        match (self.stored.probe)(&self.path).filter(|_| self.path.len() < MAX_STEPS) {
            Some(Asked::Plain(word)) => Form::Plain(word.into()),
            Some(Asked::Option) => Form::Option(self.inside(Step::Part(0), owner).into()),
            Some(Asked::List) => Form::List(self.inside(Step::Part(0), owner).into()),
            Some(Asked::Map { rust }) => match self.inside(Step::Part(0), owner) {
                // It is a struct with a flattened field.
                Form::Plain(key) if key == "a name" => self.hidden(rust, owner),
                key => Form::Map(key.into(), self.inside(Step::Part(1), owner).into()),
            },
            Some(Asked::Tuple(parts)) => {
                Form::Tuple((0..parts).map(|at| self.inside(Step::Part(at), owner)).collect())
            }
            Some(Asked::Newtype { rust }) => self.once(rust, &[], |it| it.inside(Step::Part(0), rust)),
            Some(Asked::Struct { rust: "", names }) => self.fields(names, owner),
            Some(Asked::Struct { rust, names }) => self.once(rust, names, |it| it.fields(names, rust)),
            Some(Asked::Enum { rust, names }) => {
                self.once(rust, names, |it| Form::Enum(it.members(names, rust)))
            }
            Some(Asked::Anything { rust, .. }) if rust.starts_with("unzoned_api::") => {
                Form::Plain("a reference".into())
            }
            Some(Asked::Anything { within, .. }) => self.hidden(within, owner),
            Some(Asked::Identity(_)) | None => self.hidden("", owner),
        }
    }

    fn inside(&mut self, step: Step, owner: &'static str) -> Form {
        self.path.push(step);
        let form = self.form(owner);
        self.path.pop();
        form
    }

    fn once(
        &mut self,
        rust: &'static str,
        names: &'static [&'static str],
        explore: impl FnOnce(&mut Explorer) -> Form,
    ) -> Form {
        let at = *self.seen.entry((rust, names)).or_insert(self.types.len());
        if at == self.types.len() {
            self.types.push(Form::Type(at));
            self.types[at] = explore(self);
        }
        Form::Type(at)
    }

    fn fields(&mut self, names: &[&'static str], owner: &'static str) -> Form {
        let denies_unknown = !names.is_empty() && self.identify("\0").is_none();
        Form::Struct { fields: self.members(names, owner), denies_unknown }
    }

    fn members(&mut self, names: &[&'static str], owner: &'static str) -> Vec<Member> {
        let identified = Vec::from_iter(names.iter().map(|&name| (name, self.identify(name))));
        let member = |aliases: &[(&'static str, _)]| Member {
            names: aliases.iter().map(|it| it.0.into()).collect(),
            form: self.inside(Step::Named(aliases[0].0), owner),
        };
        identified.chunk_by(|a, b| a.1 == b.1).map(member).collect()
    }

    fn identify(&self, name: &'static str) -> Option<u64> {
        let asked = (self.stored.probe)(&[&self.path[..], &[Step::Identify(name)]].concat());
        if let Some(Asked::Identity(identity)) = asked { Some(identity) } else { None }
    }

    /// Takes the schemas of the types in this name, or else in its owner's, and of all that those refer to.
    fn hidden(&self, rust: &str, owner: &str) -> Form {
        let named_in = |text: &str| {
            let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
            Vec::from_iter(words.filter(|word| self.schemas.contains_key(*word)).map(String::from))
        };
        let mut wanted = Some(named_in(rust)).filter(|it| !it.is_empty()).unwrap_or_else(|| named_in(owner));
        let mut schemas = BTreeMap::new();
        while let Some(name) = wanted.pop() {
            let schema = &self.schemas[&name];
            if schemas.insert(name, schema.clone()).is_none() {
                wanted.extend(named_in(&schema.to_string()));
            }
        }
        Form::Hidden { schemas }
    }
}
