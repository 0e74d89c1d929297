//! Simulated processes share one game. This gives each its own ids of views, as a real one has by chance.

use std::sync::Arc;

use unzoned_api::Key;
use unzoned_api::host::{
    Call, Effects, HookSet, Host, Logic, Misfits, Origin, Patience, Permit, Rejection, Start, ViewId,
};
use unzoned_api::outside::Services;
use unzoned_cell::NodeId;

use crate::env::Life;

/// How many of an id's bits say which of a kind's views it is. The node comes above them, and then the life.
const PLACE_BITS: u32 = 4;
const NODE_BITS: u32 = 12;

/// The game, with permits that hold only in this life of this node.
pub(crate) fn in_process(game: Arc<dyn Logic>, node: NodeId, life: Life) -> Arc<dyn Logic> {
    Arc::new(Salted { game, salt: (life << NODE_BITS | u32::from(node.0)) << PLACE_BITS })
}

struct Salted {
    game: Arc<dyn Logic>,
    salt: u32,
}

impl Logic for Salted {
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection> {
        let flip = |view: ViewId| ViewId(view.0 ^ self.salt);
        match call.origin {
            Origin::View(view) => self.game.run(&Call { origin: Origin::View(flip(view)), ..*call }, host),
            Origin::Watcher { .. } => {
                let effects = self.game.run(call, host)?;
                let permit = Permit::from_reply(&effects.reply).expect("rules answer with a permit");
                let reply = rmp_serde::to_vec_named(&Permit { view: flip(permit.view), ..permit });
                Ok(Effects { reply: reply.expect("a permit is plain data").into(), ..effects })
            }
            _ => self.game.run(call, host),
        }
    }

    fn references(&self, name: &str, args: &[u8]) -> Vec<Key> {
        self.game.references(name, args)
    }

    fn kinds(&self) -> Vec<&'static str> {
        self.game.kinds()
    }

    fn peek_references(&self, name: &str, args: &[u8], keys: &mut Vec<Key>) -> bool {
        self.game.peek_references(name, args, keys)
    }

    fn has_task(&self, name: &str) -> bool {
        self.game.has_task(name)
    }

    fn patience(&self) -> Option<Patience> {
        self.game.patience()
    }

    fn hooks(&self) -> HookSet {
        self.game.hooks()
    }

    fn services(&self) -> Option<&Services> {
        self.game.services()
    }

    fn enter_world(&self, start: Start) {
        self.game.enter_world(start);
    }

    fn game(&self) -> &str {
        self.game.game()
    }

    fn misfits(&self) -> Misfits {
        self.game.misfits()
    }
}
