# Quick builds

## The problem

A release build of the workspace took 313 CPU-minutes. `lto = "thin"` leaves libraries as bitcode, so each of 13 servers optimised and generated all 35 MB of the runtime again.
A game's own code took 16 s, and its link 21 minutes. Everybody who measured anything waited for that.

## The change

- `release` is plain, with overflow checks. `sim` inherits that, and keeps its line tables.
- `ship` has thin LTO and line tables, for images, published figures and profilers.
- A plain `cargo build` makes only `tidefall` and `tidefall-load`.
