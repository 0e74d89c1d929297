# `numbered-objects-starve`: tasks that named an object after a counter were rejected

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

On one healthy node, 3,000 players each added one to a counter and created the object with that number. Up to 70% were rejected as `unavailable`, some as `unsettled`, and a bystander waited up to 5 s.

## Cause

Each task waited for the disk to say that its name was free, and by then another had taken the number. So all came to reserve the counter. Whenever one of them was looked at, it woke every younger one. After 250 ms each gave up its place, and began again. Tasks that a gateway had sent in one instant never held each other back at all.

## Fix

Writers now wait in line behind a reservation (`cell/src/leader/tasks/waiting.rs`).

- They are woken only when it has really ended, and only as far as the next that has one.
- Of the jobs of one age, only one reserves an object, and it holds the others back.
- A request that has been in line for 250 ms, or finds a quarter of `--max-waiting` before it, is told `busy`. A timer keeps its place.
- A job in line takes none of the places for gathering objects.
- A task is not `unsettled` for attempts that other writers have spoilt, if it asks for the same when nothing has changed.

## Wrong guesses

In `crates/cell/src/leader/tasks/scenes/lines.rs`. These failed before the fix:

- `tasks_that_create_numbered_objects_all_commit_after_a_few_attempts_each`
- `tasks_that_create_numbered_objects_take_turns_though_all_were_sent_in_one_instant`

`two_jobs_that_reserve_one_object_do_not_keep_waking_each_other` expected the younger job to be woken once in vain. It now expects that it is woken only when the older has ended.

In the case that showed it, all 3,000 now commit in 2.6 s, and a bystander waits up to 0.3 s.

## What it cost

With the line alone, 3 of 3,000 were still `unsettled`, which brought the last rule. We take it that older tasks kept arriving, and took their numbers.

## Tests

A task behind a reservation may get `busy` where it used to wait for up to 5 s. Such tasks still take one read from disk each, one after another.

## Attempts to break it

An AI model that had not written the fix reports this.

Another tester had 600 timers and 300 players' tasks take numbers from one counter on three nodes, and then 3,000 timers at once. None was rejected, and the counter was exact, within 6 s for the 3,000. But timers were turned out of the full line, where they should keep their place, and ran when their alarms rang again.
