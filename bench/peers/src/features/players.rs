//! Plays a case through the Rust client, on one thread. `typescript/src/players.ts` does the same, by the same rules.
//!
//! Each player does one operation after another, and checks that the game has counted each exactly once, and that no
//! message is missing.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use unzoned_client::{Call, Client, Delivery, Event, Lookout, Options, Since, decode_body};

use super::cases::{Case, Push, Rooms};
use crate::machine::own_cpu_us;

#[derive(Serialize)]
pub struct Job<'a> {
    pub case: &'a Case,
    /// Each player's list of nodes.
    pub urls: Vec<Vec<String>>,
    pub warm_up_ms: u64,
    pub window_ms: u64,
}

#[derive(Deserialize)]
pub struct Played {
    /// Of the operations that ended after the warm-up.
    pub waits_us: Vec<u64>,
    /// From the end of the warm-up to the end of the last operation.
    pub took_us: u64,
    pub cpu_us: u64,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    tasks: u64,
    mark: u64,
}

#[derive(Serialize, Deserialize)]
struct Pushed {
    mark: u64,
}

/// The last mark that a player was pushed, or what was wrong.
type Heard = Result<u64, String>;

struct Player<'a> {
    case: &'a Case,
    number: usize,
    rooms: usize,
    options: Options,
    client: Client,
    heard: watch::Receiver<Heard>,
}

/// `on_edge` is called when the warm-up ends, and when the last operation does.
pub async fn play(job: &Job<'_>, mut on_edge: impl FnMut()) -> Result<Played> {
    let lookout = Lookout::default();
    let mut players =
        try_join_all((0..job.urls.len()).map(|number| Player::log_in(job, number, &lookout))).await?;
    let opens = Instant::now() + Duration::from_millis(job.warm_up_ms);
    let closes = opens + Duration::from_millis(job.window_ms);
    let all = try_join_all(players.iter_mut().map(async |player| {
        let (mut waits_us, mut nth, mut now) = (Vec::new(), 0, Instant::now());
        while now < closes {
            nth += 1;
            player.operate(nth).await?;
            let began = std::mem::replace(&mut now, Instant::now());
            waits_us.extend((now >= opens).then(|| (now - began).as_micros() as u64));
        }
        anyhow::Ok(waits_us)
    }));
    let warm_up = async {
        tokio::time::sleep_until(opens.into()).await;
        on_edge();
        Ok(own_cpu_us())
    };
    let (waits_us, cpu_before_us) = tokio::try_join!(all, warm_up)?;
    let (took_us, cpu_us) = (opens.elapsed().as_micros() as u64, own_cpu_us() - cpu_before_us);
    on_edge();
    Ok(Played { waits_us: waits_us.concat(), took_us, cpu_us })
}

impl<'a> Player<'a> {
    async fn log_in(
        &Job { case, ref urls, .. }: &Job<'a>,
        number: usize,
        lookout: &Lookout,
    ) -> Result<Player<'a>> {
        let listen = (case.push == Some(Push::Message)).then_some(Since::Now);
        let options = Options::new(&urls[number], format!("dev:{number}"));
        let options = Options { listen, lookout: lookout.clone(), ..options };
        let (tell, heard) = watch::channel(Ok(0));
        let client =
            Client::open_with(options.clone(), move |event| tell.send_modify(|it| hear(it, event))).await?;
        let mut player = Player { case, number, rooms: urls.len(), options, client, heard };
        if case.push == Some(Push::Watch) {
            player.client.follow(&format!("room/{}", player.room()))?;
        }
        if case.push.is_some() {
            player.heard.changed().await?;
        }
        Ok(player)
    }

    fn room(&self) -> usize {
        match self.case.room {
            Some(Rooms::First) => 0,
            Some(Rooms::Any) => rand::random_range(0..self.rooms),
            _ => self.number,
        }
    }

    async fn operate(&mut self, nth: u64) -> Result<()> {
        #[derive(Serialize)]
        struct Args<'a> {
            #[serde(skip_serializing_if = "Option::is_none")]
            room: Option<usize>,
            #[serde(flatten)]
            rest: &'a serde_json::Value,
        }
        let case = self.case;
        let call = Call::new(case.task, &Args { room: case.room.map(|_| self.room()), rest: &case.args })?;
        let call = if case.with_ids { call.with_id(nth) } else { call };
        if case.with_login {
            let token = format!("dev:{}-{nth}", self.number);
            self.client = Client::open(Options { token, ..self.options.clone() }).await?;
        }
        let Answer { tasks, mark } = self.client.send(call).await?.decode()?;
        let due = if case.with_login { 1 + u64::from(case.with_hooks) } else { nth };
        ensure!(tasks == due, "player {} has had {tasks} tasks, and should have had {due}", self.number);
        if case.with_login {
            self.client.log_out().await?;
        }
        if case.push.is_some() {
            let heard = self.heard.wait_for(|heard| !heard.as_ref().is_ok_and(|&heard| heard < mark)).await?;
            heard.clone().map_err(anyhow::Error::msg).context("a push was wrong")?;
        }
        Ok(())
    }
}

fn hear(heard: &mut Heard, event: Event) {
    let Ok(last) = *heard else { return };
    *heard = match event {
        Event::Changed { sight: Ok(Some(view)), .. } => {
            view.decode().map(|it: Pushed| it.mark).map_err(|it| it.to_string())
        }
        Event::Delivered { delivery: Delivery::Message { body, .. }, .. } => match decode_body(&body) {
            Ok(Pushed { mark }) if mark == last + 1 => Ok(mark),
            _ => Err(format!("message {} is missing", last + 1)),
        },
        Event::Changed { .. } | Event::Delivered { delivery: Delivery::Gap { .. }, .. } => {
            Err(format!("{event:?}"))
        }
        _ => Ok(last),
    };
}
