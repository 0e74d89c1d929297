//! The game that the cases of open bugs play.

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

fn main() -> std::process::ExitCode {
    Game::new().task(add).task(count).main()
}
