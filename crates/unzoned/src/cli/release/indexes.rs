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
    let is_raised = |name, revision| revision > old.converted_indexes.get(name).copied().unwrap_or(0);
    let stale =
        new.converted_indexes.iter().filter(|&(name, &it)| is_raised(name, it) && !added.contains(name));
    steps.extend(stale.map(|(name, _)| format!("after the rollout: sweep {name} --again")));
    steps.extend(added.iter().map(|name| format!("before a rollback: drop-index {name}")));
    steps.extend(
        lacks(old, new)
            .iter()
            .map(|kind| format!("in a rollback: give the older build --had-indexes {kind}")),
    );
    steps.extend(gone.iter().map(|name| format!("after a rollback: sweep {name}")));
    steps
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn an_index_whose_field_a_function_reads_is_swept_again_after_a_raised_revision() {
        let at = |revision: u16| -> Outlines {
            let (indexes, converted) =
                (json!({"pet.by_age": "", "pet.by_name": ""}), json!({"pet.by_age": revision}));
            let all = json!({"objects": {}, "tasks": {}, "indexes": indexes, "converted_indexes": converted});
            serde_json::from_value(all).unwrap()
        };
        assert_eq!(steps(&at(1), &at(2)), ["after the rollout: sweep pet.by_age --again"]);
        assert!(steps(&at(2), &at(2)).is_empty() && steps(&at(2), &at(1)).is_empty());
    }
}
