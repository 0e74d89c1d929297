//! Prints how much of the world stops with a lost cell: `blast NODES SHARE_OF_TASKS_ABOUT_STRANGERS`.

use unzoned_sim::scale::Plan;

fn main() {
    let argument = |at| std::env::args().nth(at).expect("usage: blast NODES STRANGERS");
    let nodes = argument(1).parse().expect("NODES is a whole number");
    let strangers = argument(2).parse().expect("STRANGERS is from 0 to 1");
    println!(
        "{:.3?}",
        unzoned_sim::blast::measure(Plan { strangers, players_per_node: 32, ..Plan::of(nodes) })
    );
}
