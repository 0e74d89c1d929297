use unzoned_api::prelude::*;

#[derive(Serialize, Deserialize, Clone)]
struct Letter;

fn post(tx: &Tx) -> Result<()> {
    tx.insert(Letter)?;
    Queue::named("mail").push(tx, Letter)
}

fn main() {}
