//! A game that uses what a studio needs around its rules. The test kit, the simulator and real clusters all play it.

pub mod accounts;
pub mod purchases;

use unzoned_api::Handlers;
use unzoned_api::outside::Service;

pub fn game(payments: Service) -> Handlers {
    purchases::add_to(accounts::add_to(Handlers::new()), payments)
}
