//! Calls to outside services over HTTP. `docs/game/outside-services.md` specifies them.
//!
//! ```
//! # use unzoned_api::prelude::*;
//! use unzoned_api::outside::{Outcome, Request, Service};
//! # #[derive(Object, Serialize, Deserialize, Clone)] struct Purse { gems: u64 }
//!
//! #[task]
//! fn buy(tx: &mut Tx, receipt: String) -> Result<()> {
//!     tx.call(Request::post("shop", "/receipts").segment(&receipt), deliver())
//! }
//!
//! #[task]
//! fn deliver(tx: &mut Tx) -> Result<()> {
//!     if let Outcome::Answered(response) = tx.outcome()? && response.is_success() {
//!         tx.write(Ref::<Purse>::named(tx.caller()))?.gems += response.json::<u64>()?;
//!     }
//!     Ok(())
//! }
//!
//! let shop = Service::at("https://pay.example.com/v1").header("authorization", "Bearer ...");
//! let game = unzoned_api::Handlers::new().service("shop", shop).task(buy).scheduled(deliver);
//! ```

#[doc(hidden)]
pub mod calls;
mod message;
mod service;

pub use self::message::{MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Outcome, Request, Response, Try};
pub use self::service::Service;
#[doc(hidden)]
pub use self::service::Services;
use crate::Handlers;
use crate::builtin::OnCancel::Ends;
use crate::builtin::Start::{FromNode, Scheduled};

pub(crate) fn register(handlers: &mut Handlers) {
    handlers.registry_mut::<Services>();
    handlers.add_builtins(&[
        // To cancel a call is the remedy if its service has been removed.
        (calls::DUE, Scheduled(Ends(calls::cancel)), |it| it.run(calls::fall_due)),
        (calls::CLAIM, FromNode(calls::CALLER), |it| it.run(calls::claim)),
        (calls::REPORT, FromNode(calls::CALLER), |it| it.run(calls::report)),
    ]);
}
