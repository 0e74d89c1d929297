//! Finds the strings that nobody vouches for, which may be sockets' addresses, and marks them as such.

use std::collections::BTreeSet;

use serde_json::Value;
use unzoned_api::annotations::{ORIGIN_KEYWORD, SOCKET_KEYWORD, is_plain_string, is_vouched_for};
use unzoned_api::schemars::Schema;

use super::{Definitions, each_part, list, referent_name};

/// Gives the Rust names of the types in which it has marked a string. `roots` have been stamped.
pub(super) fn mark(roots: Vec<&mut Value>, definitions: &mut Definitions) -> BTreeSet<String> {
    let mut doubts = Doubts::default();
    let mut by_origin = |part: &mut Schema| {
        if let Some((rust, _)) = origin(part).filter(|(rust, _)| !is_vouched_for(rust)) {
            doubts.doubt(part, &rust);
        }
    };
    roots.into_iter().for_each(|it| each_part(it, &mut by_origin));
    definitions.values_mut().for_each(|it| each_part(it, &mut by_origin));

    while let Some((name, rust)) = doubts.left.pop() {
        let Some(definition) = definitions.get_mut(&name) else { continue };
        each_part(definition, |part| {
            // A generic type has one definition for all parameters that look alike. Its origins are those of the first.
            let is_judged =
                origin(part).is_some_and(|(_, owner)| !owner.contains('<') || rust.contains(&owner));
            if !is_judged {
                doubts.doubt(part, &rust);
            }
        });
    }
    doubts.types
}

#[derive(Default)]
struct Doubts {
    types: BTreeSet<String>,
    /// Definitions, each with a doubted type that leads to it.
    seen: BTreeSet<(String, String)>,
    left: Vec<(String, String)>,
}

impl Doubts {
    fn doubt(&mut self, part: &mut Schema, rust: &str) {
        // What holds a socket's address by name gets no type as a whole.
        if part.get(SOCKET_KEYWORD).is_some() {
            return;
        }
        if let Some(name) = referent_name(part.as_value()) {
            let next = (name.to_owned(), rust.to_owned());
            self.left.extend(self.seen.insert(next.clone()).then_some(next));
        } else if is_plain_string(part.as_value()) {
            let is_optional = list(part.as_value(), "type").contains(&"null".into());
            part.insert(SOCKET_KEYWORD.into(), is_optional.into());
            self.types.insert(rust.into());
        }
    }
}

fn origin(part: &Schema) -> Option<(String, String)> {
    serde_json::from_value(part.get(ORIGIN_KEYWORD)?.clone()).ok()
}
