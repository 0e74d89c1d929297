//! A game with a little of everything, for testing clients and their generated types.

mod awkward;

use unzoned::prelude::*;
use unzoned::watch::owner;

const CHANNEL: &str = "square";
const YARD: Space<Said> = Space::new("yard", 100);

/// How many of an account's tasks have taken effect. A loss, a repeat or a reordering shows in the replies.
#[derive(Object, Serialize, Deserialize, Clone, JsonSchema)]
struct Tally {
    count: u64,
}

#[derive(Serialize, Deserialize, JsonSchema)]
struct Said {
    from: Ref<Tally>,
    text: String,
}

/// Adds one to the caller's tally, and replies with it.
#[task]
fn count(tx: &mut Tx) -> Result<u64> {
    add_one(tx, Ref::named(tx.caller()))
}

/// Adds to the tally that everybody shares, which draws their sessions to one node.
#[task]
fn raid(tx: &mut Tx) -> Result<u64> {
    add_one(tx, Ref::named("boss"))
}

fn add_one(tx: &Tx, tally: Ref<Tally>) -> Result<u64> {
    if !tx.exists(&tally)? {
        tx.create(&tally, Tally { count: 0 })?;
    }
    let mut tally = tx.write(&tally)?;
    tally.count += 1;
    Ok(tally.count)
}

/// A tally in words.
#[task]
fn label(tx: &Tx, tally: Ref<Tally>, unit: Option<f64>, text: String) -> Result<String> {
    Ok(format!("{text} {}", tx.try_read(tally)?.map_or(0, |it| it.count) as f64 * unit.unwrap_or(1.0)))
}

#[task]
fn join(tx: &mut Tx) -> Result<()> {
    tx.join(CHANNEL, tx.caller()).map(drop)
}

#[task]
fn say(tx: &mut Tx, text: String) -> Result<()> {
    tx.send(CHANNEL, &Said { from: Ref::named(tx.caller()), text })
}

#[derive(Object, Codec, Clone)]
struct Stance(Spot);

/// Puts the caller there, saying so, and has it look around.
#[task]
fn stand(tx: &mut Tx, x: i32) -> Result<()> {
    let me = Ref::named(tx.caller());
    if !tx.exists(&me)? {
        tx.create(&me, Stance(YARD.enter(tx, (x, 0), Looks::hidden())?))?;
    }
    let Stance(spot) = &mut *tx.write(me)?;
    YARD.move_to(tx, spot, (x, 0))?;
    YARD.show(tx, spot, Said { from: Ref::named(tx.caller()), text: x.to_string() })?;
    YARD.set_eye(tx, tx.caller(), Eye::new((x, 0), 100))
}

#[task]
fn repeat(_tx: &mut Tx, numbers: Vec<u32>) -> Result<Vec<u32>> {
    Ok(numbers)
}

#[task]
fn refuse(_tx: &mut Tx) -> Result<()> {
    Err(reject!("no"))
}

fn main() -> std::process::ExitCode {
    let tasks = Game::new().task(count).task(raid).task(join).task(say).task(repeat).task(refuse);
    let tasks = tasks.task(awkward::sell).task(awkward::agree).task(awkward::trace).task(awkward::moor);
    let tasks = tasks.task(awkward::charter).task(awkward::rig).task(stand).space(YARD).describe::<Said>();
    let tasks = tasks.live_query(live::anyone, label);
    (tasks.task(awkward::echo).task(awkward::dispose)).watch(owner, Tally::clone).message::<Said>().main()
}
