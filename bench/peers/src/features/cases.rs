//! What is timed, each thing small and large. Both clients play from this one table.

use serde::Serialize;
use serde_json::{Value, json};

/// Leaves room for the rest of an object within 1 MiB.
const MIB: u64 = 1_048_000;

#[derive(Clone, Default, Serialize)]
pub struct Case {
    pub name: &'static str,
    pub task: &'static str,
    /// All but `room`.
    pub args: Value,
    pub room: Option<Rooms>,
    /// An operation ends only when this has brought the answer's mark.
    pub push: Option<Push>,
    pub with_ids: bool,
    /// An operation is a whole session of a new account: a login, the task and a logout.
    pub with_login: bool,
    pub with_hooks: bool,
    /// What each room starts with.
    pub bytes: u64,
    pub items: u64,
    /// What each map starts with.
    pub entries: u64,
}

/// Which room a task names. There is one for each player.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum Rooms {
    Own,
    First,
    Any,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum Push {
    Watch,
    Message,
}

pub fn all() -> Vec<Case> {
    use Rooms::{Any, First, Own};
    let case = |name, task| Case { name, task, args: json!({}), ..Case::default() };
    let sized = |name, task, size: u64| Case { args: json!({ "size": size }), ..case(name, task) };
    let touch = |name, room, bytes| Case { room: Some(room), bytes, ..case(name, "touch") };
    let watch = |name, room, bytes| Case { push: Some(Push::Watch), ..touch(name, room, bytes) };
    let heard = |case| Case { push: Some(Push::Message), ..case };
    let say = |name, room, size| heard(Case { room: Some(room), ..sized(name, "say", size) });
    let map = |name, task, entries| Case { entries, ..sized(name, task, entries) };
    let rewrite = |name, size| Case { room: Some(Own), ..sized(name, "rewrite", size) };
    vec![
        touch("object-100B", Own, 100),
        touch("object-10KB", Own, 10_000),
        touch("object-1MiB", Own, MIB),
        touch("others-10KB", Any, 10_000),
        touch("others-1MiB", Any, MIB),
        Case { items: 5_000, ..touch("list-5000", Own, 0) },
        rewrite("rewrite-10KB", 10_000),
        rewrite("rewrite-1MiB", MIB),
        Case { room: Some(Own), args: json!({ "text": "x".repeat(200_000) }), ..case("swap-200KB", "swap") },
        Case { with_ids: true, ..touch("id", Own, 100) },
        case("timer-reset", "reset_timer"),
        heard(sized("timers-1", "set_timers", 1)),
        heard(sized("timers-100", "set_timers", 100)),
        map("map-50", "score", 50),
        map("map-100000", "score", 100_000),
        map("sorted-50", "rank", 50),
        map("sorted-100000", "rank", 100_000),
        sized("queue-100B", "push_and_pop", 100),
        sized("queue-60KB", "push_and_pop", 60_000),
        say("channel-100B", Own, 100),
        say("channel-16KB", Own, 16_000),
        say("channel-all", First, 100),
        watch("watch-100B", Own, 100),
        watch("watch-200KB", Own, 200_000),
        watch("watch-all", First, 100),
        Case { with_login: true, ..case("login", "greet") },
        Case { with_login: true, with_hooks: true, ..case("login-hooks", "greet") },
    ]
}
