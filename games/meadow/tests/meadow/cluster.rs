//! The game on real nodes, through the loss of one.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use meadow::Look;
use meadow::shepherds::{arrive, hide, step};
use unzoned_client::{Change, Client, Encoding, Error, Options};
use unzoned_e2e::{Cluster, within};

const STEPS: i32 = 40;
/// The walkers cross from one tile to the next on their way.
const START: i32 = -100;

#[tokio::test]
async fn watchers_see_every_walker_go_forward_and_sheep_tick_on_though_the_busiest_node_is_killed() {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_meadow"));
    cluster.up(&["--nodes", "3"]).await;
    let join = async |n: usize| {
        let options =
            Options { encoding: Encoding::ALL[n % 2], ..cluster.options(n % 3, &format!("dev:{n}")) };
        let client = Client::open(options).await.unwrap();
        let id: u64 = client.call("arrive", &arrive(START, 100 * n as i32)).await.unwrap();
        (client, id)
    };
    let (walkers, (hider, hidden)) = (join_all((0..3).map(join)).await, join(3).await);
    hider.call::<(), _>("hide", &hide(true)).await.unwrap();
    for (space, account) in [("meadow", "0"), ("moor", "3")] {
        let refusal = within("a refusal", hider.near(space, account).unwrap().changed::<Look>()).await;
        assert!(matches!(refusal, Err(Error::WatchEnded(why)) if why.code == "forbidden"));
    }

    let watch = async |n: usize| {
        let mut near = walkers[n].0.near("meadow", &n.to_string()).unwrap();
        let (mut reached, mut grazing) = ([None; 3], BTreeSet::new());
        while grazing.len() < 10 {
            for change in near.changed().await.unwrap() {
                let member = match change {
                    Change::Entered(member) | Change::Changed(member) => member,
                    Change::Left(id) => {
                        assert!(walkers.iter().all(|it| it.1 != id), "a walker flickered");
                        continue;
                    }
                };
                assert_ne!(member.id, hidden);
                if let Some(walker) = walkers.iter().position(|it| it.1 == member.id) {
                    assert!(reached[walker].replace(member.at.0) < Some(member.at.0), "a walker went back");
                } else if reached == [Some(START + 5 * STEPS); 3] {
                    assert!(matches!(member.look, Look::Sheep { woolly: true, .. }));
                    grazing.insert(member.id);
                }
            }
        }
    };
    let walking = async {
        for steps in 0..STEPS {
            if steps == STEPS / 2 - 1 {
                let statuses = cluster.node_statuses().await;
                let busiest = (0..3).max_by_key(|&node| statuses[node]["counters"]["timers_fired"].as_u64());
                cluster.kill(busiest.unwrap()).await;
            }
            let stepping = walkers.iter().map(|(client, _)| client.call::<(), _>("step", &step(5, 0)));
            join_all(stepping).await.into_iter().for_each(Result::unwrap);
        }
    };
    within("the watchers to see it all", async { tokio::join!(join_all((0..3).map(watch)), walking) }).await;
}
