//! Checks the fields that a build is told to drop, so that a slip neither loses data nor passes in silence.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use unzoned_api::host::probe::StoredType;

use super::outline::{Form, Member, Outline};

/// Several of the `types` may share a name: a kind's versions, and a task. An earlier version that lacks the field excuses no other.
pub(super) fn check(
    objects: impl Iterator<Item = StoredType>,
    tasks: impl Iterator<Item = StoredType>,
    path: &str,
) -> Result<()> {
    let end = |stored: StoredType| {
        let (rest, outline) = (path.strip_prefix(stored.name)?.strip_prefix('.')?, Outline::of(stored));
        Some((stored.version, knows(&outline, &outline.form, rest)))
    };
    let mut ends = Vec::from_iter(objects.filter_map(end));
    let versions = BTreeSet::from_iter(ends.iter().map(|it| it.0));
    // With two types of one version, none is known to be in use. One that has the field still keeps it, as it is read.
    let latest = versions.last().copied().filter(|_| versions.len() == ends.len()).unwrap_or(u16::MAX);
    ends.extend(tasks.filter_map(end).map(|(_, is_known)| (latest, is_known)));
    // What counts most comes last.
    let rank = |(version, is_known): &(u16, Result<bool>)| match is_known {
        Err(_) => (0, *version),
        Ok(true) if *version < latest => (1, *version),
        Ok(false) => (2, *version),
        Ok(true) => (3, *version),
    };
    let (_, is_known) = (ends.into_iter().max_by_key(rank))
        .context("it must begin with a kind or a task, as `player.bag.*.traded` does")?;
    ensure!(!is_known?, "this build has that field. If the newer build is back, remove the setting");
    Ok(())
}

/// Whether the struct that the path leads to has the path's last field.
fn knows(outline: &Outline, form: &Form, path: &str) -> Result<bool> {
    let (step, rest) = path.split_once('.').map_or((path, None), |(step, rest)| (step, Some(rest)));
    ensure!(!step.is_empty() && path != "*", "it must end with a field's name, and have no empty step");
    let is_it = |member: &&Member| member.names.iter().any(|name| name == step);
    let inner = match (outline.resolve(form), rest) {
        (Some(Form::Hidden { .. }), _) => return Ok(false),
        (Some(Form::Option(inner)), _) => return knows(outline, inner, path),
        (Some(Form::Struct { fields, .. }), None) => return Ok(fields.iter().any(|it| is_it(&it))),
        (Some(Form::Struct { fields: members, .. } | Form::Enum(members)), Some(_)) => {
            members.iter().find(is_it).map(|it| &it.form)
        }
        (Some(Form::List(inner) | Form::Map(_, inner)), _) if step == "*" => Some(&**inner),
        // A key that the game's own code passes over.
        (Some(Form::Map(_, values)), None) if matches!(outline.resolve(values), Some(Form::Plain(_))) => {
            return Ok(false);
        }
        (Some(Form::List(_) | Form::Map(..)), _) => {
            bail!("`{step}` is in a list or a map, so put `*.` before it")
        }
        (Some(Form::Tuple(parts)), _) => step.parse().ok().and_then(|at: usize| parts.get(at)),
        _ => None,
    };
    let (inner, rest) =
        inner.zip(rest).with_context(|| format!("this build has no struct with `{step}` there"))?;
    knows(outline, inner, rest)
}
