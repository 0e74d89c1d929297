//! Counts the values that have been lent or copied to each cell, in letters that it has not acknowledged.
//!
//! They are in no log entry, but they wait in memory and in links' queues, and every later letter waits behind them.

use std::collections::VecDeque;

use crate::CellId;
use crate::cell_map::CellMap;
use crate::state::books::LetterNo;

/// For one cell. It takes 33 ms at 1 Gbit/s, which is well under the time after which letters are sent again.
const WINDOW_BYTES: usize = 4 << 20;
/// With this much on its way to all cells, each window has only a sixteenth of that.
const ALL_BYTES: usize = 64 << 20;
/// Values up to this size have a window that is larger by [`WINDOW_BYTES`], so large ones do not keep them waiting.
pub(crate) const SMALL_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub(crate) struct CargoWindows {
    cells: CellMap<Window>,
    bytes: usize,
}

#[derive(Debug, Default)]
struct Window {
    letters: VecDeque<(LetterNo, usize)>,
    bytes: usize,
}

impl CargoWindows {
    pub(super) fn add(&mut self, to: CellId, letter: LetterNo, bytes: usize) {
        let window = self.cells.get_or_default(to);
        window.letters.push_back((letter, bytes));
        window.bytes += bytes;
        self.bytes += bytes;
    }

    pub(super) fn acknowledge(&mut self, by: CellId, through: LetterNo) {
        let Some(window) = self.cells.get_mut(&by) else { return };
        while let Some((_, bytes)) = window.letters.pop_front_if(|(letter, _)| *letter <= through) {
            window.bytes -= bytes;
            self.bytes -= bytes;
        }
    }

    /// For large values. The last that is sent may go beyond it.
    pub fn room_bytes(&self, to: CellId) -> usize {
        let limit = if self.bytes < ALL_BYTES { WINDOW_BYTES } else { WINDOW_BYTES / 16 };
        limit.saturating_sub(self.bytes_to(to))
    }

    pub fn has_room(&self, to: CellId, bytes: usize) -> bool {
        if bytes <= SMALL_BYTES { self.bytes_to(to) < 2 * WINDOW_BYTES } else { self.room_bytes(to) > 0 }
    }

    fn bytes_to(&self, to: CellId) -> usize {
        self.cells.get(&to).map_or(0, |window| window.bytes)
    }
}
