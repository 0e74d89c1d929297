//! The form of all that a build stores. One build prints it and a later one reads it, so it may only gain fields.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use unzoned_api::Handlers;
use unzoned_api::host::Logic;
use unzoned_api::host::probe::{Asked, Step, StoredType};
use unzoned_api::shape::bare_name;

use super::samples::{self, Taken, Turn, Way};
use super::schema::{Description, Place};

/// Only a type that holds itself through `#[serde(transparent)]` gets this deep.
const MAX_STEPS: usize = 100;
/// The [`Outline::restriction`] of a set.
pub(super) const SET: &str = "a set";

#[derive(Serialize, Deserialize)]
pub(super) struct Outlines {
    /// By kind.
    pub objects: BTreeMap<String, Outline>,
    pub tasks: BTreeMap<String, Outline>,
    /// Each one's definition.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub indexes: BTreeMap<String, String>,
    /// See [`Handlers::converted_indexes`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub converted_indexes: BTreeMap<String, u16>,
    /// See [`Logic::indexed_kinds`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub indexed_kinds: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Outline {
    pub version: u16,
    pub form: Form,
    /// Each struct and enum stands here once, since it may hold itself.
    types: Vec<Form>,
    /// See [`StoredType::omitted`].
    #[serde(default = "none_omitted")]
    pub omitted: Option<Vec<usize>>,
    /// See [`StoredType::defaulted`].
    #[serde(default)]
    pub defaulted: Option<Vec<usize>>,
    /// Releases before 0.3 printed no [`Form::Only`], so their outlines are refused.
    #[serde(default)]
    pub is_detailed: bool,
    /// See [`StoredType::keeps_unknown_fields`].
    #[serde(default)]
    pub keeps_unknown_fields: bool,
    /// Releases before 0.5 printed nothing that only [`samples`] show.
    #[serde(default)]
    pub is_sampled: bool,
}

fn none_omitted() -> Option<Vec<usize>> {
    Some(Vec::new())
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
        /// The names that it writes and never reads, such as its own tag.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        unread: Vec<String>,
    },
    Enum(Vec<Member>),
    /// A type that takes only some values of its form, as a set takes only lists without repeats.
    Only(String, Box<Form>),
    /// A number or a text of which the game's own code refuses or changes some values.
    Checked(Taken, Box<Form>),
    /// A tuple that may do without some parts: each one's [`Member::has_default`].
    Short(Vec<Option<bool>>, Box<Form>),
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
    /// Whether serde does without this field, if that could be found out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_default: Option<bool>,
}

impl Outlines {
    pub fn of(game: &Handlers) -> Outlines {
        let mut objects = Vec::from_iter(StoredType::objects());
        objects.sort_by_key(|it| it.version);
        let outline = |stored: StoredType| (stored.name.to_owned(), Outline::of(stored));
        Outlines {
            objects: objects.into_iter().map(outline).collect(),
            tasks: game.stored_tasks().map(outline).collect(),
            indexes: game.declared_indexes().map(|(name, it)| (name.into(), it.into())).collect(),
            converted_indexes: game.converted_indexes().map(|(name, it)| (name.into(), it)).collect(),
            indexed_kinds: game.indexed_kinds().iter().cloned().collect(),
        }
    }
}

impl Outline {
    pub fn of(stored: StoredType) -> Outline {
        let mut explorer = Explorer {
            stored,
            path: Vec::new(),
            turns: Vec::new(),
            types: Vec::new(),
            seen: BTreeMap::new(),
        };
        let (form, omitted) =
            (explorer.form(Description::of(stored).whole()), (stored.omitted)().map(Vec::from));
        let defaulted = Some(stored.defaulted.into());
        Outline {
            version: stored.version,
            form,
            types: explorer.types,
            omitted,
            defaulted,
            is_detailed: true,
            is_sampled: true,
            keeps_unknown_fields: stored.keeps_unknown_fields,
        }
    }

    /// Looks through the references to `types`, and any form that only wraps another. `None` if they lead nowhere.
    pub fn resolve<'a>(&'a self, form: &'a Form) -> Option<&'a Form> {
        self.layers(form).find(|form| {
            !matches!(form, Form::Type(_) | Form::Only(..) | Form::Checked(..) | Form::Short(..))
        })
    }

    /// What the type is called, if it takes only some values of its form.
    pub fn restriction<'a>(&'a self, form: &'a Form) -> Option<&'a str> {
        self.layers(form).find_map(|form| if let Form::Only(name, _) = form { Some(&**name) } else { None })
    }

    /// `None` if it takes every sample.
    pub fn taken<'a>(&'a self, form: &'a Form) -> Option<&'a Taken> {
        self.layers(form).find_map(|form| if let Form::Checked(taken, _) = form { Some(taken) } else { None })
    }

    /// Whether a tuple does without this part, if that could be found out.
    pub fn has_default(&self, tuple: &Form, at: usize) -> Option<bool> {
        let parts =
            self.layers(tuple).find_map(|it| if let Form::Short(parts, _) = it { Some(parts) } else { None });
        parts.map_or(Some(false), |parts| *parts.get(at)?)
    }

    fn layers<'a>(&'a self, form: &'a Form) -> impl Iterator<Item = &'a Form> {
        let next = |form: &&'a Form| match form {
            Form::Type(at) => self.types.get(*at),
            Form::Only(_, inner) | Form::Checked(_, inner) | Form::Short(_, inner) => Some(&**inner),
            _ => None,
        };
        std::iter::successors(Some(form), next).take(MAX_STEPS)
    }
}

impl Form {
    /// This form, as the Rust type reads it. Only the usual types are known to take all of its values.
    fn read_as(self, rust: &str) -> Form {
        let name = match bare_name(rust) {
            _ if rust.starts_with('[') || !rust.contains("::") => return self,
            "Box" | "Arc" | "Rc" | "Cow" | "Reverse" | "Wrapping" => {
                let inner = rust.split_once('<').and_then(|(_, rest)| rest.strip_suffix('>'));
                return self.read_as(inner.unwrap_or_default().trim_start_matches("'_, "));
            }
            "String" | "SmolStr" | "Bytes" | "ByteBuf" | "Vec" | "VecDeque" | "LinkedList" | "SmallVec"
            | "BinaryHeap" | "BTreeMap" | "HashMap" | "IndexMap" => return self,
            "BTreeSet" | "HashSet" | "IndexSet" => SET.into(),
            "RankedMap" => "a `SortedMap`".into(),
            other => format!("a `{other}`"),
        };
        Form::Only(name, self.into())
    }
}

struct Explorer {
    stored: StoredType,
    path: Vec<Step<'static>>,
    /// The same path, for a whole sample.
    turns: Vec<Turn>,
    types: Vec<Form>,
    seen: BTreeMap<(&'static str, &'static [&'static str]), usize>,
}

impl Explorer {
    /// What is at the end of the path, which leads to this `place` in the type's schema.
    fn form(&mut self, place: Place) -> Form {
        let hidden = || Form::Hidden { schemas: place.gather() };
        match (self.stored.probe)(&self.path).filter(|_| self.path.len() < MAX_STEPS) {
            Some(Asked::Plain { word: "a name", .. }) => Form::Plain("a name".into()),
            Some(Asked::Plain { word, within, is_by_function }) => {
                let (form, paths) = (Form::Plain(word.into()), (&*self.path, &*self.turns));
                let is_own = samples::is_games_own(within)
                    || is_by_function && (word != "a string" || within.ends_with("::String"));
                match is_own.then(|| Taken::of(self.stored, paths, word, || place.gather())).flatten() {
                    Some(taken) => Form::Checked(taken, form.into()),
                    None => form,
                }
                .read_as(within)
            }
            Some(Asked::Option) => Form::Option(self.part(0, Way::Same, place.some()).into()),
            Some(Asked::List { within }) => {
                Form::List(self.part(0, Way::Item(0), place.item(0)).into()).read_as(within)
            }
            Some(Asked::Map { within }) => match self.part(0, Way::Key, place.key()) {
                // It is a struct with a flattened field.
                Form::Plain(key) if key == "a name" => hidden(),
                key => Form::Map(key.into(), self.part(1, Way::Value, place.value()).into()).read_as(within),
            },
            Some(Asked::Tuple(parts)) => self.tuple(parts, place),
            Some(Asked::Newtype { rust }) => self.once(rust, &[], |it| it.part(0, Way::Same, place)),
            Some(Asked::Struct { rust: "", names }) => self.fields(names, place),
            // It is an enum with `tag` and `content`.
            Some(Asked::Struct { .. }) if place.has_variants() => hidden(),
            Some(Asked::Struct { rust, names }) => self.once(rust, names, |it| it.fields(names, place)),
            Some(Asked::Enum { rust, names }) => {
                self.once(rust, names, |it| Form::Enum(it.members(names, place, false)))
            }
            Some(Asked::Anything { rust, expected }) if rust == std::any::type_name::<unzoned_api::Key>() => {
                let kind = expected.split('`').nth(1).unwrap_or_default();
                Form::Only(format!("a reference to a `{kind}`"), Form::Plain("a reference".into()).into())
            }
            Some(Asked::Anything { .. } | Asked::Identity(_) | Asked::Missing(_)) | None => hidden(),
        }
    }

    fn part(&mut self, at: usize, way: Way, place: Place) -> Form {
        self.inside(Step::Part(at), Turn { step: Step::Part(at), way }, place)
    }

    fn inside(&mut self, step: Step<'static>, turn: Turn, place: Place) -> Form {
        self.path.push(step);
        self.turns.push(turn);
        let form = self.form(place);
        self.path.pop();
        self.turns.pop();
        if !matches!(form, Form::Only(..)) {
            return form;
        }
        // One inside another, these would be too deep for a JSON parser.
        self.types.push(form);
        Form::Type(self.types.len() - 1)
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

    fn tuple(&mut self, parts: usize, place: Place) -> Form {
        let form = Form::Tuple((0..parts).map(|at| self.part(at, Way::Item(at), place.item(at))).collect());
        let (mut given, mut defaults) = (Vec::new(), Vec::new());
        for at in 0..parts {
            defaults.push(self.missing(Step::Cut(&given)).map(|missing| missing.is_none()));
            given.push(None);
            let mut examples = None;
            while self.missing(Step::Cut(&given)).is_none()
                && let Some(example) =
                    examples.get_or_insert_with(|| place.item(at).examples().into_iter()).next()
            {
                given[at] = Some(example);
            }
        }
        if defaults.iter().all(|&it| it == Some(false)) { form } else { Form::Short(defaults, form.into()) }
    }

    fn fields(&mut self, names: &[&'static str], place: Place) -> Form {
        let denies_unknown = !names.is_empty() && self.identify("\0").is_none();
        let mut fields = self.members(names, place, true);
        self.find_defaults(&mut fields);
        for field in fields.iter_mut().filter(|it| it.has_default.is_none()) {
            field.has_default = place.does_without(&field.names);
        }
        let mut unread = samples::written_names(self.stored, &self.turns);
        unread.retain(|name| !names.contains(&&**name));
        Form::Struct { fields, denies_unknown, unread }
    }

    /// Serde names only the first field that it misses, so this stops at one that takes no sample.
    fn find_defaults(&self, fields: &mut [Member]) {
        let (mut given, mut at) = (0, 0);
        for field in fields {
            let Some((missing, bit)) = self.missing(Step::Give(given)).zip(1u128.checked_shl(at)) else {
                return;
            };
            let is_missed = field.names.iter().any(|name| missing == Some(name));
            field.has_default = Some(!is_missed);
            given |= if is_missed { bit } else { 0 };
            at += field.names.len() as u32;
        }
    }

    /// See [`Asked::Missing`]. `None` if a sample was refused.
    fn missing(&self, step: Step) -> Option<Option<&'static str>> {
        let asked = (self.stored.probe)(&[&self.path[..], &[step]].concat());
        if let Some(Asked::Missing(missing)) = asked { Some(missing) } else { None }
    }

    fn members(&mut self, names: &[&'static str], place: Place, are_fields: bool) -> Vec<Member> {
        let identified = Vec::from_iter(names.iter().map(|&name| (name, self.identify(name))));
        let member = |(at, aliases): (usize, &[(&'static str, _)])| {
            let (step, names) =
                (Step::Named(aliases[0].0), Vec::from_iter(aliases.iter().map(|it| it.0.into())));
            let turn =
                Turn { step: if are_fields { Step::Part(at) } else { step }, way: Way::Named(names.clone()) };
            Member { form: self.inside(step, turn, place.member(&names)), names, has_default: None }
        };
        identified.chunk_by(|a, b| a.1 == b.1).enumerate().map(member).collect()
    }

    fn identify(&self, name: &'static str) -> Option<u64> {
        let asked = (self.stored.probe)(&[&self.path[..], &[Step::Identify(name)]].concat());
        if let Some(Asked::Identity(identity)) = asked { Some(identity) } else { None }
    }
}
