//! The commands that every game's binary has.

#[macro_use]
mod output;

mod accept_loss;
mod admin;
mod arguments;
mod call;
mod cancel;
mod certs;
mod cluster;
mod dev;
mod disaster;
mod drain;
mod entries;
mod events;
mod export;
mod exported;
mod folder;
mod found;
mod go_on_alone;
mod inspect;
mod login;
mod notes;
mod ports;
mod record;
mod release;
mod schemas;
mod status;
mod stuck;
mod sweep;
mod target;
mod token;
mod top;
mod tracking;
mod turn;
mod types;
mod upgrading;
mod watch;

use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use clap::{Args, FromArgMatches, Parser, Subcommand};
use unzoned_api::Handlers;
use unzoned_node::check_allocator;
use unzoned_node::{NodeArgs, NodeConfig};

/// A game server, built on Unzoned
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run the whole world in this one process, with nothing to install
    Dev(dev::Dev),
    /// Run one node of a cluster
    Node(Box<NodeArgs>),
    /// Have nodes that wait for a world make a new one
    Found(found::Found),
    /// Run a cluster of processes on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Show how a cluster's nodes and cells are doing
    Status(status::Status),
    /// Take nodes out of a cluster for good. Returns when they hold nothing
    Drain(drain::Drain),
    /// Print the nodes that a rolling restart may stop next, once all others are ready
    NextTurn(turn::NextTurn),
    /// Record what players send, as one trace from all nodes
    Record(record::Record),
    /// Show what the console shows: load, latency, migrations, and the objects and tasks that stand out
    Top(top::Top),
    /// Show one object's committed value, and where it is
    Inspect(inspect::Inspect),
    /// List the keys of a kind, or with a prefix
    List(export::List),
    /// Print the objects of a kind, or with a prefix, as lines of JSON
    Export(export::Export),
    /// Count the objects that are stored in each version of each type
    Versions(export::Versions),
    /// List the scheduled tasks and hooks that get nowhere
    Stuck(stuck::ListStuck),
    /// Delete timers, as an operator
    Cancel(cancel::Cancel),
    /// Visit each object of a kind once, or fill an index, as an operator
    Sweep(sweep::Sweep),
    /// Have the world give up an index, as an operator
    DropIndex(sweep::DropIndex),
    /// Back up a running world
    Backup(disaster::Backup),
    /// Fill a new cluster from a backup, or check a backup
    Restore(disaster::Restore),
    /// Print one object's values from cut to cut of a backup
    History(disaster::History),
    /// Print the objects of a backup that have changed between two times
    Diff(disaster::Diff),
    /// Go on after cells have lost their majority for good. THIS MAY LOSE ACKNOWLEDGED TASKS
    Recover(disaster::Recover),
    /// Let a node go on without writes that its disk has lost. THIS MAY LOSE ACKNOWLEDGED TASKS
    AcceptLoss(accept_loss::AcceptLoss),
    /// Tell a world of one node that it has never had another. IF IT HAS, ACKNOWLEDGED TASKS ARE LOST
    GoOnAlone(go_on_alone::GoOnAlone),
    /// Send one task as a player, and print its reply
    Call(call::Call),
    /// Watch an object as a player, and print it whenever it changes
    Watch(watch::Watch),
    /// Give a topic's events to a file or a program as lines of JSON, from where a reader left off
    Events(events::Events),
    /// Let erasures find what was stored before the world tracked accounts, as an operator
    TrackAccounts(tracking::TrackAccounts),
    /// Let older ids expire. It reads what `export --kind '$id'` prints
    TrackIds(exported::WithExported),
    /// Take up the runtime's own work, where an earlier release has lost it. It reads what `export` prints
    Mend(exported::Mend),
    /// Sign a token with the nodes' shared secret
    Token(token::Token),
    /// Make the certificates and tokens that a real cluster needs
    #[command(subcommand)]
    Certs(certs::Command),
    /// Write the game's types for the TypeScript or the C# client
    Types(types::Types),
    /// Say whether this build's types would let the one that runs now come back
    CheckRelease(release::CheckRelease),
}

pub(crate) fn main(logic: Handlers) -> ExitCode {
    match run(Cli::parse().command, logic).and_then(|()| output::check_all_was_said()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            unzoned_node::remark!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command, logic: Handlers) -> anyhow::Result<()> {
    // These try the game's serializers on its defaults. A node must set its own hook first.
    if matches!(command, Command::Call(_) | Command::Types(_) | Command::CheckRelease(_)) {
        unzoned_api::__private::silence_game_panics();
    }
    match command {
        Command::Dev(dev) => check_allocator().and_then(|()| dev.run(logic)),
        Command::Node(node) => {
            check_allocator()?;
            let build = unzoned_node::build_hash(node.0.build.as_deref());
            run_node(node.0, logic.built_as(Some(build)))
        }
        Command::Found(found) => found.run(),
        Command::Cluster(command) => command.run(&logic),
        Command::Status(status) => status.run(&logic),
        Command::GoOnAlone(word) => word.run(),
        Command::Drain(drain) => drain.run(),
        Command::NextTurn(turn) => turn.run(),
        Command::Record(record) => record.run(),
        Command::Top(top) => top.run(),
        Command::Inspect(inspect) => inspect.run(&logic),
        Command::List(list) => list.run(&logic),
        Command::Export(export) => export.run(&logic),
        Command::Versions(versions) => versions.run(&logic),
        Command::Stuck(stuck) => stuck.run(),
        Command::Cancel(cancel) => cancel.run(),
        Command::Sweep(sweep) => sweep.run(),
        Command::DropIndex(index) => index.run(),
        Command::Backup(backup) => backup.run(),
        Command::Restore(restore) => restore.run(),
        Command::History(history) => history.run(&logic),
        Command::Diff(diff) => diff.run(&logic),
        Command::Recover(recover) => recover.run(),
        Command::Call(call) => call.run(&logic),
        Command::AcceptLoss(accept) => accept.run(),
        Command::Watch(watch) => watch.run(),
        Command::Events(events) => events.run(),
        Command::TrackAccounts(track) => track.run(),
        Command::TrackIds(exported) => exported.track_ids(),
        Command::Mend(mend) => mend.run(),
        Command::Token(token) => token.run(),
        Command::Certs(command) => command.run(),
        Command::Types(types) => types.run(&logic),
        Command::CheckRelease(check) => check.run(&logic),
    }
}

fn run_node(config: NodeConfig, logic: Handlers) -> anyhow::Result<()> {
    // The check makes errors on its way, and the first one settles whether they capture backtraces.
    unzoned_node::forgo_backtraces()?;
    let logic = release::drop_fields(logic, &config.drop_fields)?;
    let kinds = config.had_indexes.iter().map(|it| it.trim()).filter(|it| !it.is_empty());
    let logic = kinds.fold(logic, Handlers::had_indexes);
    let logic = if config.track_accounts { logic.track_accounts() } else { logic };
    unzoned_node::run(config, Arc::new(logic))
}

/// The settings that a node would have, if it were started with this whole command line.
fn node_config(command: &[String]) -> anyhow::Result<NodeConfig> {
    let config = parse_node_flags(command.get(2..).unwrap_or_default())?;
    config.validate()?;
    Ok(config)
}

fn parse_node_flags(flags: &[String]) -> anyhow::Result<NodeConfig> {
    let parsed = NodeArgs::augment_args(clap::Command::new("node"))
        .no_binary_name(true)
        .try_get_matches_from(flags)
        .and_then(|matches| NodeArgs::from_arg_matches(&matches));
    let NodeArgs(config) = parsed.map_err(|error| {
        let text = error.to_string();
        let reason = text.lines().next().unwrap_or_default().trim_start_matches("error: ");
        anyhow!("a node would refuse these flags: {reason}. `node --help-all` lists them")
    })?;
    Ok(config)
}

/// The path of this program.
fn program() -> anyhow::Result<String> {
    let path = std::env::current_exe().context("cannot find the path of this program")?;
    Ok(path.display().to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These tests have the system's allocator. No folder can be made at that path, so no node starts in any case.
    #[test]
    fn a_game_whose_own_allocator_is_not_wrapped_starts_no_node() {
        for line in ["game dev --dir /dev/null/world", "game node --insecure --data /dev/null/world"] {
            let error = run(Cli::parse_from(line.split(' ')).command, Handlers::new()).unwrap_err();
            assert!(error.to_string().contains("unzoned::Stoppable"), "`{line}` got as far as: {error:#}");
        }
    }
}
