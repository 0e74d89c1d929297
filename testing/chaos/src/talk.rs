//! The workload of channels and direct messages. Players join, leave, send and listen through the Rust client,
//! and now and then go away and come back at another node with nothing but their cursors.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;
use unzoned::Task;
use unzoned_check::Read;
use unzoned_check::messages::{self, Act, Deed, Listener, Push, Said, Talk};
use unzoned_client::{Call, Client, Cursors, Delivery, Error, Event, Options, Since, decode_body};

use crate::game::{self, REFUSED};
use crate::{PATIENCE, now, until, within};

const CHANNELS: usize = 3;
/// Every list must fit in one reply, so a long round slows down once it has had this many tasks.
const BRISK_TASKS: usize = 10_000;
const MAX_UNANSWERED: usize = 8;
/// For each task.
const ABSENCE_CHANCE: f64 = 0.02;

/// What a round's players share.
struct Table {
    name: String,
    urls: Vec<String>,
    accounts: usize,
    talk: Mutex<Talk>,
    is_closed: AtomicBool,
}

pub struct Round {
    table: Arc<Table>,
    /// Each hands back its client, which goes on listening.
    players: JoinSet<Result<Client>>,
}

/// What was said and heard, and the lists that say what should have been.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Record {
    pub talk: Talk,
    pub lists: Vec<Read>,
    /// What a listener was still owed when patience ran out.
    pub awaited: Option<String>,
}

impl Round {
    /// Players come in pairs that share an account. Each sends about 10 tasks a second.
    pub fn start(urls: &[String], players: u16, seed: u64) -> Round {
        let (name, accounts) =
            (format!("{:010x}", rand::random::<u64>() >> 24), usize::from(players).div_ceil(2));
        let (talk, is_closed) = Default::default();
        let table = Arc::new(Table { name, urls: urls.into(), accounts, talk, is_closed });
        let (mut rng, mut set) = (SmallRng::seed_from_u64(seed), JoinSet::new());
        for number in 0..players.into() {
            let (account, from_now) = (table.account(number / 2).into(), number % 3 == 1);
            table.talk.lock().listeners.push(Listener { account, from_now, heard: Vec::new() });
            let since = if from_now { Since::Now } else { Since::Cursors(Cursors::default()) };
            let place = Arc::new(Mutex::new(Place { since, visit: 0 }));
            set.spawn(
                Player { table: table.clone(), number, rng: SmallRng::from_rng(&mut rng), place }.play(),
            );
        }
        Round { table, players: set }
    }

    /// Waits until listeners have been sent this much more.
    pub async fn goes_on(&self, deliveries: usize) -> Result<()> {
        let heard = || self.table.talk.lock().listeners.iter().map(|it| it.heard.len()).sum::<usize>();
        let goal = heard() + deliveries;
        until("messages to arrive", async || heard() >= goal).await
    }

    /// Ends the round, once the faults have stopped, and waits for every listener to catch up.
    pub async fn finish(mut self) -> Result<Record> {
        self.table.is_closed.store(true, Relaxed);
        let mut clients = Vec::new();
        while let Some(played) = within("the talkers' last answers", self.players.join_next()).await? {
            clients.push(played??);
        }
        // Every task has had its answer, so the lists are final.
        let keys = self.table.talk.lock().lists();
        let lists = match clients.first() {
            Some(client) => within("the channels' lists", read(client, game::read_whole(keys))).await??,
            None => Vec::new(),
        };
        let awaited = || messages::awaited(&self.table.talk.lock(), &lists);
        let awaited = until("", async || awaited().is_none()).await.err().and_then(|_| awaited());
        Ok(Record { talk: self.table.talk.lock().clone(), lists, awaited })
    }
}

impl Record {
    pub fn judge(&self) -> Result<()> {
        messages::check(&self.talk, &self.lists)?;
        self.awaited.iter().try_for_each(|awaited| bail!("no progress: after {PATIENCE:?}, {awaited}"))
    }

    /// How many messages and gaps were delivered.
    pub fn census(&self) -> (usize, usize) {
        let pushes = || self.talk.listeners.iter().flat_map(|listener| &listener.heard).map(|(_, push)| push);
        let messages = pushes().filter(|push| matches!(push, Push::Message { .. })).count();
        (messages, pushes().filter(|push| matches!(push, Push::Gap { .. })).count())
    }
}

async fn read<T: Task>(client: &Client, task: T) -> Result<Vec<Read>> {
    loop {
        match client.call(T::NAME, &task).await {
            Err(Error::Rejected(rejection)) if rejection.code == "unavailable" => {}
            answer => return Ok(answer?),
        }
    }
}

impl Table {
    fn account(&self, number: usize) -> String {
        format!("{}.{number}", self.name)
    }
}

struct Player {
    table: Arc<Table>,
    number: usize,
    rng: SmallRng,
    place: Arc<Mutex<Place>>,
}

/// How far a player has listened, and which of its visits may add to that.
struct Place {
    since: Since,
    visit: u64,
}

impl Player {
    async fn play(mut self) -> Result<Client> {
        loop {
            let (client, mut answers) = (self.connect().await?, VecDeque::new());
            while !self.table.is_closed.load(Relaxed) && !self.rng.random_bool(ABSENCE_CHANCE) {
                answers.push_back(self.speak(&client)?);
                if let Some(answer) = (answers.len() > MAX_UNANSWERED).then(|| answers.pop_front()).flatten()
                {
                    answer.await??;
                }
                let slowness =
                    1 << (self.table.talk.lock().acts.len() * 4 / BRISK_TASKS).saturating_sub(3).min(8);
                sleep(Duration::from_millis(self.rng.random_range(0..200) * slowness)).await;
            }
            for answer in answers {
                answer.await??;
            }
            if self.table.is_closed.load(Relaxed) {
                return Ok(client);
            }
            self.place.lock().visit += 1;
            drop(client);
            sleep(Duration::from_millis(self.rng.random_range(0..3000))).await;
        }
    }

    async fn connect(&mut self) -> Result<Client> {
        let (table, number, place) = (self.table.clone(), self.number, self.place.clone());
        let mut options = Options::new(&table.urls, format!("dev:{}", table.account(number / 2)));
        options.urls.rotate_left(self.rng.random_range(0..table.urls.len()));
        (options.listen, options.open_timeout) =
            (Some(place.lock().since.clone()), Duration::from_secs(3600));
        let visit = place.lock().visit;
        let listener = move |event| {
            let (Event::Delivered { delivery, .. }, mut place) = (event, place.lock()) else { return };
            if place.visit == visit {
                place.since.advance(&delivery);
                table.talk.lock().listeners[number].heard.push((now(), as_push(delivery)));
            }
        };
        Ok(Client::open_with(options, listener).await?)
    }

    fn speak(&mut self, client: &Client) -> Result<tokio::task::JoinHandle<Result<()>>> {
        let deeds = Vec::from_iter((0..self.rng.random_range(1..=3)).map(|_| self.deed()));
        let mut talk = self.table.talk.lock();
        let mark = talk.acts.len() as u64;
        talk.acts.insert(mark, Act { began: now(), deeds: deeds.clone(), committed: None });
        let answer = client.send(Call::new("speak", &game::speak(mark, deeds, self.rng.random_bool(0.08)))?);
        let table = self.table.clone();
        Ok(tokio::spawn(async move {
            let committed = match answer.await {
                Err(Error::Rejected(why)) if [REFUSED, "unavailable"].contains(&why.code.as_str()) => false,
                answer => answer.map(|_| true).with_context(|| format!("task {mark} of the talkers"))?,
            };
            table.talk.lock().acts.entry(mark).and_modify(|act| act.committed = Some(committed));
            Ok(())
        }))
    }

    fn deed(&mut self) -> Deed {
        let channel = format!("{}.talk{}", self.table.name, self.rng.random_range(0..CHANNELS)).into();
        let account = self.table.account(self.rng.random_range(0..self.table.accounts)).into();
        // Four long messages fill a window, so an absence sometimes ends in a gap.
        let bytes = if self.rng.random_bool(0.1) { 16_000 } else { 20 };
        match self.rng.random_range(0..10) {
            0..2 => Deed::Join { channel, account },
            2 => Deed::Leave { channel, account },
            3..7 => Deed::Send { channel, bytes },
            _ => Deed::SendTo { account, bytes },
        }
    }
}

fn as_push(delivery: Delivery) -> Push {
    match delivery {
        Delivery::Listening { cursors: Cursors { inbox, channels } } => Push::Listening { inbox, channels },
        Delivery::Message { channel, number, body } => {
            // No task has this mark, so the checker objects to a message that cannot be read.
            let said = decode_body::<String>(&body).ok().and_then(|text| Said::from_text(&text));
            Push::Message { channel, number, said: said.unwrap_or(Said(u64::MAX, 0)) }
        }
        Delivery::Gap { channel, number, missed, .. } => Push::Gap { channel, number, missed },
        Delivery::Joined { channel, number, after } => Push::Joined { channel, number, after },
        Delivery::Left { channel, number } => Push::Left { channel, number },
    }
}
