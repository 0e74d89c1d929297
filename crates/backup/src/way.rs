//! Finds the *way* to a moment: the layers that make it up, from its own down to a base.
//!
//! A [fold](crate::fold) is only a quicker copy of layers that stay, so a moment may have several ways. It is lost only if each
//! has a damaged or missing file.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};

use crate::manifest::{Layer, Link};
use crate::name::{Name, Number};
use crate::{Folder, Time};

/// The quickest way that has none of the `shunned` layers, the latest first. Those that lead nowhere are added to them.
/// It reads only manifests. `link` names the moment's own, if that is known.
pub(crate) async fn find(
    folder: &impl Folder,
    names: &[Name],
    (moment, link): (Number, Option<Link>),
    shunned: &mut BTreeSet<Name>,
) -> Result<Vec<Layer>> {
    let (mut way, mut first_error) = (Vec::<(Name, Layer)>::new(), None);
    loop {
        let (copies, wanted) = match way.last() {
            None => {
                let so_far = &names[..names.partition_point(|it| it.number <= moment)];
                (&so_far[so_far.partition_point(|it| it.number < moment)..], link)
            }
            Some((above, layer)) => {
                let Some(link) = layer.manifest.after else {
                    return Ok(way.into_iter().map(|(_, layer)| layer).collect());
                };
                let earlier = &names[..names.partition_point(|it| it.number < above.number)];
                (&earlier[earlier.partition_point(|it| it.number.writer < above.number.writer)..], Some(link))
            }
        };
        let mut found = None;
        for &name in copies.iter().rev().filter(|name| wanted.is_none_or(|it| it.began_ms == name.label_ms)) {
            if shunned.contains(&name) {
                continue;
            }
            match Layer::read(folder, name).await {
                Ok(layer) if wanted.is_none_or(|it| it == layer.manifest.link()) => {
                    found = Some((name, layer));
                    break;
                }
                // Two moments have one label if a clock has been set back.
                Ok(_) => {}
                Err(error) => {
                    shunned.insert(name);
                    first_error.get_or_insert(error);
                }
            }
        }
        match found {
            Some(step) => way.push(step),
            None => {
                let error = first_error.take().unwrap_or_else(|| match wanted {
                    Some(link) => anyhow!(gap_at(link.began_ms)),
                    None => anyhow!("it is damaged"),
                });
                let Some((dead_end, _)) = way.pop() else { return Err(error) };
                shunned.insert(dead_end);
                first_error = Some(error);
            }
        }
    }
}

pub(crate) fn gap_at(ms: u64) -> String {
    format!(
        "it has a gap: the cut that began at {} is missing. Choose an earlier time, or one of a later base",
        Time(ms)
    )
}
