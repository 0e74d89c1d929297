use unzoned_api::task;

#[task]
fn forgets_tx(name: &str) -> Result<()> {}

#[task]
fn owns_tx(tx: Tx) -> Result<()> {}

#[task]
fn puts_tx_second(gold: u64, tx: &mut Tx) -> Result<()> {}

struct Ship;

impl Ship {
    #[task]
    fn is_a_method(&mut self, tx: &mut Tx) -> Result<()> {}
}

#[task]
unsafe fn is_unsafe(tx: &mut Tx) -> Result<()> {}

#[task]
fn borrows_deep_down(tx: &mut Tx, names: Vec<(u8, &str)>) -> Result<()> {}

#[task]
fn has_its_own_error(tx: &mut Tx) -> Result<u64, String> {}

#[task]
fn replies_with_a_borrow(tx: &mut Tx) -> Result<&str> {}

#[task]
fn replies_with_a_guard(tx: &mut Tx) -> Result<ReadGuard<Ship>> {}

#[task]
fn has_too_many(tx: &mut Tx, a: u8, b: u8, c: u8, d: u8, e: u8, f: u8, g: u8, h: u8, i: u8, j: u8, k: u8, l: u8, m: u8) -> Result<()> {}

#[task]
struct IsNoFunction;

fn main() {}
