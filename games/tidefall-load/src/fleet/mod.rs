//! Runs that are too large for one machine to hold their history, or to read their world.
//!
//! Each machine seeds, plays and audits a share, and leaves a small [`Summary`] of each step. Everything in a
//! summary adds up, so [`combine`] makes one report of them, anywhere, and needs no cluster.
//!
//! - [`sketch`] is what lets the shrunken check span machines.
//! - [`writes`] is a history as that check needs it, and [`survey`] a share of the world as the audit needs it.
//! - [`run`] is one machine's share of a run.
//!
//! `bench/fleet/README.md` has the commands, and what the check can and cannot see.

mod combine;
pub mod run;
pub mod sketch;
pub mod survey;
pub mod writes;

use serde::{Deserialize, Serialize};

pub use combine::{Fleet, combine};

use crate::play::unix_us;

/// What one machine leaves of one step.
#[derive(Serialize, Deserialize)]
pub enum Summary {
    Seeding { span: Span, objects: u64 },
    Run(Box<run::Run>),
    Audit { span: Span, survey: Box<survey::Survey> },
}

/// By one machine's wall clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub began_unix_us: u64,
    pub ended_unix_us: u64,
}

impl Span {
    pub fn since(began_unix_us: u64) -> Span {
        Span { began_unix_us, ended_unix_us: unix_us() }
    }

    /// From the first beginning to the last end.
    fn seconds_of_all(spans: impl Iterator<Item = Span> + Clone) -> Option<f64> {
        let began_us = spans.clone().map(|span| span.began_unix_us).min()?;
        Some(spans.map(|span| span.ended_unix_us).max()?.saturating_sub(began_us) as f64 / 1e6)
    }
}
