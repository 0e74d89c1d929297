# Quick builds

## The problem

A release build of the workspace took 313 CPU-minutes. `lto = "thin"` leaves libraries as bitcode, so each of 13 servers optimised and generated all 35 MB of the runtime again.
A game's own code took 16 s, and its link 21 minutes. Everybody who measured anything waited for that.

## The change

- `release` is plain, with overflow checks. `sim` inherits that, and keeps its line tables.
- `ship` has thin LTO and line tables, for images, published figures and profilers.
- A plain `cargo build` makes only `tidefall` and `tidefall-load`.

## What it gained

A plain `cargo build --release` from nothing takes 32 CPU-minutes, and 3:12 on a shared machine of 32 cores. That is two programs, where the 313 were the whole workspace, which was not timed again.
With `lto = "off"` and no line tables, the same two take 24 CPU-minutes and 1:55 on a quiet machine.

What thin LTO gains at run time has not been measured, so a figure of `release` cannot yet be compared with a published one.
