//! `check-release`: says before a rollout whether this build's types would let the last one come back.

mod compare;
mod dropped;
mod examples;
mod indexes;
mod outline;
mod samples;
mod schema;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, bail, ensure};
use unzoned_api::Handlers;
use unzoned_api::host::probe::StoredType;

use self::compare::{Change, Effect};
use self::outline::Outlines;
use super::output::{self, table};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(super) struct CheckRelease {
    /// The program that runs now, or a .json file of what its --print gave
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Print the form of all that this build stores
    #[arg(long)]
    print: bool,
}

impl CheckRelease {
    pub fn run(self, game: &Handlers) -> anyhow::Result<()> {
        let new = Outlines::of(game);
        let Some(path) = self.from else {
            output::print(&serde_json::to_string_pretty(&new)?)?;
            return Ok(());
        };
        let old = read(&path).with_context(|| format!("cannot learn what {} stores", path.display()))?;
        let changes = compare::releases(&old, &new);
        if !changes.is_empty() {
            let row = |it: &Change| vec![format!("{} {}", it.path, it.what), meaning(it.effect).into()];
            output::print(&(table(["CHANGE", "AFTER A ROLLBACK"], changes.iter().map(row)) + "\n"))?;
        }
        let steps = indexes::steps(&old, &new);
        if !steps.is_empty() {
            output::print(&(table(["THE INDEXES NEED"], steps.iter().map(|it| vec![it.clone()])) + "\n"))?;
        }
        let verdict = verdict(&changes)?;
        ensure!(steps.is_empty(), "this release changes the indexes, so it takes the steps above");
        output::print(verdict)?;
        Ok(())
    }
}

/// Fails if the game is then to drop a field that it has, or that none of its values could have.
pub(super) fn drop_fields(game: Handlers, paths: &[String]) -> anyhow::Result<Handlers> {
    let game = paths.iter().map(|it| it.trim()).filter(|it| !it.is_empty()).fold(game, Handlers::drop_field);
    for path in game.dropped_fields() {
        dropped::check(StoredType::objects(), game.stored_tasks(), path)
            .with_context(|| format!("cannot drop the field `{path}`"))?;
    }
    Ok(game)
}

fn read(path: &Path) -> anyhow::Result<Outlines> {
    let text = if path.extension().is_some_and(|it| it == "json") {
        std::fs::read_to_string(path)?
    } else {
        let output = Command::new(std::path::absolute(path)?).args(["check-release", "--print"]).output()?;
        ensure!(
            output.status.success(),
            "its `check-release --print` failed. If it has no such command, build its source with this release of \
             Unzoned. It said: {}",
            String::from_utf8_lossy(&output.stderr).lines().next().unwrap_or("nothing")
        );
        String::from_utf8(output.stdout)?
    };
    let outlines: Outlines = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
    ensure!(
        outlines.objects.values().all(|it| it.is_detailed),
        "it is from a release of Unzoned before 0.3, which does not tell a set from a list, or one kind of reference from \
         another: build its source with this release"
    );
    Ok(outlines)
}

fn meaning(effect: Effect) -> &'static str {
    match effect {
        Effect::Kept => "it is kept, but a task cannot read and then delete what has it",
        Effect::Timers => "if this build has scheduled it, the timer may be stuck",
        Effect::MustDrop => "tasks that use it may be rejected, until it is dropped",
        Effect::Unknown => "not known",
        Effect::OneWay => "tasks that meet it may be rejected",
    }
}

fn verdict(changes: &[Change]) -> anyhow::Result<&'static str> {
    let fields = changes.iter().filter(|it| it.effect == Effect::MustDrop).map(|it| &*it.path);
    match changes.iter().map(|it| it.effect).max() {
        None => Ok("This release can be undone. No type of an object or a task has changed."),
        Some(Effect::Kept | Effect::Timers) => Ok("This release can be undone."),
        Some(Effect::MustDrop) => bail!(
            "this release can be undone only by losing its new fields: to go back, give the older build \
             --drop-fields '{}'",
            Vec::from_iter(fields).join(",")
        ),
        Some(Effect::Unknown) => {
            bail!("this release may be one-way: try going back with `deploy` in the test kit")
        }
        Some(Effect::OneWay) => bail!("this release is one-way, once it has stored any of those values"),
    }
}
