//! The names of a chain's files. One listing shows all layers, their order and their age, and no two tries share a name.
//!
//! A name is `LABEL-WRITER.TICK.ATTEMPT-KIND-`, and then `backup.json` or that of a part. Release 0.4 wrote `LABEL-KIND-`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::manifest::MANIFEST;

/// The place of a moment in its folder. No wall clock has a part in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Number {
    /// Each command that takes the folder over has a higher one than all before it. Those of release 0.4 have 0.
    pub writer: u64,
    /// For how many milliseconds the folder had been followed when the layer began. Release 0.4 has its label here.
    pub tick: u64,
}

impl Number {
    pub fn parse(text: &str) -> Option<Number> {
        let (writer, tick) = text.split_once('.')?;
        Some(Number { writer: u64::from_str_radix(writer, 16).ok()?, tick: tick.parse().ok()? })
    }
}

impl fmt::Display for Number {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(to, "{:x}.{}", self.writer, self.tick)
    }
}

/// Names one try at a layer. Of the layers that have one moment, the last is the quickest to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Name {
    pub number: Number,
    pub kind: Kind,
    /// It counts the tries of its writer.
    pub attempt: u64,
    /// When its moment began, by its writer's wall clock. It serves only to find the moment that an operator means.
    pub label_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Cut,
    /// It has what several cuts have changed.
    Fold,
    /// From the world, or folded from an earlier one and its cuts.
    Base,
}

const KINDS: [(Kind, &str); 3] = [(Kind::Cut, "cut"), (Kind::Fold, "fold"), (Kind::Base, "base")];

impl Name {
    pub fn prefix(self) -> String {
        let (Name { number, attempt, label_ms, .. }, kind) = (self, KINDS[self.kind as usize].1);
        match number.writer {
            0 => format!("{label_ms}-{kind}-"),
            _ => format!("{label_ms}-{number}.{attempt}-{kind}-"),
        }
    }

    pub fn manifest(self) -> String {
        self.prefix() + MANIFEST
    }

    /// Of the layer that the file belongs to, and whether it is its manifest.
    pub fn of(file: &str) -> Option<(Name, bool)> {
        let mut words = file.split('-');
        let (label_ms, second) = (words.next()?.parse().ok()?, words.next()?);
        let (number, attempt, kind) = match second.rsplit_once('.') {
            Some((number, attempt)) => (Number::parse(number)?, attempt.parse().ok()?, words.next()?),
            None => (Number { writer: 0, tick: label_ms }, 0, second),
        };
        let name = Name { number, kind: KINDS.iter().find(|it| it.1 == kind)?.0, attempt, label_ms };
        let rest = file.strip_prefix(&name.prefix())?;
        let is_part = rest.strip_suffix(".objects").is_some_and(|it| it.parse::<u32>().is_ok());
        let is_draft = rest.strip_prefix(MANIFEST) == Some(".draft");
        (is_part || is_draft || rest == MANIFEST).then_some((name, rest == MANIFEST))
    }
}

pub fn is_of_a_layer(file: &str) -> bool {
    Name::of(file).is_some()
}

/// The published layers among these files, in order.
pub(crate) fn layers_among(files: &[String]) -> Vec<Name> {
    let manifests = files.iter().filter_map(|file| Name::of(file)).filter(|&(_, is_manifest)| is_manifest);
    let mut names = Vec::from_iter(manifests.map(|(name, _)| name));
    names.sort_unstable();
    names
}

/// The layers of each moment.
pub(crate) fn moments(names: &[Name]) -> impl DoubleEndedIterator<Item = &[Name]> {
    names.chunk_by(|one, other| one.number == other.number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layers_are_ordered_by_their_numbers_whatever_their_labels_and_other_files_are_none_of_ours() {
        let prefixes = ["800-base-", "900-cut-", "999-1a.5.1-base-", "3-1a.70.2-cut-", "3-1a.70.3-base-"];
        let files = Vec::from_iter(prefixes.iter().rev().map(|it| format!("{it}backup.json")));
        assert_eq!(Vec::from_iter(layers_among(&files).into_iter().map(Name::prefix)), prefixes);
        for other in ["2027-cut-notes.txt", "08-cut-0.objects", "3-0.70.2-cut-0.objects", "3-cut-", "-", ""] {
            assert_eq!(Name::of(other), None, "{other}");
        }
    }
}
