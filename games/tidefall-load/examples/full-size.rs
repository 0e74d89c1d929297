//! What one of 20 machines must do by itself in a full-sized run, timed with no cluster: list its lanes, draw the
//! traffic, and summarize its history. That history is made up, with waits of about 10 ms.

use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_distr::LogNormal;
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use strum::IntoEnumIterator;
use tidefall::Size;
use tidefall_load::fleet::run::{Run, Stay};
use tidefall_load::fleet::{Span, Summary};
use tidefall_load::history::{Fate, History, Record};
use tidefall_load::object::Kind;
use tidefall_load::part::{self, Part};
use tidefall_load::play::{Played, Script, Share};
use tidefall_load::reply::Reply;
use tidefall_load::traffic::{Arrival, Generator, Plan, SECOND_US, Scenario};
use tidefall_load::world::batches;

const SIZE: Size = Size { players: 300_000, accounts: 10_000_000, shrunk: false };
const SHARE: Share = Share { index: 0, of: 20 };

fn main() -> anyhow::Result<()> {
    let began = Instant::now();
    let objects = batches::objects_in(&batches::lanes(SIZE, &Kind::iter().collect::<Vec<_>>()));
    println!("listed {objects} objects in {:.1?}", began.elapsed());

    let (timed_us, closed_lots) = (30 * SECOND_US..90 * SECOND_US, Default::default());
    let plan = Plan {
        scenario: Scenario::Peak,
        size: SIZE,
        seed: 1,
        storm_per_s: 1,
        timed_us,
        ramp_us: 0,
        closed_lots,
    };
    let began = Instant::now();
    let mine: Vec<_> = Generator::new(plan.clone())?.filter(|it| SHARE.place(it.player).is_some()).collect();
    println!("drew 90 s of traffic in {:.1?}, and kept {} tasks", began.elapsed(), mine.len());

    let part = Part {
        script: Script::Scenario(plan),
        share: SHARE,
        start_unix_us: 1,
        stay: Stay { world_looked_new: true, login: Span::since(0), left_unix_us: 0 },
        played: Played { history: answer(mine)?, ..Played::default() },
        machines: Vec::new(),
        opening: None,
        nodes: Vec::new(),
    };
    let folder = tempfile::tempdir()?;
    let file = folder.path().join("file");
    part::save(&file, &part)?;
    println!("the history takes {} MB on disk", file.metadata()?.len() / 1_000_000);
    for outage_us in [None, Some(60 * SECOND_US..70 * SECOND_US)] {
        let began = Instant::now();
        part::save(&file, &Summary::Run(Box::new(Run::of(&part, outage_us.clone())?)))?;
        let kb = file.metadata()?.len() / 1000;
        println!("summarized it in {:.1?} and {kb} KB, with the fault {outage_us:?}", began.elapsed());
    }
    Ok(())
}

fn answer(arrivals: Vec<Arrival>) -> anyhow::Result<History> {
    let (mut rng, waits) = (Xoshiro256PlusPlus::seed_from_u64(1), LogNormal::new(10_000f64.ln(), 0.8)?);
    let (mut history, mut revs) = (History::default(), FxHashMap::default());
    for Arrival { due_us, player, task, storm } in arrivals {
        let mut write = |object| {
            let rev = revs.entry(object).or_insert(0);
            *rev += rng.random_range(1..4);
            (object, *rev)
        };
        let seen = task.reach(player).objects.into_iter().map(&mut write).collect();
        let (fate, sent_us) = (Fate::Committed(Reply { seen, ..Reply::default() }), due_us);
        let answered_us = due_us + rng.sample(waits) as u64;
        history.push(&Record {
            player,
            seq: 0,
            task,
            storm,
            due_us,
            sent_us,
            answered_us,
            refused: false,
            fate,
        });
    }
    Ok(history)
}
