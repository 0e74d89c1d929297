//! What runs do beside writing objects. It is only noted, and the leader carries it out if the run takes effect.

use std::ops::Range;
use std::time::Duration;

use smol_str::SmolStr;
use unzoned_api::Key;
use unzoned_api::host::{Access, Rejection, Value};

use super::mint::Ticket;
use crate::leader::Context;
use crate::observe::diary::Story;
use crate::request::{Responses, Seq};
use crate::state::books::{Alarm, Ring};
use crate::wire::errand::Needs;
use crate::wire::mail::Unnumbered;
use crate::{CellId, Event, GatewayId};

/// Of all of a lane's runs, including those that have been given up.
#[derive(Default)]
pub(crate) struct Deeds {
    pub all: Vec<Deed>,
    pub responses: Responses,
    pub samples: Vec<Sample>,
    /// What the samples' tasks have touched.
    pub touched: Needs,
}

#[derive(Default)]
pub(crate) enum Deed {
    /// It has been passed on.
    #[default]
    Nothing,
    /// These bytes of [`Deeds::responses`].
    Respond(GatewayId, Range<usize>),
    Send(CellId, Box<Unnumbered>),
    SetAlarm(Ring, Alarm),
    ClearAlarm(Alarm),
    OpenSheet(Value),
    /// The world's first handler has run.
    Begun,
    FalseStart,
    /// A task of this name has committed, and is not among the samples.
    Committed(SmolStr),
    /// One of [`Deeds::samples`].
    Sample(usize),
    /// A session or a remote read has used the object, and stands for so many.
    Used(Key, Access, u8),
    /// Only this run knows the name. If the run is thrown away, that goes back to the mint.
    Minted(Ticket, Key),
    /// A task of this name waits, [bound](super::binding) in this session under this number.
    Bound(Box<(SmolStr, Key, Seq)>),
    Newcomer(SmolStr),
    Count(Event),
    /// The timer or the hook stays pending, for this reason.
    Stuck(Box<(Alarm, String)>),
    Unstuck(Key),
    /// Something rare, for the log or for operators.
    Remark(Box<dyn FnOnce(&mut Context) + Send>),
    /// For [`Bug::ReadWithoutConfirming`](crate::planted::Bug) and its like.
    Leak(Box<crate::leader::commit::Released>),
}

/// A finished task that placement or the diary is to look at.
pub(crate) struct Sample {
    pub name: SmolStr,
    pub is_made_up: bool,
    pub caller: SmolStr,
    pub anchor: Key,
    pub born_us: u64,
    pub story: Story,
    /// It has needed another cell.
    pub waited: bool,
    /// How many tasks it stands for with placement, which may be none.
    pub count: u8,
    /// The same, with the diary's times.
    pub weight: u8,
    /// In [`Deeds::touched`]. Empty if its handler never ran.
    pub touched: Range<usize>,
    pub took: Duration,
    pub rejection: Option<Rejection>,
    /// The timers that it has set or renewed, which go where it goes.
    pub timers: Vec<Key>,
}

impl Deeds {
    pub fn clear(&mut self) {
        self.all.clear();
        self.responses.truncate(0);
        self.samples.clear();
        self.touched.clear();
    }
}
