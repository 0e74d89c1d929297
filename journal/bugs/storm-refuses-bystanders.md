# `storm-refuses-bystanders`: a storm of slow tasks on one object had other players refused

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

On three nodes, 200 players stormed one object with a handler of 3 ms. 200 others, who wrote only their own objects, got 3,100 to 4,500 `busy` for 23,000 tasks.

## Cause

- Only tasks that come straight from a gateway were sorted into a crowd. Those from other cells went before all arrivals, until the cell was so far behind that it refused everybody.
- The object moved about once a second, and each new cell began with a burst of visitors. Placement counts tasks, so it took the object for a small part of a busy cell's load, and gave it away.
- An object counted as hot from 220 uses a second, which one with slow tasks cannot reach.

## Fix

A job that has gathered a hot object is refused once the cell is 75 ms behind, if hot objects are to blame. That is half the delay at which everybody is. An object whose slow tasks take two thirds of all tasks' time is not given away, unless its cell retires. One that takes a twentieth of the thread weighs as hot, however few its uses.

The first of these rules is gone since visitors [have a queue and credits of their own](../350-credits-between-cells.md). Its test passes without it.

## Wrong guesses

We first took it that the object was drawn away for being too light. Weighing it by time alone left 2,991 refusals. Refusing its visitors left 514, and a trace then showed that no job had asked for it.

## What it cost

Such an object stays in a cell that placement would rather see at rest, for as long as it has most of that cell's work.

## Tests

In `crates/cell/src/leader/tasks/crowds/tests.rs`. These failed before the fix:

- `a_storm_of_visitors_has_no_bystander_refused`
- `an_object_whose_tasks_are_few_and_slow_is_hot_to_other_cells_too`

In the case that showed it, bystanders now get 12 `busy` for 24,435 tasks, on a busy machine.
