//! Counts what tasks add to the cell's own objects, less what they take away. Objects that move in or out do not count.

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Growth {
    pub objects: i64,
    pub bytes: i64,
    /// What the tasks that ran here have added, whoever owns the objects.
    pub made_bytes: i64,
}

impl Growth {
    /// A task has written an object here, which may be borrowed.
    #[inline]
    pub(super) fn note_write(&mut self, old_bytes: usize, new_bytes: usize) {
        self.made_bytes += new_bytes as i64 - old_bytes as i64;
    }

    /// An object that does not exist has no bytes.
    #[inline]
    pub(super) fn note(&mut self, old_bytes: usize, new_bytes: usize) {
        self.objects += i64::from(new_bytes > 0) - i64::from(old_bytes > 0);
        self.bytes += new_bytes as i64 - old_bytes as i64;
    }
}
