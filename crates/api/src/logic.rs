//! A game, as a cell sees it. [`boundary`](crate::boundary) has the other direction.

use unzoned_base::Rejection;

use crate::Key;
use crate::boundary::{Call, Effects, HookSet, Host, Misfits, Patience};
use crate::numbering::Start;
use crate::outside::Services;
use crate::space::Reaches;

/// A game, as a cell sees it.
pub trait Logic: Send + Sync {
    /// Makes one attempt at a task. Never unwinds: a handler's panic is a rejection.
    ///
    /// If `host` answered [`Missing`](crate::host::Missing) at any point, the cell ignores the result and tries again later.
    fn run(&self, call: &Call<'_>, host: &mut dyn Host) -> Result<Effects, Rejection>;

    /// The objects that a task's arguments refer to, so that they can be fetched together.
    /// Empty if the task is unknown or malformed.
    fn references(&self, name: &str, args: &[u8]) -> Vec<Key>;

    /// The kinds of object that the game may have, in order. It is a hint.
    fn kinds(&self) -> Vec<&'static str> {
        Vec::new()
    }

    /// Adds the [references](Logic::references) to `keys`, in any order, if that is quick and runs none of the game's code. Returns whether it was.
    fn peek_references(&self, _name: &str, _args: &[u8], _keys: &mut Vec<Key>) -> bool {
        false
    }

    /// Whether this is the name of a task. A player can send any name, so nothing may be kept under another.
    fn has_task(&self, name: &str) -> bool;

    /// `None` if the game does not care when players come and go. Then no [`Hook`](crate::host::Hook) is run.
    fn patience(&self) -> Option<Patience>;

    /// Which hooks it has. To run one that it lacks does nothing.
    fn hooks(&self) -> HookSet {
        HookSet::default()
    }

    /// Of the spaces that it has registered.
    fn reaches(&self) -> Reaches {
        Default::default()
    }

    /// The outside services that it lists, if any.
    fn services(&self) -> Option<&Services> {
        None
    }

    /// A leader calls it before it runs anything, and when it hears of another cell's recovery.
    fn enter_world(&self, _start: Start) {}

    /// Tells this game from others, and stays the same from build to build. Empty if there is no telling.
    fn game(&self) -> &str {
        ""
    }

    /// Whether it has been told to forget stored fields.
    fn drops_fields(&self) -> bool {
        false
    }

    /// The kinds for which it looks whether the world has indexes, before it changes an object.
    fn indexed_kinds(&self) -> &[String] {
        &[]
    }

    /// What it has rejected because its types do not fit what is stored.
    fn misfits(&self) -> Misfits {
        Misfits::default()
    }
}
