//! How a node keeps one replica as it is at a cut: a snapshot of its store from before, and the log from there on.
//!
//! Until the cut comes, the snapshot moves forward with the replica's checkpoints. After it, nothing more is needed of
//! the replica. So a hold has no more log than the replica has itself, however busy the cell or slow the backup.
//!
//! A store that has been filled from the leader's may have objects from after a cut that its own log has yet to reach.
//! The tool sees to it that the first snapshot is older than the cut, and no later one is taken of such a store.

use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use unzoned_cell::Position;
use unzoned_cell::flatten::Rerun;
use unzoned_cell::query::{Query, Reply};

use crate::call::Moment;
use crate::{Site, Snapshot};

pub(crate) struct Hold<S> {
    pub moment: Moment,
    pub poll: Duration,
    reader: u64,
    /// With the place of its checkpoint. The replica has vouched that it is from before the cut.
    snapshot: Option<(S, Position)>,
    /// That of the store from which the snapshot is.
    filling: Option<u64>,
    /// The entries after the snapshot.
    log: Vec<Bytes>,
    pub progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    NoSnapshot,
    AwaitsCut,
    Whole,
    Lost,
}

impl<S: Snapshot> Hold<S> {
    pub fn new(moment: Moment, poll: Duration, reader: u64) -> Hold<S> {
        Hold {
            moment,
            poll,
            reader,
            snapshot: None,
            filling: None,
            log: Vec::new(),
            progress: Progress::NoSnapshot,
        }
    }

    /// Gets as far as the replica allows just now.
    pub async fn look(&mut self, site: &impl Site<Snapshot = S>) -> Result<Progress> {
        let (Moment { cell, era, .. }, reader) = (self.moment, self.reader);
        let mut newer: Option<(S, Position)> = None;
        // The first answer may call for a snapshot, and only a later one can vouch for it. A checkpoint may come between.
        for _ in 0..4 {
            if matches!(self.progress, Progress::Whole | Progress::Lost) {
                break;
            }
            let after = newer.as_ref().map(|(_, at)| at.index);
            let after = self.snapshot.as_ref().map(|(_, at)| at.index).or(after);
            match site.ask_here(cell, Query::Bookmark { era, reader, after }).await {
                Reply::Reached { cut, index, .. } if cut >= self.moment.cut => {
                    self.progress = self.read_log(site, index).await;
                }
                Reply::Reached { filling, .. } if self.filling.is_some_and(|ours| ours != filling) => break,
                Reply::Reached { checkpoint, filling, .. } => {
                    if let Some(newer) = newer.take().filter(|(_, at)| *at == checkpoint) {
                        (self.snapshot, self.progress) = (Some(newer), Progress::AwaitsCut);
                        self.filling = Some(filling);
                        self.log.clear();
                    }
                    if self.snapshot.as_ref().is_some_and(|(_, at)| *at == checkpoint) {
                        break;
                    }
                    let snapshot = site.snapshot(cell).await;
                    let at = snapshot.checkpoint()?.map(|it| Position { term: it.term, index: it.index });
                    newer = Some((snapshot, at.unwrap_or_default()));
                }
                Reply::Gone => self.progress = Progress::Lost,
                _ => break,
            }
        }
        Ok(self.progress)
    }

    /// The entries are shared with the replica, and not copied.
    async fn read_log(&mut self, site: &impl Site, through: u64) -> Progress {
        let (Moment { cell, era, .. }, reader) = (self.moment, self.reader);
        let Some((_, start)) = self.snapshot else { return Progress::Lost };
        loop {
            let after = start.index + self.log.len() as u64;
            if after >= through {
                site.ask_here(cell, Query::Bookmark { era, reader, after: None }).await;
                return Progress::Whole;
            }
            match site.ask_here(cell, Query::Tail { era, reader, after }).await {
                Reply::Entries(entries) if !entries.is_empty() => self.log.extend(entries),
                Reply::Gone => return Progress::Lost,
                _ => return Progress::AwaitsCut,
            }
        }
    }

    /// The snapshot, and what the log adds to it up to the cut. It must be whole.
    pub fn replay(self) -> Result<(S, Rerun)> {
        let Moment { cell, cut, founders, .. } = self.moment;
        let (snapshot, _) = self.snapshot.expect("a hold that is whole has a snapshot");
        let mut rerun = Rerun::new(cell, founders, snapshot.checkpoint()?.as_ref())?;
        for entry in self.log {
            if rerun.enter(&entry, cut)? {
                return Ok((snapshot, rerun));
            }
        }
        bail!("the log of cell {cell} has no cut")
    }
}
