//! What the passes over one stored value find out, and hand on to the next and to the comparison.

use std::cell::{Cell, RefCell};

use rmpv::ValueRef;

use super::plain::{Plain, text};

pub(super) type Names = &'static [&'static str];

/// What a pass has found.
#[derive(Default)]
pub(crate) struct Notes {
    pub has_passed_over: Cell<bool>,
    /// The type writes some list in another order each time, so the comparison takes every list for a set.
    pub(super) is_order_free: Cell<bool>,
    /// Those of the struct or enum that was last asked for. They are kept here so that a `Reader` fits in registers.
    pub(super) names: Cell<Names>,
    /// The numbers that the type has taken out of our sight, and that an `f32` could not hold.
    pub(super) long_numbers: RefCell<Vec<Plain<'static>>>,
    /// The stored names that a plain struct has passed over.
    pub(super) ignored: Addresses,
    /// Those that a plain struct or enum knows.
    pub(super) taken: Addresses,
    /// Those that are passed over, and yet written again in their place, as a struct's own tag is.
    pub(super) tags: Addresses,
    /// Those that the build has been told to [drop](super::dropping).
    pub(super) dropped: Addresses,
    /// The pass is only to find the tags, so no struct is refused for looking renamed.
    pub(super) seeks_tags: bool,
    /// In such a pass, a struct that looks renamed gets this [sample](super::probe::sample) for each missing field.
    pub(super) sample: Option<bool>,
    /// The fields that earlier passes found to be missing.
    pub(super) gaps: RefCell<Vec<Gap>>,
    /// The names that earlier passes found to be aliases.
    pub(super) aliases: RefCell<Vec<Alias>>,
}

impl Notes {
    pub(super) fn with_tags(tags: &Addresses) -> Notes {
        Notes { tags: tags.clone(), ..Notes::default() }
    }

    /// Whether nothing under this stored name is expected to be written back.
    pub(super) fn is_left_out(&self, name: &ValueRef) -> bool {
        self.ignored.has(name) || self.dropped.has(name)
    }

    /// Grows with each pass that fails, for as long as another is worth trying.
    pub fn lessons(&self) -> usize {
        self.gaps.borrow().len() + self.aliases.borrow().len()
    }

    pub fn for_next_pass(self) -> Notes {
        let Notes { tags, seeks_tags, sample, gaps, aliases, .. } = self;
        Notes { tags, seeks_tags, sample, gaps, aliases, ..Notes::default() }
    }
}

/// Names, each known by its place in the stored bytes. They are kept in order, and nearly always come so.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Addresses(RefCell<Vec<usize>>);

impl Addresses {
    pub fn add(&self, name: &str) {
        let (mut all, address) = (self.0.borrow_mut(), name.as_ptr().addr());
        let at =
            if all.last() < Some(&address) { all.len() } else { all.partition_point(|it| *it < address) };
        all.insert(at, address);
    }

    pub fn has(&self, name: &ValueRef) -> bool {
        text(name).is_some_and(|name| self.0.borrow().binary_search(&name.as_ptr().addr()).is_ok())
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }
}

/// A struct's full path, and serde's words for it, which tell variants apart: `struct variant Order::Buy`.
pub(super) type Owner = (&'static str, String);

/// A field that some struct needs, and that is not stored.
#[derive(PartialEq)]
pub(super) struct Gap {
    pub owner: Owner,
    pub names: &'static [&'static str],
    pub field: &'static str,
}

/// A name that is not stored, but stands for a field that is.
#[derive(PartialEq)]
pub(super) struct Alias {
    pub owner: Owner,
    /// Those of the struct's names that are stored.
    pub among: Vec<&'static str>,
    pub name: &'static str,
}
