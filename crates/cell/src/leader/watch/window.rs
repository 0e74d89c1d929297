//! How much of a feed is on its way: pushed, and not yet confirmed by its gateway.

use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Window {
    /// The number and the bytes of each push, oldest first.
    pushes: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Window {
    pub fn unconfirmed_bytes(&self) -> usize {
        self.bytes
    }

    pub fn add(&mut self, push: u64, bytes: usize) {
        self.bytes += bytes;
        match self.pushes.back_mut() {
            Some((last, sum)) if *last == push => *sum += bytes,
            _ => self.pushes.push_back((push, bytes)),
        }
    }

    pub fn confirm(&mut self, through: u64) {
        while let Some((_, bytes)) = self.pushes.pop_front_if(|(push, _)| *push <= through) {
            self.bytes -= bytes;
        }
    }
}
