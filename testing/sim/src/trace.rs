//! Says when and where: on each line of a trace, and on a panic.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use unzoned_cell::{CellId, NodeId};

use crate::env::{Micros, SECOND};

#[derive(Clone, Copy, Default)]
struct Place {
    now: Micros,
    node: Option<NodeId>,
    cell: Option<CellId>,
}

thread_local! {
    static PLACE: Cell<Place> = Cell::default();
    /// `Some` while panics are being caught, with the words of the last one.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub(crate) fn enter(now: Micros, node: Option<NodeId>) {
    PLACE.set(Place { now, node, cell: None });
}

pub(crate) fn enter_cell(cell: CellId) {
    PLACE.set(Place { cell: Some(cell), ..PLACE.get() });
}

/// Prints the trace of every run from now on. `filter` is as in `RUST_LOG`.
pub fn print(filter: &str) {
    let format = tracing_subscriber::fmt().with_timer(Stamp).with_ansi(false).with_level(false);
    format.with_env_filter(EnvFilter::new(filter)).with_test_writer().try_init().ok();
}

/// It must come before any handler runs. Or it would hide a panic's place from the runtime's own hook, and the length of a
/// rejection, and so a run's course, would depend on what the process had run before.
pub(crate) fn install_hook() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC.with_borrow_mut(|caught| match caught {
                Some(words) => *words = format!("at {}: {info}", PLACE.get()),
                None => usual(info),
            })
        }));
    });
}

/// Runs `body`, and turns a panic into words. Those that the workload's handlers make on purpose stay quiet.
pub fn catch<T>(body: impl FnOnce() -> T) -> Result<T, String> {
    install_hook();
    let outer = PANIC.replace(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(body));
    let words = PANIC.replace(outer).unwrap_or_default();
    result.map_err(|_| words)
}

struct Stamp;

impl FormatTime for Stamp {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:<16}", PLACE.get().to_string())
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06}", self.now / SECOND, self.now % SECOND)?;
        self.node.map_or(Ok(()), |node| write!(f, " n{node}"))?;
        self.cell.map_or(Ok(()), |cell| write!(f, " c{cell}"))
    }
}
