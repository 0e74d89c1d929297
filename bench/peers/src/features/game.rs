//! A game with one task for each thing that Tidefall's `peak` leaves out. With `HOOKS` in the environment, it has hooks.
//!
//! Each answers with how many tasks its caller has had, and with the *mark* that a
//! push will bring them, or 0.

use std::time::Duration;

use unzoned::prelude::*;

#[derive(Object, Serialize, Deserialize, Clone, Default)]
struct Player {
    tasks: u64,
    timers_fired: u64,
    timer: Option<TimerHandle>,
}

#[derive(Object, Serialize, Deserialize, Clone)]
struct Room {
    mark: u64,
    text: String,
    items: Vec<Item>,
}

#[derive(Serialize, Deserialize, Clone)]
struct Item {
    id: u64,
    wear: u64,
}

#[derive(Serialize)]
struct Answer {
    tasks: u64,
    mark: u64,
    text: String,
}

/// A message, or a view.
#[derive(Serialize)]
struct Push {
    mark: u64,
    text: String,
}

fn me(tx: &Tx) -> Ref<Player> {
    Ref::named(tx.caller())
}

fn answer(tx: &Tx, mark: u64) -> Result<Answer> {
    if !tx.exists(me(tx))? {
        tx.create(me(tx), Player::default())?;
    }
    let mut player = tx.write(me(tx))?;
    player.tasks += 1;
    Ok(Answer { tasks: player.tasks, mark, text: String::new() })
}

/// Text that does not compress, and differs with the seed.
fn noise(seed: u64, bytes: u64) -> String {
    let mut state = seed;
    let words = std::iter::repeat_with(|| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        ((state ^ state >> 29) & 0x1f1f_1f1f_1f1f_1f1f | 0x6060_6060_6060_6060).to_le_bytes()
    });
    String::from_utf8(words.take(bytes as usize / 8).collect::<Vec<_>>().into_flattened())
        .expect("it is ASCII")
}

fn scores() -> Map<u64, u64> {
    Map::named("scores")
}

fn ranking() -> SortedMap<u64, u64> {
    SortedMap::named("ranking")
}

#[task]
fn furnish(tx: &mut Tx, room: Ref<Room>, bytes: u64, items: u64) -> Result<()> {
    let items = (0..items).map(|id| Item { id, wear: 0 }).collect();
    tx.create(room, Room { mark: 0, text: noise(tx.rng().random(), bytes), items })
}

#[task]
fn admit(tx: &mut Tx, room: Ref<Room>, account: String) -> Result<()> {
    tx.join(room.name(), account.as_str()).map(drop)
}

#[task]
fn fill(tx: &mut Tx, keys: Vec<u64>) -> Result<()> {
    scores().prefetch(tx, &keys)?;
    keys.iter().try_for_each(|key| scores().insert(tx, key, 0).and(ranking().insert(tx, key, 0)).map(drop))
}

/// Changes a few bytes of the room.
#[task]
fn touch(tx: &mut Tx, room: Ref<Room>) -> Result<Answer> {
    let mut room = tx.write(room)?;
    room.mark += 1;
    let nth = room.mark as usize * 7919 % room.items.len().max(1);
    room.items.get_mut(nth).into_iter().for_each(|item| item.wear += 1);
    answer(tx, room.mark)
}

#[task]
fn rewrite(tx: &mut Tx, room: Ref<Room>, size: u64) -> Result<Answer> {
    tx.write(room)?.text = noise(tx.rng().random(), size);
    answer(tx, 0)
}

/// A large argument, and a large reply. The players always send the same text, so it stores another of that length.
#[task]
fn swap(tx: &mut Tx, room: Ref<Room>, text: String) -> Result<Answer> {
    let text = noise(tx.rng().random(), text.len() as u64);
    Ok(Answer { text: std::mem::replace(&mut tx.write(room)?.text, text), ..answer(tx, 0)? })
}

#[task]
fn set_timers(tx: &mut Tx, size: u64) -> Result<Answer> {
    (0..size).try_for_each(|_| tx.schedule(fire(size)).map(drop))?;
    answer(tx, 0).map(|answer| Answer { mark: answer.tasks, ..answer })
}

/// The last of a task's timers tells the player.
#[task]
fn fire(tx: &mut Tx, of: u64) -> Result<()> {
    let mut player = tx.write(me(tx))?;
    player.timers_fired += 1;
    match player.timers_fired % of {
        0 => tx.send_to(tx.caller(), &Push { mark: player.timers_fired / of, text: String::new() }),
        _ => Ok(()),
    }
}

#[task]
fn reset_timer(tx: &mut Tx) -> Result<Answer> {
    let (answer, timer) = (answer(tx, 0)?, tx.schedule_after(Duration::from_secs(300), fire(1))?);
    match tx.write(me(tx))?.timer.replace(timer) {
        Some(old) if !tx.cancel(&old)? => Err(reject!("a timer is missing")),
        _ => Ok(answer),
    }
}

#[task]
fn score(tx: &mut Tx, size: u64) -> Result<Answer> {
    let key = tx.rng().random_range(0..size);
    scores()
        .update(tx, &key, |score| score.as_mut().map(|it| *it += 1))?
        .ok_or(reject!("an entry is missing"))?;
    answer(tx, 0)
}

/// Changes an entry, and reads the twenty from there on.
#[task]
fn rank(tx: &mut Tx, size: u64) -> Result<Answer> {
    let key = tx.rng().random_range(0..size - 20);
    ranking().update(tx, &key, |score| score.as_mut().map(|it| *it += 1))?;
    let keys = ranking().range(key..).page(tx, 20)?.entries.into_iter().map(|(key, _)| key);
    if keys.eq(key..key + 20) { answer(tx, 0) } else { Err(reject!("a page is wrong")) }
}

/// A player's first task only pushes, or no value would ever be stored.
#[task]
fn push_and_pop(tx: &mut Tx, size: u64) -> Result<Answer> {
    let queue = Queue::<String>::named("work");
    queue.push(tx, noise(tx.rng().random(), size))?;
    let answer = answer(tx, 0)?;
    if answer.tasks > 1 {
        queue.pop(tx)?.ok_or(reject!("the queue is empty"))?;
    }
    Ok(answer)
}

#[task]
fn say(tx: &mut Tx, room: Ref<Room>, size: u64) -> Result<Answer> {
    let answer = touch(room.clone()).run(tx)?;
    tx.send(room.name(), &Push { mark: answer.mark, text: noise(answer.mark, size) })?;
    Ok(answer)
}

#[task]
fn greet(tx: &mut Tx) -> Result<Answer> {
    answer(tx, 0)
}

fn main() -> std::process::ExitCode {
    let game = Game::new().operator(furnish).operator(admit).operator(fill).scheduled(fire);
    let game = game.task(touch).task(rewrite).task(swap).task(set_timers).task(reset_timer);
    let game = game.task(score).task(rank).task(push_and_pop).task(say).task(greet);
    let game = game.watch(watch::anyone, |room: &Room| Push { mark: room.mark, text: room.text.clone() });
    match std::env::var_os("HOOKS") {
        Some(_) => {
            game.on_login(|tx, _| answer(tx, 0).map(drop)).on_leave(|tx, _, _| tx.delete(me(tx))).main()
        }
        None => game.main(),
    }
}
