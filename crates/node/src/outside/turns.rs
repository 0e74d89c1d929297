//! Which of one service's calls is tried next. Callers take turns, so that one with many holds up no other.

use std::collections::VecDeque;

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{SaltedMap, SaltedSet};
use unzoned_api::outside::calls::Hint;

const MAX_UNDER_WAY: usize = 128;
/// A try may take minutes, so a caller that has some under way leaves this many places to callers that have none.
const RESERVED: usize = 16;
const MAX_WAITING_BYTES: usize = 32 << 20;
/// What a hint takes besides its request's text.
const HINT_BYTES: usize = 1024;

#[derive(Default)]
pub struct Turns {
    callers: SaltedMap<SmolStr, Caller>,
    /// Each caller with calls that wait is in one of these, by whether it has a try under way.
    idle: VecDeque<SmolStr>,
    busy: VecDeque<SmolStr>,
    waiting: SaltedSet<Key>,
    waiting_bytes: usize,
    under_way: usize,
}

#[derive(Default)]
struct Caller {
    waiting: VecDeque<Hint>,
    waiting_bytes: usize,
    under_way: usize,
}

fn bytes_of(hint: &Hint) -> usize {
    HINT_BYTES + hint.tried.request.bytes()
}

impl Turns {
    /// A caller may hold no more room than it leaves free. Beyond that the hint is dropped.
    pub fn push(&mut self, hint: Hint) {
        let held = self.callers.get(&hint.caller).map_or(0, |caller| caller.waiting_bytes);
        let bytes = bytes_of(&hint);
        if self.waiting_bytes + held + bytes > MAX_WAITING_BYTES || !self.waiting.insert(hint.call.clone()) {
            return;
        }
        let caller = self.callers.entry(hint.caller.clone()).or_default();
        if caller.waiting.is_empty() {
            let line = if caller.under_way == 0 { &mut self.idle } else { &mut self.busy };
            line.push_back(hint.caller.clone());
        }
        self.waiting_bytes += bytes;
        caller.waiting_bytes += bytes;
        caller.waiting.push_back(hint);
    }

    /// The next call, if there is a place for it. Report its end with [`Turns::finish`].
    pub fn pop(&mut self) -> Option<Hint> {
        let name = match MAX_UNDER_WAY - self.under_way {
            0 => None,
            1..=RESERVED => self.idle.pop_front(),
            _ => self.idle.pop_front().or_else(|| self.busy.pop_front()),
        }?;
        let caller = self.callers.get_mut(&name).expect("it is in a line");
        let hint = caller.waiting.pop_front().expect("it is in a line");
        self.waiting.remove(&hint.call);
        self.waiting_bytes -= bytes_of(&hint);
        caller.waiting_bytes -= bytes_of(&hint);
        self.under_way += 1;
        caller.under_way += 1;
        if !caller.waiting.is_empty() {
            self.busy.push_back(name);
        }
        Some(hint)
    }

    pub fn finish(&mut self, name: &SmolStr) {
        let caller = self.callers.get_mut(name).expect("it has a try under way");
        self.under_way -= 1;
        caller.under_way -= 1;
        if caller.under_way > 0 {
            return;
        }
        if caller.waiting.is_empty() {
            self.callers.remove(name);
        } else {
            self.busy.retain(|other| other != name);
            self.idle.push_back(name.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use unzoned_api::outside::{Request, Try};

    use super::*;

    fn ask(turns: &mut Turns, caller: &str, count: usize) {
        for number in 0..count {
            let tried = Try { request: Request::get("pay", "/"), idempotency_key: String::new(), number: 0 };
            turns.push(Hint { call: Key::new(caller, &number.to_string()), caller: caller.into(), tried });
        }
    }

    fn start_all(turns: &mut Turns) -> Vec<SmolStr> {
        std::iter::from_fn(|| turns.pop()).map(|hint| hint.caller).collect()
    }

    #[test]
    fn a_call_starts_at_once_behind_another_callers_flood() {
        let turns = &mut Turns::default();
        ask(turns, "mallory", 100_000);
        assert_eq!(start_all(turns).len(), MAX_UNDER_WAY - RESERVED);
        ask(turns, "ann", 1);
        ask(turns, "ann", 1);
        assert_eq!(start_all(turns), ["ann"]);
        turns.finish(&"ann".into());
        assert!(turns.pop().is_none() && turns.waiting_bytes <= MAX_WAITING_BYTES / 2);
    }

    #[test]
    fn a_crowd_of_callers_is_served_in_turn_within_the_limit_and_then_forgotten() {
        let turns = &mut Turns::default();
        let callers = Vec::from_iter((0..200).map(|number| format!("p{number}")));
        callers.iter().for_each(|caller| ask(turns, caller, 3));
        let (mut under_way, mut served) = (VecDeque::from(start_all(turns)), Vec::new());
        while let Some(caller) = under_way.pop_front() {
            assert!(under_way.len() < MAX_UNDER_WAY);
            turns.finish(&caller);
            served.push(caller);
            under_way.extend(start_all(turns));
        }
        assert!(served.iter().eq(callers.iter().cycle().take(600)));
        assert_eq!((turns.callers.len(), turns.waiting.len(), turns.waiting_bytes), (0, 0, 0));
    }
}
