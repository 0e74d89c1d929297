//! Asks a type about a struct that is out of our sight, by giving it the stored value with something added.
//!
//! Serde minds a name that it knows if it comes twice, with nonsense for a value. It takes a field's number for its
//! name. And [its complaints](super::complaints) tell of the variants that an untagged enum has passed over.

use std::cell::Cell;

use rmpv::ValueRef as Value;

use super::complaints::{self, Complaint};
use super::excerpt::{Collections, Cut, Field, encode};
use super::noted::is_reordering;
use super::unknown::Unknown;
use crate::host::MAX_OBJECT_BYTES;
use crate::panics;

/// What the trials of one read may decode in all, so that it is not taken for a runaway.
const MAX_TRIED_BYTES: usize = 4 * MAX_OBJECT_BYTES;
/// The least that a decoding counts for.
const LEAST_BYTES: usize = 512;
/// How many fields of a struct may be skipped, for the others' numbers to be tried still.
const SPARE_NUMBERS: usize = 8;
const NONSENSE: Value = Value::Ext(0, &[0]);
const NO_MORE: [&[Field]; 2] = [&[], &[]];
/// A name that no struct has.
const NOBODYS: &str = "\0nobody's";

/// Reads bytes as the type, and gives what that writes, with notes. `None` if they do not fit.
pub(super) type Reread<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<u8>>;

pub(super) struct Trials<'a> {
    pub whole: &'a Value<'a>,
    pub collections: Collections,
    pub reread: Reread<'a>,
    /// Whether some untagged enum in the whole has passed over a variant.
    pub has_passed_over: bool,
    pub tried_bytes: Cell<usize>,
}

impl<'a> Trials<'a> {
    /// Begins the trials of the map at `path`, whose `name` is not written again.
    pub fn of(&'a self, path: &'a [usize], name: &'a str) -> Result<Trial<'a>, String> {
        if self.tried_bytes.get() < MAX_TRIED_BYTES {
            for cut in [Cut::Most, Cut::Long, Cut::Nothing] {
                let bytes = self.excerpt(path, cut, NO_MORE);
                let Some((written, complaints)) = self.read_shortened(&bytes) else { continue };
                // What was left out may have been the reason to pass over a variant that has this name.
                if !self.has_passed_over || cut == Cut::Nothing || Unknown::has_lost(&bytes, &written, name) {
                    return Ok(Trial { trials: self, path, name, cut, written, complaints });
                }
            }
        }
        Err(format!("`{name}` is stored in too many places to make sure that each reads it"))
    }

    /// What the type writes if the map at `path` is the only item of each collection on the way.
    pub fn alone(&self, path: &[usize]) -> Option<Vec<u8>> {
        Some(self.read_shortened(&self.excerpt(path, Cut::Around, NO_MORE))?.0)
    }

    fn excerpt(&self, path: &[usize], cut: Cut, more: [&[Field]; 2]) -> Vec<u8> {
        encode([&self.collections.excerpt(self.whole, Some(path), cut, more)])
    }

    /// The game has never stored such lists, so its own conversion may well panic at them.
    fn read_shortened(&self, bytes: &[u8]) -> Option<(Vec<u8>, Vec<Complaint>)> {
        let (written, complaints) = panics::contain("trial", || Ok(self.read(bytes))).ok()?;
        Some((written?, complaints))
    }

    fn read(&self, bytes: &[u8]) -> (Option<Vec<u8>>, Vec<Complaint>) {
        self.tried_bytes.set(self.tried_bytes.get() + bytes.len().max(LEAST_BYTES));
        complaints::listen(|| (self.reread)(bytes))
    }
}

pub(super) struct Trial<'a> {
    trials: &'a Trials<'a>,
    path: &'a [usize],
    name: &'a str,
    cut: Cut,
    /// What comes of the excerpt when nothing is added.
    written: Vec<u8>,
    complaints: Vec<Complaint>,
}

/// The structs that look like one, and for which its trial holds too.
#[derive(Clone, Copy)]
pub(super) enum Scope {
    All,
    /// Those with the same names and kinds of values inside. It is an untagged variant, or within one.
    SameOutline,
    /// Its copies. It may have a twin that only some value tells from it.
    SameContents,
}

impl<'a> Trial<'a> {
    /// `None` unless the struct reads the name.
    pub fn reads(&self) -> Option<Scope> {
        let (written, complaints) = self.with(&nonsense(self.name));
        let is_of_outline = |complaint: &Complaint| !matches!(complaint, Complaint::Other(_));
        // An untagged enum may take another variant. If it finds none, it has the last word.
        match (written, complaints.split_last()) {
            (Some(written), _) if written.len() == self.written.len() => None,
            (None, Some((Complaint::WrongKind { .. }, _))) => Some(Scope::All),
            (None, Some((_, others))) if others.iter().all(is_of_outline) => Some(Scope::SameOutline),
            _ => Some(Scope::SameContents),
        }
    }

    /// Whether the map is first read as something else, such as JSON, and the struct is made from that. It then fails on
    /// nonsense under any name, takes no numbers for names, and its complaints are not ours to hear.
    pub fn is_second_hand(&self, value: &Value) -> bool {
        let ignores =
            |value| self.with(&[(NOBODYS.into(), value)]).0.is_some_and(|it| it.len() == self.written.len());
        !ignores(NONSENSE) && ignores(self.shorten(value))
    }

    /// As [`Self::reads`], for such a struct. Of two values for one name, a map keeps the last.
    pub fn reads_at_second_hand(&self) -> bool {
        let misfit = [(self.name.into(), Value::Array(vec![Value::Array(Vec::new()), NOBODYS.into()]))];
        let (written, _) = self.trials.read(&self.trials.excerpt(self.path, self.cut, [&[], &misfit]));
        written.is_none_or(|written| !is_reordering(&self.written, &written))
    }

    /// Whether `value` would add to what is read under some other name: in a field that is left out without a word.
    ///
    /// The struct has written `written` fields. If it `has_tag`, it can only be one struct, and the tag is one of them.
    pub fn has_field_for(&self, value: &Value, written: usize, has_tag: bool) -> bool {
        let read = |number: usize, value| self.with(&[((number as u64).into(), value)]).0;
        if has_tag && read(written - 1, NONSENSE).is_some() {
            return false;
        }
        let adds = |after: Vec<u8>| {
            !is_reordering(&self.written, &after) && Unknown::is_nothing(&self.written, &after) == Ok(true)
        };
        (0..=written + SPARE_NUMBERS).any(|number| read(number, self.shorten(value)).is_some_and(adds))
    }

    /// Whether the map may have been written as a variant that was passed over, and that has changed since. That is
    /// so if such a variant knows the name. Or if they know all the names that were `read`, and one has failed on a
    /// value, or lacks a field of the kind of `value`.
    pub fn has_rival(&self, value: &Value, read: &[&'a str]) -> bool {
        let complaints = self.complaints_so_far();
        // Any that come after these are of the variant that was taken.
        let first_to_mind = |name| {
            Some(in_common(complaints, &self.with(&nonsense(name)).1)).filter(|at| *at < complaints.len())
        };
        let may_have_changed = |complaint: &Complaint| match complaint {
            Complaint::Missing(field) => self.is_of_the_kind(field, value),
            _ => true,
        };
        if complaints.is_empty() {
            return false;
        }
        if first_to_mind(self.name).is_some() {
            return true;
        }
        if let Some(firsts) = read.iter().copied().map(first_to_mind).collect::<Option<Vec<usize>>>() {
            return complaints[firsts.into_iter().min().unwrap_or(0)..].iter().any(may_have_changed);
        }
        // A variant that flattens a struct misses its own fields before it shows what else it knows. It alone
        // ignores numbers, and so makes the same complaint.
        let after = self.with(&[(0u64.into(), NONSENSE)]).1;
        let is_flat = |complaint: &&Complaint| match complaint {
            Complaint::Missing(field) if after.contains(complaint) => first_to_mind(field)
                .is_some_and(|first| after[in_common(complaints, &after).min(first)..].contains(complaint)),
            Complaint::WrongKind { found, .. } if found == "map" => false,
            // Or it fails on one of its own values, and would have failed sooner on nonsense.
            _ => {
                after.contains(complaint)
                    && read.iter().any(|name| !self.with(&nonsense(name)).1.contains(complaint))
            }
        };
        complaints.iter().filter(is_flat).any(may_have_changed)
    }

    /// Leaves out those about the later items of a tuple, unless an untagged enum around that has its own among them.
    fn complaints_so_far(&self) -> &[Complaint] {
        if self.cut == Cut::Most && !self.complaints.is_empty() {
            let (written, shorter) = self.trials.read(&self.trials.excerpt(self.path, Cut::Rest, NO_MORE));
            let count = in_common(&self.complaints, &shorter);
            if written.is_none() && shorter.len() <= count + 1 {
                return &self.complaints[..count];
            }
        }
        &self.complaints
    }

    /// Whether `value` gets any further as this field than nonsense does.
    fn is_of_the_kind(&self, field: &str, value: &Value) -> bool {
        let complaints = |more: &[Field]| {
            self.with(more).1.into_iter().map(|complaint| match complaint {
                Complaint::WrongKind { expected, .. } => Complaint::Other(expected),
                other => other,
            })
        };
        complaints(&[(field.into(), self.shorten(value))]).ne(complaints(&nonsense(field)))
    }

    fn shorten<'v>(&self, value: &Value<'v>) -> Value<'v> {
        self.trials.collections.excerpt(value, None, self.cut, NO_MORE)
    }

    fn with(&self, more: &[Field]) -> (Option<Vec<u8>>, Vec<Complaint>) {
        self.trials.read(&self.trials.excerpt(self.path, self.cut, [more, &[]]))
    }
}

/// How many they have in common at the start.
fn in_common(one: &[Complaint], other: &[Complaint]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

fn nonsense(name: &str) -> [Field<'_>; 2] {
    [(name.into(), NONSENSE), (name.into(), NONSENSE)]
}
