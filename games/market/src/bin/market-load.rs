use clap::Parser;
use market::load::{self, Plan};
use unzoned_client::{Client, Options};
use unzoned_control::local::Addresses;

/// Plays in a new world of the market, and checks every answer
#[derive(Parser)]
struct Flags {
    /// The folder of `cluster up` or `dev`, or the nodes' ws:// addresses with commas between them
    #[arg(long, value_name = "DIR|ADDRESSES")]
    cluster: String,
    /// So many more players only watch the ten cheapest lots, of one of the 200 kinds each
    #[arg(long, default_value_t = 0)]
    watchers: usize,
    #[command(flatten)]
    plan: Plan,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Flags { cluster, watchers: count, plan } = Flags::parse();
    let Addresses { play: urls, .. } = cluster.parse()?;
    anyhow::ensure!(!urls.is_empty(), "give the addresses that players use, like ws://host:7001/play");
    let options = |player: usize| {
        let mut options = Options::new(urls.clone(), format!("dev:{player}"));
        options.urls.rotate_left(player % urls.len());
        options
    };
    let log_in = async |player| Client::open(options(player)).await;
    let mut market = load::Market::seed(&plan, log_in).await?;
    println!("Seeded {} listings", plan.listings);
    let watchers = market.watch(count, |number| options(plan.players as usize + number)).await?;
    for &per_s in &plan.per_s {
        println!("{}", market.play(per_s, tokio::time::sleep(plan.length())).await?);
    }
    if count > 0 {
        println!("{count} watchers: {}", market.audit_watchers(&watchers).await?);
    }
    println!("Every answer is right, and so are the {} listings that are left", market.audit().await?.len());
    Ok(())
}
