//! Filling a world, from one machine or from many. The world itself is the record of how far that has come, so
//! seeding that was cut short goes on from there, with no file to keep.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use strum::IntoEnumIterator;
use tidefall::{Size, operator};
use unzoned_client::Client;

use super::batches::{self, Group, Lane};
use super::{PIPELINE, World, call};
use crate::object::Kind;
use crate::play::Share;
use crate::progress::Progress;

pub struct Seeded {
    /// How many were sent, which leaves out what an earlier try had done.
    pub objects: u64,
    /// False while other shares are missing.
    pub is_whole: bool,
}

impl World {
    /// Seeds whatever is missing of this share of the lanes, which may be nothing. The last share to finish
    /// declares the world seeded.
    pub fn seed(&self, size: Size, share: Share) -> Result<Seeded> {
        let charter = self.once(|| operator::begin_seeding(size))?;
        ensure!(
            charter.size == size,
            "this world was made for {}, not for {size}; ask for its size, or start a cluster in a new folder",
            charter.size
        );
        if charter.seeded {
            return Ok(Seeded { objects: 0, is_whole: true });
        }
        let (mut mine, mut tails) = (Vec::new(), Vec::new());
        for (number, lane) in (0..).zip(batches::lanes(size, &Kind::iter().collect::<Vec<_>>())) {
            match share.place(number) {
                Some(_) => mine.push(lane),
                None => tails.push(lane.iter().rev().take(PIPELINE).map(sample).collect()),
            }
        }

        let (mut progress, mut objects) = (Progress::of_objects("seeding", batches::objects_in(&mine)), 0);
        let fill = move |client: Client, mut lane: Lane, results: super::Results<(usize, bool)>| async move {
            let done = groups_done(&client, &lane).await?;
            let _ =
                results.send(Ok((lane.drain(..done).map(|group| group.numbers.len()).sum(), false))).await;
            let client = &client;
            let calls = lane.into_iter().map(|group| async move {
                call(client, operator::seed(size, group.batch())).await.map(|()| (group.numbers.len(), true))
            });
            let mut answers = stream::iter(calls).buffered(PIPELINE);
            while let Some(answer) = answers.next().await {
                let _ = results.send(Ok(answer?)).await;
            }
            Ok(())
        };
        self.on_lanes(mine, fill, |(count, was_sent)| {
            progress.advance(count);
            objects += if was_sent { count as u64 } else { 0 };
        })?;
        progress.finish();

        let mut is_whole = true;
        self.survey(size, tails, |_, found| is_whole &= found.is_some())?;
        if is_whole {
            self.once(operator::finish_seeding)?;
        }
        Ok(Seeded { objects, is_whole })
    }
}

/// A group is seeded by one task, so one of its objects speaks for all.
fn sample(group: &Group) -> Group {
    Group { kind: group.kind, numbers: vec![group.numbers[0]] }
}

/// How many of a lane's first groups are certain to exist. A group is sent only once the one [`PIPELINE`] places
/// before it has been answered, so any group that exists vouches for all up to that one.
async fn groups_done(client: &Client, lane: &[Group]) -> Result<usize> {
    let (mut present, mut absent) = (0, lane.len());
    while present < absent {
        let middle = present.midpoint(absent);
        match call(client, operator::survey(sample(&lane[middle]).batch())).await?[..] {
            [Some(_)] => present = middle + 1,
            _ => absent = middle,
        }
    }
    Ok(present.saturating_sub(PIPELINE))
}
