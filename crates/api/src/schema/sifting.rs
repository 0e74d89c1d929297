//! Finds a dropped field where [`offsets`](super::offsets) cannot: in a set whose items only a converted value tells apart,
//! such as a tag that is read through an alias. An item that has lost a field then looks just like one that has gained it.
//!
//! So the structs in each place of the type are sorted into *groups* by their stored names and tags, and the type is
//! given one group at a time. Each struct that comes back must have all those names.

use std::cell::{LazyCell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::mem::replace;
use std::ops::Range;

use rmpv::Value;

use super::blend::{Places, blend, may_make_up};
use super::complaints::{Complaint, listen};
use super::offsets::{digest, is_collection, is_plain, turn};
use super::trials::Reread;
use super::unknown::parse;
use crate::panics;

/// No tag is longer.
const MAX_TAG_BYTES: usize = 128;

pub(super) struct Sieve<'a> {
    stored: &'a Value,
    /// What the type has made of it.
    understood: &'a Value,
    /// The same, with the writer's notes.
    noted: &'a Value,
    reread: Reread<'a>,
    survey: OnceCell<Survey<'a>>,
    /// Whether a blend clears a name in a place. That is the same for every group there.
    cleared: RefCell<BTreeMap<(Vec<Step>, &'a str), bool>>,
}

/// Every stored part, of which the first is the whole. The others are known by their numbers here.
struct Survey<'a> {
    parts: Vec<Part<'a>>,
    groups: Vec<Group<'a>>,
}

struct Part<'a> {
    value: &'a Value,
    /// The part that it is in, and the step from that.
    from: Option<(usize, Step)>,
    /// Its items, or its keys and values in turn.
    inside: Range<usize>,
    is_collection: bool,
}

/// Parts that the same steps lead to are in the same place of the type.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    Item,
    Key,
    Value,
    OfTuple(usize),
    Field(u64),
}

impl Step {
    pub fn is_of_collection(self) -> bool {
        matches!(self, Step::Item | Step::Key | Step::Value)
    }
}

struct Group<'a> {
    structs: Vec<usize>,
    /// Those of their names that another struct in that place lacks, and so may have gained.
    names: Vec<&'a str>,
    /// Those names that some struct which the type has written in that place, under no other tag, has no field for.
    /// Only these may be read by some of the group and ignored by others.
    uneven: Vec<&'a str>,
}

/// What becomes of the stored value, besides the chosen parts and those that they are in.
#[derive(Clone, Copy, PartialEq)]
enum Mesh {
    /// No collection has any other item. That is quick, but those items may decide on an untagged variant.
    Fine,
    /// Only the collections around the chosen parts have none.
    Coarse,
    /// All is left, and the chosen parts are replaced by nonsense.
    Spoiling,
}

impl<'a> Sieve<'a> {
    pub fn new(stored: &'a Value, understood: &'a Value, noted: &'a Value, reread: Reread<'a>) -> Sieve<'a> {
        Sieve { stored, understood, noted, reread, survey: OnceCell::new(), cleared: RefCell::default() }
    }

    /// In a `field` of the outermost struct, or else in the whole value.
    pub fn loss(&self, field: Option<&Value>) -> Option<&'a str> {
        let survey = self.survey.get_or_init(|| Survey::of(self.stored, self.noted));
        survey.groups.iter().find_map(|group| {
            let steps = survey.steps_to(group.structs[0]);
            field.is_none_or(|field| steps.first() == Some(&Step::Field(turn(field)))).then_some(())?;
            let read = |mesh| self.read(survey, &group.structs, mesh);
            let loss = |read: Value, mesh| {
                let loss = group.loss(&read, &steps)?;
                (loss.is_some() || !self.makes_up_items(survey, group, &steps, mesh)).then_some(loss)
            };
            if read(Mesh::Fine).and_then(|it| loss(it, Mesh::Fine)) == Some(None) {
                return None;
            }
            let ignored = |names| self.ignored(survey, group, &steps, names);
            match read(Mesh::Coarse) {
                Some(read) => loss(read, Mesh::Coarse).unwrap_or_else(|| ignored(&group.uneven)),
                None => ignored(&group.names),
            }
        })
    }

    /// Whether there are structs in the group's place even if its collection is empty. Those that have come back may
    /// then be the type's own.
    fn makes_up_items(&self, survey: &Survey, group: &Group, steps: &[Step], mesh: Mesh) -> bool {
        let collection = survey.around(group.structs[0]).find(|part| survey.parts[*part].is_collection);
        let read = collection.and_then(|part| self.read(survey, &[part], mesh));
        read.is_some_and(|read| follow(&read, steps).into_iter().any(Value::is_map))
    }

    /// For a type that cannot do without the other items: a name whose value makes no difference to it in some struct.
    /// That may also be a field which it writes and never reads, but only a [blend](super::blend) can show that.
    fn ignored(&self, survey: &Survey, group: &Group, steps: &[Step], names: &[&'a str]) -> Option<&'a str> {
        names.iter().copied().filter(|name| !self.is_cleared(steps, name)).find(|name| {
            let values = survey.values(group, name);
            self.ignores(survey, &values)
                || values.len() > 1 && group.uneven.contains(name) && self.ignores_any(survey, &values)
        })
    }

    fn is_cleared(&self, steps: &[Step], name: &'a str) -> bool {
        let mut cleared = self.cleared.borrow_mut();
        *cleared.entry((steps.to_vec(), name)).or_insert_with(|| self.reads_blends_alike(steps, name))
    }

    fn reads_blends_alike(&self, steps: &[Step], name: &str) -> bool {
        let innermost = steps.iter().rposition(|it| it.is_of_collection()).unwrap_or(0);
        // One variant may have a tuple where another has a set. A tuple's items are read by their places.
        if follow(self.noted, &steps[..innermost]).iter().any(|it| it.is_array() && !is_collection(it)) {
            return false;
        }
        let read = |trial: &Value| parse(&self.reread(trial)?).ok();
        let is_alike = |places| {
            self.is_as_before(
                blend(self.stored, self.understood, steps, name, places).and_then(|it| read(&it)),
            )
        };
        [Places::Stored, Places::Understood].into_iter().all(is_alike)
            && !may_make_up([self.stored, self.understood, self.noted], steps, name, read)
    }

    /// Whether the type makes the same of the whole with nonsense for these `values`.
    fn ignores(&self, survey: &Survey, values: &[usize]) -> bool {
        self.is_as_before(self.read(survey, values, Mesh::Spoiling))
    }

    fn is_as_before(&self, read: Option<Value>) -> bool {
        read.is_some_and(|read| digest(&read, &mut drop) == digest(self.noted, &mut drop))
    }

    /// Structs with the same names may be different variants, and one that minds nonsense hides that another does not.
    /// To read the whole for each would take too long. But a struct that is given alone is read before its collection is
    /// found too short, so the complaints show which are read alike.
    fn ignores_any(&self, survey: &Survey, values: &[usize]) -> bool {
        let (mut alike, mut unheard) = (BTreeMap::<_, Vec<usize>>::new(), Vec::new());
        for &value in values {
            let [before, after] = [survey.parts[value].value.clone(), nonsense()]
                .map(|it| self.complaints(&survey.alone(value, it)));
            let in_common = before.iter().zip(&after).take_while(|(one, other)| one == other).count();
            match before == after {
                true => unheard.push(value),
                false => alike.entry((before.len(), after.len(), in_common)).or_default().push(value),
            }
        }
        let ignores = |values: &[usize]| !values.is_empty() && self.ignores(survey, values);
        // If one of the unheard minds after all, their collection has been counted before any item was read.
        ignores(&unheard) || alike.values().any(|it| ignores(it)) || unheard.chunks(1).any(ignores)
    }

    fn complaints(&self, trial: &Value) -> Vec<Complaint> {
        listen(|| self.reread(trial)).1
    }

    /// `None` if the type cannot read what is left.
    fn read(&self, survey: &Survey, chosen: &[usize], mesh: Mesh) -> Option<Value> {
        let mut kept = BTreeSet::new();
        for part in chosen {
            survey.around(*part).take_while(|part| kept.insert(*part)).for_each(drop);
        }
        parse(&self.reread(&survey.sift(0, &kept, mesh))?).ok()
    }

    fn reread(&self, trial: &Value) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        rmpv::encode::write_value(&mut bytes, trial).expect("a vector takes any write");
        // The game has never stored this, so its own conversion may well panic at it.
        panics::contain("sift", || Ok((self.reread)(&bytes))).ok()?
    }
}

impl<'a> Group<'a> {
    /// `None` if there is no telling, since the type has merged the items, dropped some, or padded them with others.
    fn loss(&self, read: &Value, steps: &[Step]) -> Option<Option<&'a str>> {
        let structs = Vec::from_iter(follow(read, steps).into_iter().filter_map(Value::as_map));
        let mut counts = BTreeMap::<&str, usize>::new();
        for name in structs.iter().copied().flatten().filter_map(|(key, _)| key.as_str()) {
            *counts.entry(name).or_default() += 1;
        }
        let least = structs.len().min(self.structs.len());
        let loss = self.names.iter().copied().find(|name| counts.get(name).unwrap_or(&0) < &least);
        (loss.is_some() || structs.len() == self.structs.len()).then_some(loss)
    }
}

impl<'a> Survey<'a> {
    fn of(stored: &'a Value, noted: &Value) -> Survey<'a> {
        let whole = Part { value: stored, from: None, inside: 0..0, is_collection: false };
        let mut survey = Survey { parts: vec![whole], groups: Vec::new() };
        survey.add(&[0], &[noted], false);
        survey
    }

    /// Takes all the `stored` parts in one place, and all that the type has written there. If the place
    /// `is_skipped` in some item, a struct that has lost a name may not be among those.
    fn add(&mut self, stored: &[usize], noted: &[&Value], is_skipped: bool) {
        let has_lists = noted.iter().any(|it| it.is_array() && is_collection(it));
        let has_structs = noted.iter().any(|it| it.is_map() && !is_collection(it));
        let has_items = |part: &Value| match part {
            Value::Map(entries) => !has_structs || entries.iter().any(|(key, _)| !is_plain(key)),
            _ => has_lists,
        };
        let mut further = BTreeMap::<Step, (Vec<usize>, Vec<&Value>)>::new();
        let tags = BTreeSet::from_iter(noted.iter().filter_map(|it| name_of_tag(it)));
        let mut groups = BTreeMap::<(BTreeSet<&str>, Option<&str>), Vec<usize>>::new();
        for &number in stored {
            let (first, value) = (self.parts.len(), self.parts[number].value);
            let is_collection = has_items(value);
            for (step, value) in inside(value, is_collection) {
                if !is_plain(value) {
                    further.entry(step).or_default().0.push(self.parts.len());
                }
                self.parts.push(Part { value, from: Some((number, step)), inside: 0..0, is_collection });
            }
            self.parts[number] =
                Part { inside: first..self.parts.len(), is_collection, ..self.parts[number] };
            if let Some(fields) = value.as_map().filter(|_| !is_collection) {
                let names = fields.iter().filter_map(|it| it.0.as_str()).collect();
                let tag = fields.iter().find(|it| it.0.as_str().is_some_and(|name| tags.contains(name)));
                groups.entry((names, tag.and_then(|it| it.1.as_str()))).or_default().push(number);
            }
        }
        let common =
            groups.keys().map(|it| it.0.clone()).reduce(|one, other| &one & &other).unwrap_or_default();
        let kinds = LazyCell::new(|| BTreeSet::from_iter(noted.iter().filter_map(|it| kind(it))));
        for ((names, tag), structs) in groups.into_iter().filter(|((names, _), _)| *names != common) {
            // A tag that is not written again has been read through an alias, and may now be any.
            let tag = tag.filter(|tag| kinds.iter().any(|it| it.0 == Some(tag)));
            let kinds = kinds.iter().filter(|it| tag.is_none() || it.0.is_none() || it.0 == tag);
            let names = Vec::from_iter(&names - &common);
            let is_uneven = |name: &&str| is_skipped || kinds.clone().any(|it| !it.1.contains(name));
            let uneven = names.iter().copied().filter(is_uneven).collect();
            self.groups.push(Group { structs, names, uneven });
        }
        for (step, part) in noted.iter().flat_map(|it| inside(it, has_items(it))) {
            further.entry(step).and_modify(|(_, noted)| noted.push(part));
        }
        let notes = noted.iter().filter_map(|it| it.as_map()?.last()?.1[2].as_array());
        let skipped = BTreeSet::from_iter(notes.flatten().map(|name| Step::Field(turn(name))));
        for (step, (stored, noted)) in further {
            self.add(&stored, &noted, !step.is_of_collection() && (is_skipped || skipped.contains(&step)));
        }
    }

    /// The parts that a group has under this name.
    fn values(&self, group: &Group, name: &str) -> Vec<usize> {
        let keys = group.structs.iter().flat_map(|it| self.parts[*it].inside.clone().step_by(2));
        keys.filter(|key| self.parts[*key].value.as_str() == Some(name)).map(|key| key + 1).collect()
    }

    /// This part, and each that it is in.
    fn around(&self, part: usize) -> impl Iterator<Item = usize> {
        successors(Some(part), |part| Some(self.parts[*part].from?.0))
    }

    fn steps_to(&self, part: usize) -> Vec<Step> {
        let mut steps = Vec::from_iter(self.around(part).filter_map(|part| Some(self.parts[part].from?.1)));
        steps.reverse();
        steps
    }

    /// The whole with a `value` for this part, which is in the only item of each collection. Outside the innermost
    /// item, structs keep no other field but their tags.
    fn alone(&self, part: usize, mut value: Value) -> Value {
        let mut is_in_item = true;
        for (part, outer) in self.around(part).zip(self.around(part).skip(1)) {
            let Part { value: stored, ref inside, is_collection, .. } = self.parts[outer];
            let width = if stored.is_map() { 2 } else { 1 };
            let own = part - (part - inside.start) % width;
            let may_be_tag =
                |at: usize| self.parts[at + 1].value.as_str().is_some_and(|it| it.len() <= MAX_TAG_BYTES);
            let places = if is_collection { own..own + 1 } else { inside.clone() }.step_by(width);
            let mut copy = |at: usize| {
                if at == part { replace(&mut value, Value::Nil) } else { self.parts[at].value.clone() }
            };
            value = match stored {
                Value::Map(_) => {
                    let places = places.filter(|at| is_in_item || *at == own || may_be_tag(*at));
                    Value::Map(places.map(|at| (copy(at), copy(at + 1))).collect())
                }
                _ => Value::Array(places.map(copy).collect()),
            };
            is_in_item &= !is_collection;
        }
        value
    }

    fn sift(&self, number: usize, kept: &BTreeSet<usize>, mesh: Mesh) -> Value {
        let Part { value, ref inside, is_collection, .. } = self.parts[number];
        let places = |width: usize| match is_collection && mesh != Mesh::Spoiling {
            true => Vec::from_iter(kept.range(inside.clone()).map(|it| it - (it - inside.start) % width)),
            false => inside.clone().step_by(width).collect(),
        };
        let sift = |part| self.sift(part, kept, mesh);
        let is_chosen = || kept.range(inside.clone()).next().is_none();
        match (value, mesh) {
            _ if mesh != Mesh::Fine && !kept.contains(&number) => value.clone(),
            (_, Mesh::Spoiling) if is_chosen() => nonsense(),
            (Value::Array(_), _) => Value::Array(places(1).into_iter().map(sift).collect()),
            (Value::Map(_), _) => {
                Value::Map(places(2).into_iter().map(|at| (sift(at), sift(at + 1))).collect())
            }
            (plain, _) => plain.clone(),
        }
    }
}

/// All the parts that these steps lead to.
pub(super) fn follow<'a>(whole: &'a Value, steps: &[Step]) -> Vec<&'a Value> {
    steps.iter().fold(vec![whole], |parts, step| {
        let inside = parts.into_iter().flat_map(|part| inside(part, step.is_of_collection()));
        inside.filter(|it| it.0 == *step).map(|it| it.1).collect()
    })
}

/// The items of a part, or its keys and values in turn, and the step to each.
fn inside(part: &Value, is_collection: bool) -> Vec<(Step, &Value)> {
    let step = |of_collection, otherwise| if is_collection { of_collection } else { otherwise };
    match part {
        Value::Array(items) => {
            items.iter().enumerate().map(|(at, item)| (step(Step::Item, Step::OfTuple(at)), item)).collect()
        }
        Value::Map(entries) => (entries.iter())
            .flat_map(|(key, it)| [(Step::Key, key), (step(Step::Value, Step::Field(turn(key))), it)])
            .collect(),
        _ => Vec::new(),
    }
}

fn nonsense() -> Value {
    Value::Ext(0, vec![0])
}

/// Of a struct that the type has written: its tag, and the names that it has written or skipped.
fn kind(noted: &Value) -> Option<(Option<&str>, BTreeSet<&str>)> {
    let [fields @ .., (_, note)] = &noted.as_map()?[..] else { return None };
    let names = fields.iter().map(|it| &it.0).chain(note[2].as_array().into_iter().flatten());
    Some((name_of_tag(noted).and_then(|_| fields[0].1.as_str()), names.filter_map(Value::as_str).collect()))
}

fn name_of_tag(noted: &Value) -> Option<&str> {
    let [(name, _), .., (_, note)] = &noted.as_map()?[..] else { return None };
    name.as_str().filter(|_| note[1].as_bool() == Some(true))
}
