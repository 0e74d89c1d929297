//! The objects that gateways have subscribed to here, and which of them need looking at.

use std::collections::VecDeque;

use bytes::Bytes;
use unzoned_api::Key;
use unzoned_api::host::SaltedMap;

use crate::feed::{Lens, Round, SubscriptionId};
use crate::state::books::LoanId;
use crate::{GatewayId, Time};

#[derive(Debug, Default)]
pub(crate) struct Subjects {
    pub all: SaltedMap<Key, Subject>,
    /// Those that are `is_due`, each once.
    pub due: VecDeque<Key>,
}

#[derive(Debug, Default)]
pub(crate) struct Subject {
    pub subscribers: Vec<Subscriber>,
    pub is_due: bool,
    /// Since it was last shown.
    pub has_changed: bool,
    /// It is not shown again before this.
    pub next_at: Time,
    pub absence: Option<Absence>,
    /// What the subscribers through [`Lens::Stored`] have, if there are any.
    pub stored: Option<Bytes>,
}

/// A loan of a subject. What the borrower writes cannot be shown until it ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Absence {
    pub loan: LoanId,
    pub noticed_us: u64,
    pub recall_at: Time,
}

#[derive(Debug)]
pub(crate) struct Subscriber {
    pub gateway: GatewayId,
    pub id: SubscriptionId,
    pub lens: Lens,
    /// Its latest `Subscribe`.
    pub asked: Round,
    /// The latest since which the object has been here and not lent, so that nobody can have seen it newer.
    pub confirmed: Option<Round>,
    /// The latest that an update has answered.
    pub answered: Option<Round>,
    /// It waits in its feed's queue for room in the window.
    pub is_held: bool,
}

impl Subject {
    pub fn confirm(&mut self) {
        self.subscribers.iter_mut().for_each(|subscriber| subscriber.confirmed = Some(subscriber.asked));
    }
}

impl Subjects {
    pub fn subscribe(&mut self, key: Key, gateway: GatewayId, id: SubscriptionId, lens: Lens, asked: Round) {
        let subscribers = &mut self.all.entry(key.clone()).or_default().subscribers;
        match subscribers.iter_mut().find(|it| (it.gateway, it.id) == (gateway, id)) {
            Some(subscriber) => (subscriber.lens, subscriber.asked) = (lens, asked),
            None => subscribers.push(Subscriber {
                gateway,
                id,
                lens,
                asked,
                confirmed: None,
                answered: None,
                is_held: false,
            }),
        }
        self.touch(&key);
    }

    /// The publisher drops a subject that is left with nobody.
    pub fn cancel(&mut self, key: &Key, gateway: GatewayId, id: SubscriptionId) {
        if let Some(subject) = self.touch(key) {
            subject.subscribers.retain(|it| (it.gateway, it.id) != (gateway, id));
        }
    }

    #[inline]
    pub fn note_change(&mut self, key: &Key) {
        if let Some(subject) = self.touch(key) {
            subject.has_changed = true;
        }
    }

    /// A hot object may be lent again before the publisher has looked, so its moment here is noted at once.
    #[inline]
    pub fn note_return(&mut self, key: &Key, has_changed: bool) {
        if let Some(subject) = self.touch(key) {
            subject.has_changed |= has_changed;
            subject.confirm();
        }
    }

    /// Has the object looked at, if it is a subject.
    #[inline]
    pub fn touch(&mut self, key: &Key) -> Option<&mut Subject> {
        if self.all.is_empty() {
            return None;
        }
        let subject = self.all.get_mut(key)?;
        if !std::mem::replace(&mut subject.is_due, true) {
            self.due.push_back(key.clone());
        }
        Some(subject)
    }

    pub fn is_due(&self, key: &Key) -> bool {
        !self.due.is_empty() && self.all.get(key).is_some_and(|subject| subject.is_due)
    }
}
