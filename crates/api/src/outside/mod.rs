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

pub use self::message::{Outcome, Request, Response, Try};
pub use self::service::Service;
#[doc(hidden)]
pub use self::service::Services;

/// The largest request: its path, query, headers and body together.
pub const MAX_REQUEST_BYTES: usize = 64 << 10;
/// The largest body of a response.
pub const MAX_RESPONSE_BYTES: usize = 128 << 10;
