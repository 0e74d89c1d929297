//! The game that the cases of open bugs play. Variables choose its variants: see `main`.

use std::time::Duration;

use unzoned::prelude::*;

#[derive(Object, Codec, Clone, Default)]
struct Counter {
    value: u64,
}

fn increment(tx: &Tx, counter: Ref<Counter>) -> Result<()> {
    if tx.try_write(&counter)?.is_none() {
        tx.create(&counter, Counter::default())?;
    }
    tx.write(counter)?.value += 1;
    Ok(())
}

#[task]
fn add(tx: &mut Tx, counter: Ref<Counter>) -> Result<()> {
    increment(tx, counter)
}

#[task]
fn count(tx: &mut Tx, counter: Ref<Counter>) -> Result<u64> {
    Ok(tx.try_read(counter)?.map_or(0, |it| it.value))
}

#[task]
fn start_ticks(tx: &mut Tx, counter: Ref<Counter>) -> Result<()> {
    tx.tick_every(Duration::from_millis(100), tick(counter)).map(drop)
}

/// Notes the time by the node's clock.
#[task]
fn tick(tx: &mut Tx, counter: Ref<Counter>) -> Result<()> {
    tx.write(counter)?.value = tx.now_ms();
    Ok(())
}

/// Adds on a thread of its own, as a parallel iterator would.
#[task]
fn sum(_tx: &mut Tx, first: u8, second: u8) -> Result<u8> {
    Ok(std::thread::scope(|scope| scope.spawn(|| first + second).join().expect("the sum fits")))
}

fn main() -> std::process::ExitCode {
    let game = Game::new().task(add).task(count).task(sum).task(start_ticks).scheduled(tick);
    let is_set = |name| std::env::var_os(name).is_some();
    if !is_set("HOOKS") {
        return game.main();
    }
    game.drop_after(Duration::from_secs(6))
        .grace_period(Duration::from_secs(3))
        .on_login(|tx, _| increment(tx, Ref::named(format!("logins-{}", tx.caller()))))
        .on_drop(|tx, _| increment(tx, Ref::named(format!("drops-{}", tx.caller()))))
        .main()
}
