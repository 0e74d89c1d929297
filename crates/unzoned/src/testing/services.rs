//! Outside services in a test: closures, in place of HTTP.

use serde::Serialize;
use unzoned_api::Bytes;
use unzoned_api::host::{Logic, Origin, Timer};
use unzoned_api::outside::calls::{CALLER, CLAIM, DUE, Hint, REPORT, Report, judge};
use unzoned_api::outside::{Response, Try};

use super::World;
use super::stage::{Order, Stage};

pub(super) type Server = Box<dyn FnMut(&Try) -> Option<Response>>;

/// Outside services.
impl World {
    /// Has a closure play one of the game's services from now on. It gets each try, as the clock reaches it. `None` is a
    /// lost connection, so the call is tried again later. A service that nothing plays is down.
    #[track_caller]
    pub fn serve(&self, service: &str, server: impl FnMut(&Try) -> Option<Response> + 'static) {
        let mut stage = self.stage();
        let is_listed = stage.game.services().is_some_and(|services| services.by_name.contains_key(service));
        assert!(is_listed, "the game lists no service `{service}`");
        stage.servers.insert(service.into(), Box::new(server));
    }
}

impl Stage {
    /// If the timer that has just fired is a call's, does what a node would.
    #[track_caller]
    pub(super) fn try_call(&mut self, timer: &Timer) -> Option<()> {
        let hint = (timer.name == DUE).then(|| self.improvise(|tx| Hint::of(tx, timer)).ok())???;
        let claimed = self.run_as_node(CLAIM, &hint.claim(hint.tried.number.into()))?;
        let Hint { call, mut tried, .. } = hint;
        tried.number = rmp_serde::from_slice::<Option<u32>>(&claimed).ok()??;
        let result = match self.servers.get_mut(&tried.request.service).and_then(|server| server(&tried)) {
            Some(response) => judge(response, 0),
            None => Err(String::from("the connection was lost").into()),
        };
        self.run_as_node(REPORT, &Report { call, number: tried.number, result }).map(drop)
    }

    #[track_caller]
    fn run_as_node(&mut self, name: &str, args: &impl Serialize) -> Option<Bytes> {
        let args = &rmp_serde::to_vec_named(args).expect("they are plain data");
        self.run(Order { name, args, caller: CALLER, origin: Origin::Operator }).ok()
    }
}
