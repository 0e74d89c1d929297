//! What an operator must do around a rollout that changes the indexes. The rules are those of docs/game/indexes.md.

use super::outline::Outlines;

/// In the order in which they are taken.
pub(super) fn steps(old: &Outlines, new: &Outlines) -> Vec<String> {
    let only_in = |one: &Outlines, other: &Outlines| {
        Vec::from_iter(
            one.indexes
                .iter()
                .filter(|(name, it)| other.indexes.get(*name) != Some(it))
                .map(|it| it.0.clone()),
        )
    };
    let lacks = |one: &Outlines, other: &Outlines| {
        Vec::from_iter(other.indexed_kinds.difference(&one.indexed_kinds).cloned())
    };
    let (gone, added) = (only_in(old, new), only_in(new, old));
    let mut steps = Vec::from_iter(gone.iter().map(|name| match new.indexes.get(name) {
        Some(is) => format!(
            "before the rollout: drop-index {name}, which was on {} and is on {is}",
            old.indexes[name]
        ),
        None => format!("before the rollout: drop-index {name}"),
    }));
    steps.extend(
        lacks(new, old)
            .iter()
            .map(|kind| format!("in this build: add `.had_indexes({kind:?})` to the `Game`")),
    );
    steps.extend(added.iter().map(|name| format!("after the rollout: sweep {name}")));
    steps.extend(added.iter().map(|name| format!("before a rollback: drop-index {name}")));
    steps.extend(
        lacks(old, new)
            .iter()
            .map(|kind| format!("in a rollback: give the older build --had-indexes {kind}")),
    );
    steps.extend(gone.iter().map(|name| format!("after a rollback: sweep {name}")));
    steps
}
