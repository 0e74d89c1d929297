//! Finds out which type a copied number goes to, where the result does not show that.
//!
//! The type is given a [`PROBE`] in the number's place, and its complaint names what it wanted. An untagged enum swallows such
//! errors, so they are watched as they are made. But it also tries variants that it then drops, whose complaints prove nothing.

use std::cell::RefCell;
use std::fmt;

use serde::de::{Error, Expected, Unexpected};

use super::Number;

/// It is no UTF-8, so a string does not take it either.
pub(super) const PROBE: &[u8] = b"\xff a number's place";

thread_local! {
    /// `None` while nobody watches.
    static COMPLAINTS: RefCell<Option<Vec<Complaint>>> = const { RefCell::new(None) };
}

/// Each text is what the type calls itself, such as `f32`.
enum Complaint {
    OfProbe(String),
    OfNumber(f64, String),
    Other,
}

/// All errors of one decoding, also those that were swallowed.
pub(super) struct Trial {
    complaints: Vec<Complaint>,
    has_failed: bool,
}

impl Trial {
    pub fn of<T, E>(read: impl FnOnce() -> Result<T, E>) -> Trial {
        let outer = COMPLAINTS.replace(Some(Vec::new()));
        let has_failed = read().is_err();
        Trial { complaints: COMPLAINTS.replace(outer).unwrap_or_default(), has_failed }
    }

    pub fn has_met_a_probe(&self) -> bool {
        self.complaints.iter().any(|it| matches!(it, Complaint::OfProbe(_)))
    }

    /// The float that has rounded `number` in `plain`, if this trial proves that. It had a probe in that number's place.
    pub fn rounder(&self, number: Number, plain: &Trial) -> Option<&'static str> {
        let refuses_it = |name: &String| {
            let is_refusal =
                |it: &_| matches!(it, Complaint::OfNumber(n, by) if *n == number.wide() && by == name);
            plain.complaints.iter().any(is_refusal)
        };
        let mut takers = self.complaints.iter().enumerate().filter_map(|(place, it)| match it {
            Complaint::OfProbe(name) if !refuses_it(name) => {
                Some((place, number.roundings().map(|it| it.1).find(|float| float == name)))
            }
            _ => None,
        });
        let (place, float) = takers.next()?;
        // A variant is dropped by an error, and none was still to come.
        let is_chosen = place == plain.complaints.len();
        // Or the result needed the number, so one of these has read it, and it does not matter which.
        float.filter(|_| is_chosen || (self.has_failed && takers.all(|(_, float)| float.is_some())))
    }
}

fn note(complaint: impl FnOnce() -> Complaint) {
    if COMPLAINTS.with_borrow(Option::is_some) {
        let complaint = complaint();
        COMPLAINTS.with_borrow_mut(|all| all.get_or_insert_default().push(complaint));
    }
}

fn note_refusal(found: Unexpected<'_>, wanted: &dyn Expected) {
    note(|| match found {
        Unexpected::Bytes(PROBE) => Complaint::OfProbe(wanted.to_string()),
        Unexpected::Signed(it) => Complaint::OfNumber(it as f64, wanted.to_string()),
        Unexpected::Unsigned(it) => Complaint::OfNumber(it as f64, wanted.to_string()),
        Unexpected::Float(it) => Complaint::OfNumber(it, wanted.to_string()),
        _ => Complaint::Other,
    });
}

/// A decoder's error, which a [`Trial`] sees.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(super) struct Watched<E>(pub E);

impl<E: Error> Error for Watched<E> {
    fn custom<T: fmt::Display>(message: T) -> Self {
        note(|| Complaint::Other);
        Watched(E::custom(message))
    }

    fn invalid_type(found: Unexpected<'_>, wanted: &dyn Expected) -> Self {
        note_refusal(found, wanted);
        Watched(E::invalid_type(found, wanted))
    }

    fn invalid_value(found: Unexpected<'_>, wanted: &dyn Expected) -> Self {
        note_refusal(found, wanted);
        Watched(E::invalid_value(found, wanted))
    }
}
