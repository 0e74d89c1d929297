# new-project-does-not-compile: the tutorial failed at its first build

## How it showed

On 4caf4877, `cargo build` in a new project failed inside `lsm-tree`, with `sfa::Error::TableOfContentsTooLarge` not covered.

## Cause

The store pins `lsm-tree` 3.1.10, which accepts any 1.0 of `sfa`. Version 1.0.1 added a variant to an error. Our lock file held 1.0.0, and every test used our lock file. A game's project does not.

## Fix

The store pins `sfa` too. The crates also could not be packaged: their path dependencies had no versions, and the console's files lay outside their crate. That crate now has a link to them.

## What it cost

A game cannot use another 1.x of `sfa`. `make test` can now fail with no change of ours, when somebody publishes a crate that breaks a new project. That is what it is for.

## Tests

`make test-new-project` runs the tutorial's own commands outside the checkout, with no lock file, and plays on three nodes. It takes Unzoned from a git URL, and then from packaged crates.
The builds share one target folder, so the other crates are compiled once.
