# `batch-rolls-again`: a drop of 10% came 1% of the time

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

On one busy node, 40,000 tasks each inserted a sword with a chance of one in ten. About 400 did.

## Cause

Each run in a batch drew a new seed. A run that inserts is thrown away, and becomes a job, which drew another. So losses stood, and wins were rolled again. The same held for any branch that a batch cannot finish, for a run after a conflict, and for a timer that was put off.

## Fix

No seed is drawn or kept any more. `cell/src/leader/tasks/dice.rs` derives it, for every way of running a handler, by a keyed hash of which task it is:

| task | anchor | number |
|---|---|---|
| a player's or an operator's | its session | its `seq` |
| a scheduled one | its timer | its due time |
| a hook | its session | the session's epoch |
| a watch's rules | the session | when the gateway asked |
| `on_new_world` | `$world` | how often this leader has seen it rejected |

The name and the arguments are hashed too, or after `busy` a player could put another task on the same dice. A task's id is not its identity here: a rejection does not use an id up, so a player could look at a roll and then keep it.

The key is the world's secret, which a restored world has afresh. So the idempotency keys of outside calls, which use the seed, differ from those of the lost history.

## What it cost

Each attempt hashes its arguments with SipHash-1-3, which was not measured. Whoever learns the secret can foresee rolls. A timer that the runtime refuses because of what it rolled stays stuck, where it used to get through on another roll.

## Tests

In `crates/cell/src/leader/tasks/scenes/dice.rs`. These failed before the fix:

- `a_task_has_the_same_dice_under_any_leader_alone_or_in_a_batch`
- `a_timer_that_is_put_off_keeps_its_dice_and_its_next_run_has_others`
- `no_other_task_and_no_other_world_has_a_tasks_dice`

The case that showed it now has 3,973 drops in 40,000, with 36,147 tasks in batches.

## Attempts to break it

An AI model that had not written the fix reports this.

Another tester ran 40,000 tasks with a chance of 10% on three nodes, where a win set a timer. There were 3,942 wins, with 34,688 tasks in batches, which is within chance.
