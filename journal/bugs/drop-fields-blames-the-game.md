# `drop-fields-blames-the-game`: a rollback did not start with backtraces on

**Fixed.** It was found by an AI model that tested the system and had not written the code.

## How it showed

With `RUST_BACKTRACE=1`, a node with `--drop-fields` stopped: "the game captured a backtrace before its node started".

## Cause

The check of the flag made an error for an earlier version of the kind, and discarded it. The standard library reads the variable once, at the first error, and the node turned backtraces off only later.

## Fix

The node turns them off before it checks any flag. It cost nothing.

## Test

`a_node_that_is_to_drop_a_field_starts_though_backtraces_are_on`.
