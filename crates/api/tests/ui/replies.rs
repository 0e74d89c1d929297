use unzoned_api::prelude::*;

#[task]
fn count(_tx: &mut Tx) -> u64 {
    7
}

fn main() {}
