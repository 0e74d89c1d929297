//! The names of the tasks that have lately run so often that a sample of them will do. Any other task is timed whenever it
//! runs, so one slow handler among a hundred thousand quick ones is not missed.

/// A name that shares its bit with a common one is only sampled too.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Common([u64; 8]);

impl Common {
    pub const ALL: Common = Common([u64::MAX; 8]);
    /// A name's first runs on each page of the diary.
    pub const AFTER_RUNS: u64 = 128;

    /// Every task pays for this, so it looks at three bytes.
    #[inline]
    fn place(name: &str) -> (usize, u64) {
        let bytes = name.as_bytes();
        let at = |at: usize| bytes.get(at).map_or(0, |&byte| usize::from(byte));
        let hash = bytes.len() + 9 * at(0) + 37 * at(bytes.len() / 2) + 149 * at(bytes.len().wrapping_sub(1));
        (hash / 64 % 8, 1 << (hash % 64))
    }

    pub fn add(&mut self, name: &str) {
        let (word, bit) = Common::place(name);
        self.0[word] |= bit;
    }

    /// How many runs this one's time stands for, if it stands for `count` with placement. With none, it is not timed.
    #[inline]
    pub fn weight(&self, name: &str, count: u8) -> u8 {
        let (word, bit) = Common::place(name);
        if self.0[word] & bit == 0 { 1 } else { count }
    }
}
