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
    #[command(flatten)]
    plan: Plan,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Flags { cluster, plan } = Flags::parse();
    let Addresses { play: urls, .. } = cluster.parse()?;
    anyhow::ensure!(!urls.is_empty(), "give the addresses that players use, like ws://host:7001/play");
    let log_in = async |player: usize| {
        let mut options = Options::new(urls.clone(), format!("dev:{player}"));
        options.urls.rotate_left(player % urls.len());
        Client::open(options).await
    };
    let mut market = load::Market::seed(&plan, log_in).await?;
    println!("Seeded {} listings", plan.listings);
    for &per_s in &plan.per_s {
        println!("{}", market.play(per_s, tokio::time::sleep(plan.length())).await?);
    }
    println!("Every answer is right, and so are the {} listings that are left", market.audit().await?.len());
    Ok(())
}
