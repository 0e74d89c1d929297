//! What a gateway knows of the restores and recoveries that have led to its world.

use unzoned_api::channels::{Lineage, Starts};
use unzoned_api::host::Start;
use unzoned_wire::feed::{Content, Lens, SubscriptionId};

use crate::context::Context;
use crate::feeds::Feeds;

/// The default is that of a world that has had none.
#[derive(Debug, Default)]
pub struct History {
    pub(crate) lineage: Lineage,
    pub(crate) start: Start,
    /// The same, as far as the map knows.
    mapped: Start,
    /// How many the cells have told of.
    eras: usize,
    /// For the next of the earlier worlds' [`Starts`], which are read once.
    subscription: Option<SubscriptionId>,
}

impl History {
    /// Until then, a cursor that seems to be foreign may be an ancestor's, and a count may include an ancestor's skip.
    pub(crate) fn is_whole(&self) -> bool {
        self.subscription.is_none()
    }

    pub(crate) fn awaits(&self, id: SubscriptionId) -> bool {
        self.subscription == Some(id)
    }

    /// Takes in what the map and the cells have said.
    pub(crate) fn refresh(&mut self, feeds: &mut Feeds, context: &Context) {
        let layout = context.cells.layout();
        let start = layout.start_after(context.eras.last().copied().unwrap_or_default());
        let known = (start, layout.start(), context.eras.len());
        if known != (self.start, self.mapped, self.eras) {
            (self.start, self.mapped, self.eras) = known;
            self.add(layout.starts(context.eras.iter().copied()), feeds, context);
        }
    }

    pub(crate) fn handle_ancestor(&mut self, content: Content, feeds: &mut Feeds, context: &Context) {
        self.subscription.take().into_iter().for_each(|id| feeds.cancel(id));
        if let Content::Shown(Some(stored)) = content
            && let Some(starts) = Starts::decode(&stored)
        {
            self.add(starts, feeds, context);
        }
    }

    fn add(&mut self, Starts { restore, recoveries }: Starts, feeds: &mut Feeds, context: &Context) {
        if restore > 0 && self.lineage.insert(restore) {
            let key = Starts::key_before(restore);
            let home = context.cells.layout().home(&key);
            self.subscription = Some(feeds.subscribe(key, Lens::Stored, home));
        }
        self.lineage.extend(recoveries);
    }
}
