//! A run is rounds on one world. In each, both games play through faults; then the faults stop, every task
//! must get its answer, and the round is judged.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use unzoned_check::Split;

use crate::judge::{Census, judge, judge_watches};
use crate::lists::{self, Crowd, Legacy};
use crate::nemesis::{Fault, Nemesis, Reshaper};
use crate::rig::{Rig, Shape, Tally};
use crate::{say, talk, tidefall};

/// The counters that show whether a run reached the paths that matter.
const PATHS: &str = "leaders_started musters_founded membership_changes checkpoints snapshots_installed \
                     objects_evicted objects_loaded objects_sent_home tasks_travelled loans_granted loans_kept \
                     loans_recalled loans_without_value copies_granted copies_revoked letters_repeated \
                     answers_repeated timers_fired \
                     beats households_moved objects_followed loans_lingered loans_delayed gaps_reported \
                     leaders_suspected packets_misdirected appends_declined \
                     leaderships_handed_over slots_handed_over objects_resettled news_forwarded \
                     alarms_handed_over farewells remote_reads objects_asked_ahead spreads gatherings";

#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// How long to play in all. The pauses for judging come on top
    #[arg(long, default_value_t = 120, value_parser = value_parser!(u64).range(1..=10_000_000))]
    pub seconds: u64,
    /// How long each round lasts
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=3600))]
    pub round_seconds: u64,
    /// Decides the faults and the traffic [default: a new one]
    #[arg(long, default_value_t = rand::random(), hide_default_value = true)]
    pub seed: u32,
    #[command(flatten)]
    pub crowd: Crowd,
    /// Players of Tidefall, who send 5 tasks a second each. 0 leaves it out
    #[arg(long, default_value_t = 300)]
    pub tidefall_players: u32,
    /// Players who join, leave, send and listen, 10 tasks a second each. 0 leaves them out
    #[arg(long, default_value_t = 12, value_parser = value_parser!(u16).range(0..=100))]
    pub talkers: u16,
    /// Players who watch eight of the lists at a time. 0 leaves them out
    #[arg(long, default_value_t = 6, value_parser = value_parser!(u16).range(0..=100))]
    pub watchers: u16,
    /// Save every round's history, and not only one that fails
    #[arg(long)]
    pub keep: bool,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Faults {
    /// Inject only these [default: all]
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// The longest that a node is paused
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(1..=200))]
    pub longest_pause_s: u32,
    /// Also add, drain and resize nodes, so that the faults strike while the world changes shape
    #[arg(long)]
    pub reshape: bool,
}

/// Starts a cluster in `dir`, and breaks it. `chaos` is the path of that program, with `arena` beside it.
pub async fn local(chaos: &Path, dir: &Path, shape: Shape, faults: &Faults, load: &Load) -> Result<()> {
    say(format_args!(
        "seed {}: {} nodes, {} replicas, in {}",
        load.seed,
        shape.nodes,
        shape.replicas,
        dir.display()
    ));
    let rig = Rig::start(&chaos.with_file_name("arena"), dir, shape).await?;
    let kinds = if faults.faults.is_empty() { Fault::value_variants() } else { &faults.faults };
    let mut nemesis = Nemesis::new(&rig, kinds, faults.longest_pause_s * 1000, load.seed.into());
    nemesis.reshaper = faults.reshape.then(|| Reshaper::new(load.seed.into()));
    let (mut run, mut tally) = (Run::new(chaos, dir, rig.urls(), load), Tally::default());
    let rage = async |length| (nemesis.rage(length).await, nemesis.take_splits());
    let outcome = tokio::select! {
        outcome = rig.during(run.play(rage)) => outcome,
        never = count(&rig, &mut tally) => match never {},
    };
    let injected = nemesis.injected.iter().map(|(fault, count)| format!("{fault} {count}"));
    let paths =
        PATHS.split_whitespace().map(|path| format!("{path} {}", tally.counters.get(path).unwrap_or(&0)));
    println!(
        "\nfaults    {}: {}",
        nemesis.injected.values().sum::<usize>(),
        Vec::from_iter(injected).join(", ")
    );
    print!("{}", nemesis.score);
    if let Some(reshaper) = &nemesis.reshaper {
        let deeds = reshaper.done.iter().map(|(deed, count)| format!("{deed} {count}"));
        println!("reshaped  {}", Vec::from_iter(deeds).join(", "));
    }
    println!("reached   {}", Vec::from_iter(paths).join(", "));
    println!("memory    {} MiB at most in one node", tally.max_rss_bytes >> 20);
    run.summarize();
    outcome.and_then(|()| nemesis.score.check())
}

/// Plays at a cluster that somebody else breaks. The faults must end before the last round can.
pub async fn remote(chaos: &Path, dir: &Path, urls: Vec<String>, load: &Load) -> Result<()> {
    ensure!(!urls.is_empty(), "--cluster has no address for players: give some like ws://HOST:7001/play");
    say(format_args!("seed {}: playing at {}", load.seed, urls.join(" ")));
    let mut run = Run::new(chaos, dir, urls, load);
    let wait = async |length| {
        tokio::time::sleep(length).await;
        (Ok(()), Vec::new())
    };
    let outcome = run.play(wait).await;
    run.summarize();
    outcome
}

async fn count(rig: &Rig, tally: &mut Tally) -> Infallible {
    loop {
        tally.add(rig.health().await);
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

struct Run<'a> {
    chaos: &'a Path,
    dir: &'a Path,
    urls: Vec<String>,
    load: &'a Load,
    legacies: Vec<Legacy>,
    lists: Census,
    resumes: usize,
    sent_to_minorities: usize,
    /// The messages and the gaps that were delivered.
    talk: (usize, usize),
    sights: usize,
    tidefall: Vec<tidefall::Outcome>,
    /// From the end of a round's faults to the end of its last read.
    longest_finish: Duration,
}

impl<'a> Run<'a> {
    fn new(chaos: &'a Path, dir: &'a Path, urls: Vec<String>, load: &'a Load) -> Run<'a> {
        let (legacies, lists, resumes, sent_to_minorities, tidefall, longest_finish) = Default::default();
        let (talk, sights) = Default::default();
        Run {
            chaos,
            dir,
            urls,
            load,
            legacies,
            lists,
            resumes,
            sent_to_minorities,
            talk,
            sights,
            tidefall,
            longest_finish,
        }
    }

    /// `rage` injects faults for about as long as it is told, undoes them, and says what splits it made.
    async fn play(&mut self, mut rage: impl AsyncFnMut(Duration) -> (Result<()>, Vec<Split>)) -> Result<()> {
        let Load { seconds, round_seconds, .. } = *self.load;
        for (number, start) in (1..).zip((0..seconds).step_by(round_seconds as usize)) {
            let round = self.round(number, round_seconds.min(seconds - start), &mut rage);
            round.await.with_context(|| format!("round {number} of seed {}", self.load.seed))?;
        }
        for (number, legacy) in (1..).zip(&self.legacies) {
            legacy.verify(&self.urls).await.with_context(|| format!("what round {number} left behind"))?;
        }
        Ok(())
    }

    async fn round(
        &mut self,
        number: u64,
        seconds: u64,
        rage: &mut impl AsyncFnMut(Duration) -> (Result<()>, Vec<Split>),
    ) -> Result<()> {
        let (seed, players) = (u64::from(self.load.seed) << 20 | number, self.load.tidefall_players);
        let scenario = if number.is_multiple_of(3) { "uniform" } else { "peak" };
        let plan = tidefall::Plan { program: self.chaos, urls: &self.urls, players, scenario, seconds, seed };
        let report = self.dir.join(format!("tidefall-{number}.json"));
        let tidefall = if players > 0 { Some(tidefall::Round::start(plan, report).await?) } else { None };
        let mut lists = lists::Round::new(&self.urls);
        lists.play(self.load.crowd, seed);
        lists.watch(self.load.watchers, seed);
        let talk = talk::Round::start(&self.urls, self.load.talkers, seed);
        say(format_args!("round {number} begins"));

        let (mut progress, splits) = rage(Duration::from_secs(seconds)).await;
        let calm_since = Instant::now();
        if progress.is_ok() {
            progress = lists.finish().await;
            self.longest_finish = self.longest_finish.max(calm_since.elapsed());
        }
        // A round that got stuck is judged too: a wrong answer would be the worse news.
        let mut record = lists.into_record();
        record.history.splits = splits;
        self.resumes += record.resumes;
        self.sent_to_minorities += record.sent_to_minorities();
        self.sights += record.sights();
        let (lists::Record { history, watches, .. }, is_finished) = (record, progress.is_ok());
        let verdict = move || {
            let verdict = judge(&history).and_then(|()| judge_watches(&history, &watches, is_finished));
            (verdict, history, watches)
        };
        let (verdict, history, watches) = tokio::task::spawn_blocking(verdict).await?;
        if self.load.keep || verdict.is_err() || progress.is_err() {
            save(&history, self.dir.join(format!("lists-{number}.json")))?;
            save(&watches, self.dir.join(format!("watches-{number}.json")))?;
        }
        self.lists.add(&history);
        verdict.and(progress)?;
        self.legacies.push(Legacy::of(&history));
        let talk = talk.finish().await?;
        let verdict = talk.judge();
        if self.load.keep || verdict.is_err() {
            save(&talk, self.dir.join(format!("talk-{number}.json")))?;
        }
        verdict?;
        self.talk = (self.talk.0 + talk.census().0, self.talk.1 + talk.census().1);
        if let Some(tidefall) = tidefall {
            self.tidefall.push(tidefall.finish().await?);
        }
        say(format_args!("round {number} passed"));
        Ok(())
    }

    fn summarize(&self) {
        let sum = |part: fn(&tidefall::Outcome) -> u64| self.tidefall.iter().map(part).sum::<u64>();
        println!("lists     {}; {} resumes", self.lists, self.resumes);
        println!("talk      {} messages and {} gaps were delivered", self.talk.0, self.talk.1);
        println!("watches   {} values were checked", self.sights);
        if self.sent_to_minorities > 0 {
            println!("splits    {} new tasks were sent to a minority", self.sent_to_minorities);
        }
        println!(
            "tidefall  {} tasks checked: {} committed, {} unavailable; {} resumes",
            sum(|round| round.tasks_checked),
            sum(|round| round.committed),
            sum(|round| round.unavailable),
            sum(|round| round.resumes),
        );
        println!(
            "progress  the slowest round had all answers and last reads after {:.1?}",
            self.longest_finish
        );
    }
}

fn save(history: &impl serde::Serialize, path: PathBuf) -> Result<()> {
    let mut file =
        BufWriter::new(File::create(&path).with_context(|| format!("cannot write {}", path.display()))?);
    serde_json::to_writer(&mut file, history)?;
    Ok(file.flush()?)
}

pub fn read<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let parse = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    parse().with_context(|| format!("cannot read {}", path.display()))
}
