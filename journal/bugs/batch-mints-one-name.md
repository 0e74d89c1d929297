# `batch-mints-one-name`: in a batch, every insert was given the same name

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

On one busy node, a handler made two maps, and tried another code on `already_exists`. It was barred as a runaway. A handler that used `expect` logged a panic.

## Cause

A batch cannot mint. Its host gave the handler `KIND/~0.` each time, let it go on, and threw the run away afterwards. So a second insert met the first.

A task that travelled to another cell also lost the names that it had been given.

## Fix

All names now come from `cell/src/leader/tasks/attempt.rs`. An attempt that cannot mint gets placeholders, which all differ, and which no object ever has. It is thrown away as before.

A task takes its names along when it travels, with a loan of each key.

## What is left

A handler can still see other names in an attempt that is thrown away than in the one that commits: placeholders, or names from before `busy` or a second journey. Only a side effect of its own could show that.

We looked for harm in that, by reading, and found none. Nothing of such an attempt is stored or answered, and dice do not depend on names. A game could see a bias only if it took its chance from a minted name, which is a counter.
So names are not derived from the task, as dice are. A name says which cell holds its object, and one that was the same in every cell would make most inserts wait for another.

## What it cost

A task that mints and then travels carries one more loan for each name. The new object rests in the cell where the task began.

## Tests

In `crates/cell/src/leader/tasks/scenes/dice.rs`. These failed before the fix:

- `a_task_in_a_batch_is_given_no_name_twice`
- `a_task_that_travels_keeps_the_name_that_it_was_given`

In the case that showed it, all 50 tasks now commit, with no runaway.

## Attempts to break it

An AI model that had not written the fix reports this.

Another tester reran the case, and all 50 tasks committed with no runaway. On three nodes, 180 tasks that each inserted twice all committed. A checked load that includes inserts had 54,028 commits under three faults, and no wrong answer.
