//! Fetches a player's own objects when the session is made, if they are sure to be wanted in this cell.
//!
//! To fetch one costs a third of what it does when a task has to wait for it. Which kinds are named after players is found
//! by trying, so it is known before any task has run.

use std::collections::VecDeque;
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::Key;

use crate::Time;
use crate::leader::objects::Objects;

/// So many objects are on their way at once.
const AT_A_TIME: usize = 768;
/// One that has not come to stay by then does not exist, is large, or is in use elsewhere.
const PATIENCE: Duration = Duration::from_millis(250);
const MAX_ACCOUNTS: usize = 1 << 17;
/// A kind gains one for each object that has stayed, and loses one for each other. With none it is seldom tried.
const CREDIT: (u8, u8) = (4, 64);
const TRIED_EVERY: u32 = 256;

#[derive(Debug, Default)]
pub(crate) struct Newcomers {
    kinds: Vec<(&'static str, u8)>,
    accounts: VecDeque<SmolStr>,
    /// Each with the number of its kind.
    asked: Vec<(Time, usize, Key)>,
    count: u32,
}

impl Newcomers {
    pub fn new(kinds: Vec<&'static str>) -> Newcomers {
        Newcomers { kinds: kinds.into_iter().map(|kind| (kind, CREDIT.0)).collect(), ..Newcomers::default() }
    }

    pub fn push(&mut self, account: SmolStr) {
        if self.accounts.len() < MAX_ACCOUNTS {
            self.accounts.push_back(account);
        }
    }

    /// The cell no longer works alone, so the players are likely to leave.
    pub fn give_up(&mut self) {
        self.accounts.clear();
    }

    /// Whether more logins should wait.
    pub fn is_behind(&self) -> bool {
        self.accounts.len() >= AT_A_TIME
    }

    /// What to ask for now. `is_awaited` tells whether a request has had no answer yet.
    pub fn poll(&mut self, now: Time, objects: &Objects, is_awaited: impl Fn(&Key) -> bool) -> Vec<Key> {
        for (_, kind, key) in
            self.asked.extract_if(.., |(at, _, key)| now - *at >= PATIENCE || !is_awaited(key))
        {
            let credit = &mut self.kinds[kind].1;
            *credit = match objects.size(&key) {
                Some(1..) => (*credit + 1).min(CREDIT.1),
                _ => credit.saturating_sub(1),
            };
        }
        let before = self.asked.len();
        while let Some(account) = self.accounts.pop_front_if(|_| self.asked.len() < AT_A_TIME) {
            self.count = self.count.wrapping_add(1);
            let kinds = self.kinds.iter().enumerate();
            let kinds =
                kinds.filter(|(_, (_, credit))| *credit > 0 || self.count.is_multiple_of(TRIED_EVERY));
            self.asked.extend(kinds.map(|(number, (kind, _))| (now, number, Key::new(kind, &account))));
        }
        self.asked[before..].iter().map(|(.., key)| key.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use unzoned_api::host::Value;

    use super::*;
    use crate::leader::testing::{A, Bench};

    #[test]
    fn only_the_kinds_that_players_have_go_on_being_asked_for() {
        let (mut objects, mut newcomers) = (Bench::new(A).objects, Newcomers::new(vec!["pack", "castle"]));
        let asked = (0..6).map(|number| {
            let account = format!("~0.{number}");
            objects.write(Time(0), Key::new("pack", &account), Some(Value::new("full".into())));
            newcomers.push(account.into());
            newcomers.poll(Time(0), &objects, |_| false).len()
        });
        assert_eq!(Vec::from_iter(asked), [2, 2, 2, 2, 1, 1]);
    }
}
