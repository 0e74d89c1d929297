//! Keeps a watcher from being shown an older copy of a member than it has had.
//!
//! Tiles settle that among neighbours, but a member may jump over a tile, or be gone before its older copy comes.

use std::time::Duration;

use unzoned_api::Bytes;
use unzoned_api::space::tile::Figure;
use unzoned_wire::Time;
use unzoned_wire::feed::Round;

use super::tiles::Date;

/// A member is remembered for this long after it has left. If it entered again sooner, a client that skips steps might
/// never notice that it had left.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// By id.
#[derive(Default)]
pub(super) struct Hops(Vec<Shown>);

struct Shown {
    id: u64,
    hops: u64,
    /// A copy of this round or a later one is newer, though a recovery may have left it fewer hops.
    came_before: Round,
    /// Since when no copy of it has been in sight.
    gone_since: Option<Time>,
}

impl Hops {
    /// Takes the older copies out of what is in sight, which is by id, and notes the rest as shown.
    pub fn drop_older(
        &mut self,
        now: Time,
        seen: &mut Vec<(&Figure, &Bytes)>,
        date_of: impl Fn(&Figure) -> Date,
    ) {
        let room = Vec::with_capacity(self.0.len().max(seen.len()));
        let mut before = std::mem::replace(&mut self.0, room).into_iter().peekable();
        let remember =
            |mut it: Shown| (now < *it.gone_since.get_or_insert(now) + REMEMBERED_FOR).then_some(it);
        seen.retain(|&(figure @ &Figure { id, hops, .. }, _)| {
            self.0.extend(std::iter::from_fn(|| before.next_if(|it| it.id < id)).filter_map(remember));
            let stands =
                |it: &Shown| hops == it.hops || hops < it.hops && date_of(figure).start < it.came_before;
            let (most, came_before) = match before.next_if(|it| it.id == id).filter(stands) {
                Some(it) => (it.hops, it.came_before),
                None => (hops, date_of(figure).end),
            };
            self.0.push(Shown { id, hops: most, came_before, gone_since: None });
            hops == most
        });
        self.0.extend(before.filter_map(remember));
    }
}
