//! What an older build would make of all that a newer one stores. The rules are those of docs/game/changing-types.md.

use std::collections::BTreeSet;

use super::outline::{Form, Member, Outline, Outlines, SET};

/// Of one kind or task. Types that hold each other can be reached in very many ways.
const MAX_CHANGES: usize = 100;
const UNSEEN: &str = "cannot be checked for a new default, unless both builds derive `JsonSchema` for the object, \
                      with an `example` for each checked type in a tuple";

const UNSAMPLED: &str = "cannot be compared with what a release of Unzoned before 0.5 printed: build the older source \
                         with this release";

/// What a change means for going back, from the mildest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Effect {
    /// The older build keeps the field, but cannot remove an object that has it.
    Kept,
    /// A timer waits for the newer build.
    Timers,
    /// The older build rejects tasks, until it is told to drop the field.
    MustDrop,
    Unknown,
    OneWay,
}

#[derive(Debug)]
pub(super) struct Change {
    pub effect: Effect,
    pub path: String,
    pub what: String,
}

pub(super) fn releases(old: &Outlines, new: &Outlines) -> Vec<Change> {
    let mut changes = Vec::new();
    for (kind, old) in &old.objects {
        let what = "is gone: if its type was only renamed, keep the kind".into();
        match new.objects.get(kind) {
            Some(new) => changes.extend(outlines(kind, old, new, Effect::Kept)),
            None => changes.push(Change { effect: Effect::Unknown, path: kind.clone(), what }),
        }
    }
    for (task, outline) in &new.tasks {
        let timers = |change: Change| Change { effect: Effect::Timers, ..change };
        match old.tasks.get(task) {
            Some(old) => changes.extend(outlines(task, old, outline, Effect::Timers).into_iter().map(timers)),
            None => changes.push(Change {
                effect: Effect::Timers,
                path: task.clone(),
                what: "is a new task".into(),
            }),
        }
    }
    changes
}

/// `added` is the least that a new field means.
pub(super) fn outlines(name: &str, old: &Outline, new: &Outline, added: Effect) -> Vec<Change> {
    let mut walk = Walk { old, new, changes: Vec::new(), around: Vec::new(), same: BTreeSet::new() };
    match old.version == new.version {
        true => walk.forms(name, &old.form, &new.form, added),
        false => {
            walk.note(Effect::OneWay, name, format!("goes from version {} to {}", old.version, new.version))
        }
    }
    if walk.changes.len() >= MAX_CHANGES {
        walk.note(Effect::Unknown, name, "may have more changes than these");
    }
    walk.changes
}

struct Walk<'a> {
    old: &'a Outline,
    new: &'a Outline,
    changes: Vec<Change>,
    /// The pairs of types that the walk is inside, and whether each has been met inside itself.
    around: Vec<((usize, usize), bool)>,
    same: BTreeSet<(usize, usize)>,
}

impl Walk<'_> {
    fn note(&mut self, effect: Effect, path: &str, what: impl Into<String>) {
        self.changes.push(Change { effect, path: path.into(), what: what.into() });
    }

    /// `added` is what a new field means here.
    fn forms(&mut self, path: &str, old: &Form, new: &Form, added: Effect) {
        let (&Form::Type(one), &Form::Type(other)) = (old, new) else {
            return self.parts(path, old, new, added);
        };
        if let Some((_, holds_itself)) = self.around.iter_mut().find(|it| it.0 == (one, other)) {
            return *holds_itself = true;
        }
        let before = self.changes.len();
        if self.same.contains(&(one, other)) || before >= MAX_CHANGES {
            return;
        }
        self.around.push(((one, other), false));
        self.parts(path, old, new, added);
        if self.around.pop().is_some_and(|(_, holds_itself)| holds_itself) {
            // No path names a field at every depth.
            for change in self.changes[before..].iter_mut().filter(|it| it.effect < Effect::Unknown) {
                (change.effect, change.what) =
                    (Effect::OneWay, "is a new field of a type that holds itself".into());
            }
        }
        if self.changes.len() == before {
            self.same.insert((one, other));
        }
    }

    fn parts(&mut self, path: &str, old: &Form, new: &Form, added: Effect) {
        let (each, nested) = (format!("{path}.*"), added.max(Effect::MustDrop));
        let Some(both) = self.old.resolve(old).zip(self.new.resolve(new)) else {
            return self.note(Effect::Unknown, path, "has no form");
        };
        let [was, is] = [self.old.restriction(old), self.new.restriction(new)];
        if was != is && word(both.0) == word(both.1) {
            let [was, is] = [was, is].map(|it| it.map_or_else(|| word(both.0), String::from));
            self.note(
                Effect::Unknown,
                path,
                format!("changes from {was} to {is}, which may not take the same values"),
            );
        }
        match both {
            (Form::Plain(word), Form::Plain(other)) if word == other => {
                if was == is {
                    self.values(path, old, new, word == "a string");
                }
            }
            (Form::Option(old), Form::Option(new)) => self.forms(path, old, new, nested),
            // Without the new field, two items may be equal.
            (Form::List(old), Form::List(new)) if was == Some(SET) => {
                self.forms(&each, old, new, Effect::OneWay)
            }
            (Form::List(old), Form::List(new)) => self.forms(&each, old, new, nested),
            (Form::Map(old_key, old), Form::Map(new_key, new)) => {
                self.forms(&format!("{path}.(key)"), old_key, new_key, Effect::OneWay);
                self.forms(&each, old, new, nested);
            }
            (Form::Tuple(were), Form::Tuple(are)) if were.len() == are.len() => {
                for (at, (was, is)) in were.iter().zip(are).enumerate() {
                    let (path, had) = (format!("{path}.{at}"), self.old.has_default(old, at));
                    self.defaults(&path, had, self.new.has_default(new, at));
                    self.forms(&path, was, is, nested);
                }
            }
            (
                Form::Struct { fields: old, denies_unknown, unread: was_unread },
                Form::Struct { fields: new, unread, .. },
            ) => {
                // A struct that lacks a field and has an unknown one looks renamed.
                let (noun, added) = match added {
                    Effect::Kept if !self.old.keeps_unknown_fields => {
                        ("field, and the older type lacks `keep_unknown_fields`", nested)
                    }
                    Effect::Kept if self.may_lack_a_field(old, new) => {
                        ("field beside one that may be left out", nested)
                    }
                    _ => ("field", if *denies_unknown { nested } else { added }),
                };
                let is_old = |name: &&String| {
                    was_unread.contains(name) || old.iter().any(|it| it.names.contains(name))
                };
                for name in unread.iter().filter(|it| !is_old(it)) {
                    match self.old.is_sampled {
                        true => self.note(added, &format!("{path}.{name}"), format!("is a new {noun}")),
                        false => self.note(Effect::Unknown, &format!("{path}.{name}"), UNSAMPLED),
                    }
                }
                self.left_out(path, old, new);
                self.members(path, [old, new], noun, added, nested)
            }
            (Form::Enum(old), Form::Enum(new)) => {
                self.members(path, [old, new], "variant", Effect::OneWay, nested)
            }
            (Form::Hidden { schemas: old }, Form::Hidden { schemas: new })
                if old.is_empty() || new.is_empty() =>
            {
                self.note(
                    Effect::Unknown,
                    path,
                    "cannot be seen into, unless both builds derive `JsonSchema` for the object",
                )
            }
            (Form::Hidden { schemas: old }, Form::Hidden { schemas: new }) if old == new => {}
            (Form::Hidden { .. }, Form::Hidden { .. }) => {
                self.note(Effect::Unknown, path, "cannot be seen into, and its schema has changed")
            }
            (old, new) => {
                self.note(Effect::OneWay, path, format!("changes from {} to {}", word(old), word(new)))
            }
        }
    }

    /// Of a number or a text that goes through the game's own code.
    fn values(&mut self, path: &str, old: &Form, new: &Form, is_text: bool) {
        match (self.old.taken(old), self.new.taken(new)) {
            (_, Some(new)) if new.is_hidden(is_text) => self.note(
                Effect::Unknown,
                path,
                "takes values that cannot be seen, unless both builds derive `JsonSchema` for the object, and the schema \
                 lists them or has their pattern",
            ),
            (_, Some(_)) if !self.old.is_sampled => self.note(Effect::Unknown, path, UNSAMPLED),
            (None, _) => {}
            (Some(old), Some(new)) if !new.has_the_schema_of(old) => {
                self.note(Effect::Unknown, path, "checks its values, and its schema has changed")
            }
            (Some(old), Some(new)) if new.is_within(old) => {}
            (Some(_), _) => self.note(Effect::OneWay, path, "takes values that the older build refuses or changes"),
        }
    }

    /// Whether either build may leave out one of the object's own fields that the older one has.
    fn may_lack_a_field(&self, old: &[Member], new: &[Member]) -> bool {
        let is_old = |field: &Member| old.iter().flat_map(|it| &it.names).any(|it| field.names.contains(it));
        self.old.omitted.as_ref().is_none_or(|places| !places.is_empty())
            || self
                .new
                .omitted
                .as_ref()
                .is_none_or(|places| places.iter().any(|&at| new.get(at).is_none_or(is_old)))
    }

    /// Notes the old fields that the newer build may leave out, and for which the older may fill in something else.
    fn left_out(&mut self, path: &str, old: &[Member], new: &[Member]) {
        let has = |places: &Option<Vec<usize>>, at| places.as_ref().map(|it| it.contains(&at));
        for (at, field) in new.iter().enumerate() {
            let Some((was_at, name)) =
                old.iter().enumerate().find_map(|(at, it)| Some((at, shared(it, field)?)))
            else {
                continue;
            };
            let path = format!("{path}.{name}");
            match has(&self.new.omitted, at).filter(|_| self.around.len() == 1) {
                Some(true) => {
                    let defaults = [has(&self.old.defaulted, was_at), has(&self.new.defaulted, at)];
                    let is_as_before = has(&self.old.omitted, was_at) == Some(true)
                        && (defaults[0].is_none() || defaults[0] == defaults[1]);
                    if is_as_before || has_zero(&field.form) && !defaults.contains(&Some(true)) {
                        continue;
                    }
                    let what = "may now be left out, and the older build may not fill in the same";
                    self.note(Effect::Unknown, &path, what);
                }
                // Only the attributes of the object's own fields can be seen.
                None => {
                    let is_option = matches!(old[was_at].form, Form::Option(_));
                    self.defaults(
                        &path,
                        old[was_at].has_default.or(is_option.then_some(true)),
                        field.has_default,
                    )
                }
                _ => {}
            }
        }
    }

    /// To be left out, a field needs a default.
    fn defaults(&mut self, path: &str, had: Option<bool>, has: Option<bool>) {
        let verb = match (had, has) {
            (Some(true), _) | (_, Some(false)) => return,
            (None, _) => return self.note(Effect::Unknown, path, UNSEEN),
            (Some(false), Some(true)) => "has",
            (Some(false), None) => "may have",
        };
        let what = "gained a default, so it may be left out, and the older build may not fill in the same";
        self.note(Effect::Unknown, path, format!("{verb} {what}"));
    }

    fn members(&mut self, path: &str, [old, new]: [&[Member]; 2], noun: &str, added: Effect, nested: Effect) {
        let own_path = |member: &Member| format!("{path}.{}", member.names.join("|"));
        for new in new {
            let Some((old, name)) = old.iter().find_map(|old| Some((old, shared(old, new)?))) else {
                for name in &new.names {
                    self.note(added, &format!("{path}.{name}"), format!("is a new {noun}"));
                }
                continue;
            };
            if let Some(other) = new.names.iter().find(|it| !old.names.contains(it)) {
                self.note(
                    Effect::OneWay,
                    &format!("{path}.{name}"),
                    format!("may now be stored as `{other}`"),
                );
            }
            for name in new.names.iter().filter(|it| old.names.contains(it)) {
                self.forms(&format!("{path}.{name}"), &old.form, &new.form, nested);
            }
        }
        for gone in old.iter().filter(|old| new.iter().all(|new| shared(old, new).is_none())) {
            self.note(Effect::OneWay, &own_path(gone), "is gone, which takes a new version");
        }
    }
}

fn shared(one: &Member, other: &Member) -> Option<String> {
    one.names.iter().find(|it| other.names.contains(it)).cloned()
}

/// Whether its `Default` is surely what the runtime fills in.
fn has_zero(form: &Form) -> bool {
    matches!(form, Form::Option(_) | Form::List(_) | Form::Map(..))
        || matches!(form, Form::Plain(it) if it != "char")
}

fn word(form: &Form) -> String {
    match form {
        Form::Plain(word) | Form::Only(word, _) => word,
        Form::Option(_) => "an option",
        Form::List(_) => "a list",
        Form::Map(..) => "a map",
        Form::Tuple(parts) => return format!("a tuple of {}", parts.len()),
        Form::Short(_, inner) | Form::Checked(_, inner) => return word(inner),
        Form::Struct { .. } => "a struct",
        Form::Enum(_) => "an enum",
        Form::Type(_) | Form::Hidden { .. } => "a tagged, untagged or flattened type",
    }
    .into()
}
