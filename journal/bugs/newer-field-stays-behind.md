# `newer-field-stays-behind`: after a rollback, 1 gem became 1,000

The manual admitted that an unknown field stays with its object in a swap. An AI model that had not written that code ran the case on a real node.

## How it showed

Release 2 gave `Pack` a field `gems`. One player had 1 and another 1,000. Release 1 came back, and a task swapped the two packs. It committed. With release 2 again, each pack had the other's gems.

## Cause

An older build put the fields that it did not know back under the name where it had found them. That is right if a handler changes a value in place, and wrong if it moves it. The runtime sees only a `&mut`, and cannot tell which.

The same cause had two more forms. A copy, to another object, a collection or a timer, silently lacked the field. And a part with an unknown field inside was kept if its bytes had not changed, so two swords that looked alike were traded without their runes.

## Fix

A task that has read such a value may change nothing, unless the type has `#[object(keep_unknown_fields)]`. An unknown field further in takes `keep_unknown_fields(nested)`. [308](../308-newer-fields.md) has the reasons.
`check-release` asks for a new field to be dropped unless the older type has opted in.

## What it costs

A rollout that adds a field to a type which has not opted in now has tasks rejected as `outdated` on the old nodes, until they are gone.

## Tests

`crates/api/tests/handlers/newer_fields.rs`. Four of its seven failed before the fix, and the others are what must go on working.

## What is left

A type that opts in, and whose values are swapped all the same, has the old fault. That is the game's promise, and the runtime cannot check it.
