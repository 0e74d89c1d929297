# release-builds-wrap: a game in its own repository let sums wrap round

## How it showed

In a review of 4caf4877. The tutorial's `give` adds an amount that the player chooses. In the game's tests an overflow rejected the task, and in its release build the sum wrapped round.

## Cause

Cargo takes profiles only from the root of the workspace that it builds. Ours sets `overflow-checks`, and a game's does not. The tutorial said so in its last paragraph, and the Dockerfile did not set it.

## Fix

`#[task]` adds a function that makes a sum overflow, which is compiled with the task's own crate. `Game::main` calls each, and one in our own crate, before it does anything else.
If one returns, the program prints the lines to add to `Cargo.toml`, and fails. Ours stands for the game's crates that have no task, since a profile reaches all alike.
`panic = "abort"` is refused too: with it, any player could stop a node with an overflow. The Dockerfile sets the checks, and runs the program once.

An error at compile time would be better, and we found no sound way to get one.

| option | why not |
|---|---|
| `cfg(overflow_checks)` | Unstable in Rust 1.95 |
| A build script | Cargo does not tell it this setting, and it would see only our crate's |
| A constant that overflows | That fails the build when the checks are on, which is the wrong way round |
| The macro reads the compiler's command line | It would have to repeat rustc's defaults, and an editor runs macros in another process |
| A probe only in our crate | It passes with `[profile.release.package."*"]`, which checks every crate but the game's |

## What it cost

A release build that lacks the setting no longer starts, though the game may use `checked_add` throughout. Each start has one caught panic for each task, and a running task pays nothing.

## What is left

`as` still cuts a number short. A crate with no task, for which the game has turned the checks off by name, is not noticed.

## Tests

`make test-new-project` builds the tutorial's game with the checks off in its own crate only, and then in ours only. With the call in `main` taken out, the first went on to open its folder.
A real `--release` build was tried once each way too, and refused.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
The independent game was built with the checks off in its own crate only. It refused to start, and gave the lines to add.
