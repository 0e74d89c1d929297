//! Calls of outside services. Each run of the task that takes an answer leaves a line in a receipt.

use std::time::Duration;
use unzoned::outside::{Outcome, Request, Service};
use unzoned::prelude::*;

/// The check's own address, inside its namespaces.
const HUB: &str = "http://192.0.2.254";

#[derive(Serialize, Deserialize, Clone)]
pub struct Order {
    service: String,
    /// What the service does at each try.
    script: Vec<String>,
    segment: String,
    query: String,
}

/// The caller, status and body of each run. The status of `Unknown` is 0.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Receipt {
    runs: Vec<(String, u16, String)>,
}

/// Counts all runs, so that they need an object that is often elsewhere.
#[derive(Object, Serialize, Deserialize, Clone)]
struct Till {
    runs: u64,
}

pub fn place(tx: &mut Tx, orders: &[Order], tag: u64, seen: &[crate::Seen]) -> Result<()> {
    for (i, order) in orders.iter().enumerate() {
        let name = format!("{tag}.{i}");
        let request =
            Request::post(&order.service, "/buy").segment(&order.segment).query("text", &order.query);
        tx.call(request.json(&(&name, &order.script, seen))?, take_answer(Ref::named(&name)))?;
    }
    Ok(())
}

#[task]
fn take_answer(tx: &mut Tx, receipt: Ref<Receipt>) -> Result<()> {
    let (status, body) = match tx.outcome()? {
        Outcome::Answered(response) => {
            (response.status, String::from_utf8_lossy(&response.body).into_owned())
        }
        Outcome::Unknown(_) => (0, String::new()),
    };
    let till = Ref::<Till>::singleton();
    if !tx.exists(&till)? {
        tx.create(&till, Till { runs: 0 })?;
    }
    if !tx.exists(&receipt)? {
        tx.create(&receipt, Receipt { runs: Vec::new() })?;
    }
    tx.write(till)?.runs += 1;
    tx.write(receipt)?.runs.push((tx.caller().to_string(), status, body));
    Ok(())
}

#[task]
fn receipts(tx: &mut Tx, names: Vec<Ref<Receipt>>) -> Result<Vec<Option<Receipt>>> {
    super::read_all(tx, &names)
}

pub fn add_to(game: Game) -> Game {
    if !super::is_wanted("calls") {
        return game;
    }
    let service = |port: u16| {
        Service::at(format!("{HUB}:{port}/v1"))
            .header(&format!("x-secret-{port}"), "for this service only")
            .timeout(Duration::from_secs(2))
    };
    game.service("shop", service(8001))
        .service("kiosk", service(8002).give_up_after(Duration::from_secs(3)))
        .scheduled(take_answer)
        .task(receipts)
}
