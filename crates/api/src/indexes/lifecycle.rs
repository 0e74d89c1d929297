//! How a world comes to have an index, and gives it up.

use serde::Deserialize;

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
        return unheeded.map_or(Ok(()), |kept| Err(host::unheeded_in_backup(&format!("`{}`", kept.kind))));
    }
    for index in Declared::of(tx).indexes.iter().filter(|it| tx.all_heed_indexes_of(it.kind)) {
        // The world's own handler may go on to use the tree, so every attempt must give it the same name.
        keep(tx, index, &index.name, true)?;
        sweeps::declare_done(tx, &index.name)?;
    }
    Ok(())
}

fn keep(tx: &Tx<'_>, index: &Index, tree: &str, is_whole: bool) -> Result<()> {
    let tree = Key::new(TREE_KIND, tree);
    let (name, definition) = (index.name.clone(), index.definition.clone());
    catalog::change(tx, |all| all.push(Kept { kind: index.kind.into(), name, definition, tree, is_whole }))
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
        for object in objects {
            edits
                .added
                .extend(tx.stored(object)?.map(|value| self.0.key_for(tx, object, &value)).transpose()?);
        }
        upkeep::apply(tx, &[edits])
    }

    fn end(&self, tx: &Tx<'_>) -> Result<()> {
        catalog::change(tx, |all| {
            all.iter_mut().filter(|kept| kept.name == self.0.name).for_each(|kept| kept.is_whole = true);
        })
    }
}
