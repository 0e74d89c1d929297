//! Prints what clusters of several sizes cost each node. `README.md` explains the table.

use std::alloc::System;
use std::time::Instant;

use clap::Parser;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use unzoned_sim::scale::{Plan, measure, measure_lost_zone};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Simulates a cluster of each size, with players in proportion. Build it with `--profile sim`.
#[derive(Parser)]
struct Options {
    #[arg(default_values_t = [12, 48, 400, 1000], value_parser = clap::value_parser!(u16).range(4..=8000))]
    nodes: Vec<u16>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=8))]
    cells_per_node: u16,
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    players_per_node: u16,
    /// Of each player.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=1000))]
    tasks_per_s: u64,
    /// How many tasks in a thousand are about a random other player.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(..=1000))]
    strangers: u16,
    /// Leaves out the crash and the join.
    #[arg(long)]
    calm: bool,
    /// Measures only the rebuilding of a lost zone.
    #[arg(long, conflicts_with = "calm")]
    lose_zone: bool,
}

fn main() {
    let Options { nodes, cells_per_node, players_per_node, tasks_per_s, strangers, calm, lose_zone } =
        Options::parse();
    let column = |&nodes: &u16| {
        let (players_per_node, strangers) = (players_per_node.into(), f64::from(strangers) / 1000.0);
        let plan = Plan {
            nodes: nodes.into(),
            cells_per_node,
            players_per_node,
            tasks_per_s,
            strangers,
            upsets: !calm,
        };
        let started = Instant::now();
        let figures = match lose_zone {
            true => measure_lost_zone(plan),
            false => measure(plan, || HEAP.stats().bytes_allocated - HEAP.stats().bytes_deallocated),
        };
        eprintln!("{nodes} nodes took {:.0?}", started.elapsed());
        figures
    };
    let columns: Vec<_> = nodes.iter().map(column).collect();

    println!("| nodes |{}", String::from_iter(nodes.iter().map(|nodes| format!(" {nodes} |"))));
    println!("|---|{}", "---:|".repeat(nodes.len()));
    for (row, (name, _)) in columns[0].iter().enumerate() {
        let cell = |value: f64| match value {
            f64::INFINITY => " never |".into(),
            ..0.1 if value > 0.0 => format!(" {value:.4} |"),
            _ => format!(" {value:.*} |", if value >= 20.0 || value.fract() == 0.0 { 0 } else { 2 }),
        };
        println!("| {name} |{}", String::from_iter(columns.iter().map(|figures| cell(figures[row].1))));
    }
}
