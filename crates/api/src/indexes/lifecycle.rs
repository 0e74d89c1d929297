//! How a world comes to have an index, and gives it up.

use serde::Deserialize;
use unzoned_base::Starts;

use super::catalog::{self, Kept, Listed, TREE_KIND};
use super::declared::{Declared, Index};
use super::upkeep::{self, Edits};
use crate::boundary::Access;
use crate::builtin::{Builtin, OnCancel, Start};
use crate::collections::KeySet;
use crate::sweeps::{self, Sweep};
use crate::{Key, Need, Result, Tx, code, host, reject};

/// The task by which an operator has the world give up an index. It takes its `name`, and says whether there was one.
pub const DROP_INDEX: &str = "$drop_index";
const CLEAR: &str = "$clear_index";

pub(super) const TASKS: [Builtin; 2] = [
    (DROP_INDEX, Start::FromOperator, |it| it.run(|tx, Named { name }| give_up(tx, &name))),
    (CLEAR, Start::Scheduled(OnCancel::Refused), |it| it.run(|tx, tree| clear(tx, &tree))),
];

#[derive(Deserialize)]
struct Named {
    name: String,
}

/// A new world has no objects, so its indexes are whole at once. A restored one may have indexes that its nodes would not heed.
pub(super) fn open_world(tx: &Tx<'_>, is_restored: bool) -> Result<()> {
    if is_restored {
        let listed = Listed::read(tx)?;
        let unheeded = listed.all().iter().find(|kept| !tx.all_heed_indexes_of(&kept.kind));
        return match unheeded {
            Some(kept) => Err(host::unheeded_in_backup(&format!("`{}`", kept.kind))),
            None if listed.all().is_empty() => Ok(()),
            None => take_over(tx),
        };
    }
    for index in Declared::of(tx).indexes.iter().filter(|it| tx.all_heed_indexes_of(it.kind)) {
        // The world's own handler may go on to use the tree, so every attempt must give it the same name.
        keep(tx, index, &index.name, true)?;
        sweeps::declare_done(tx, &index.name)?;
    }
    Ok(())
}

/// A restored world does not count its ancestor's recoveries, so it settles now which indexes were whole there.
fn take_over(tx: &Tx<'_>) -> Result<()> {
    let start = tx.handlers.start();
    let ancestor = tx.stored(&Starts::key_before(start.restore))?.and_then(|it| Starts::decode(it.bytes()));
    let last_recovery = ancestor.and_then(|mut it| it.recoveries.pop_last()).unwrap_or(0);
    let is_salvaged = tx.stored(&Starts::key_of_salvage(start.restore))?.is_some();
    let is_doubted = |kept: &Kept| is_salvaged || kept.recovery < last_recovery;
    for kept in Listed::read(tx)?.all().iter().filter(|it| is_doubted(it)) {
        sweeps::forget(tx, &kept.name)?;
    }
    catalog::change(tx, |all| {
        for kept in all {
            (kept.is_filled, kept.recovery) = (kept.is_filled && !is_doubted(kept), start.recovery);
        }
    })
}

fn keep(tx: &Tx<'_>, index: &Index, tree: &str, is_filled: bool) -> Result<()> {
    let tree = Key::new(TREE_KIND, tree);
    let (name, definition) = (index.name.clone(), index.definition.clone());
    let (kind, recovery) = (index.kind.into(), tx.handlers.start().recovery);
    let revision = index.revision(tx);
    catalog::change(tx, |all| all.push(Kept { kind, name, definition, tree, is_filled, recovery, revision }))
}

fn give_up(tx: &Tx<'_>, name: &str) -> Result<bool> {
    if Listed::read(tx)?.all().iter().all(|kept| kept.name != name) {
        return Ok(false);
    }
    for kept in catalog::change(tx, |all| Vec::from_iter(all.extract_if(.., |kept| kept.name == name)))? {
        tx.schedule_builtin(CLEAR, &kept.tree, "", 0)?;
    }
    sweeps::forget(tx, name).map(|()| true)
}

fn clear(tx: &Tx<'_>, tree: &Key) -> Result<()> {
    if !KeySet::new(tx, tree.clone(), false).delete()? {
        tx.schedule_builtin(CLEAR, tree, "", 0)?;
    }
    Ok(())
}

/// The sweep that has an index's name. From its beginning every change keeps the index, so it has only to add the rest.
pub(super) struct Fill(pub Index);

impl Sweep for Fill {
    fn kind(&self) -> &'static str {
        self.0.kind
    }

    fn purpose(&self) -> &str {
        &self.0.definition
    }

    fn begin(&self, tx: &Tx<'_>) -> Result<()> {
        let Index { kind, name, .. } = &self.0;
        if !tx.all_heed_indexes_of(kind) {
            return Err(reject!(
                "the index `{name}` cannot be filled yet, because a node may run a build without indexes of `{kind}`: \
                 finish the rollout, and start or drain any node that is down"
            ));
        }
        give_up(tx, name)?;
        keep(tx, &self.0, &format!("{name}{}", tx.unique_key(TREE_KIND)?.name()), false)
    }

    fn visit(&self, tx: &mut Tx<'_>, objects: &[Key]) -> Result<()> {
        tx.prefetch(objects.iter().map(|key| Need { key, access: Access::Read }))?;
        let listed = Listed::read(tx)?;
        let kept = listed.find(&self.0);
        let kept =
            kept.ok_or_else(|| reject!(code = code::UNINDEXED, "`{}` has been dropped", self.0.name))?;
        let mut edits = Edits::new(tx, kept)?;
        let mut unsettled = Vec::new();
        for object in objects {
            let Some(value) = tx.stored(object)? else { continue };
            edits.added.push(self.0.key_for(tx, object, &value)?);
            unsettled.extend((!self.0.has_fields_as_stored(tx, object, &value)?).then_some(object));
        }
        // A default that stayed unwritten could change, and the object would be listed under the old one.
        tx.prefetch(unsettled.iter().map(|key| Need { key, access: Access::Write }))?;
        unsettled.iter().try_for_each(|object| (self.0.store_again)(tx, object))?;
        upkeep::apply(tx, &[edits])
    }

    fn end(&self, tx: &Tx<'_>) -> Result<()> {
        catalog::change(tx, |all| {
            all.iter_mut().filter(|kept| kept.name == self.0.name).for_each(|kept| kept.is_filled = true);
        })
    }
}
