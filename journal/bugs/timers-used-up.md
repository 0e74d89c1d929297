# timers-used-up: a refusal by the runtime deleted a timer that had never run

## How it showed

A review of fc20509 lost confirmed timers in four ways, none with a fault:

- Three runaways of a task barred it for ten minutes. Every timer of that task that fell due meanwhile, anybody's, was deleted.
- In a rolling upgrade, a timer fell to the older build and met a new variant or a wider number. That is `wrong_type`, and it was deleted.
- A debtor filled his quota of timers. The task that was to collect his debt got `over_quota`, and was deleted.
- `outdated` was spared, but only for a day, and never for a periodic timer.

## Cause

Any rejection counted as the timer's run. There were two exceptions, each with its own mechanism: `unsettled` left the timer alone, and
`outdated` rewrote it with a later time.

## Fix

One rule replaces both. `Rejection::is_verdict` says whether a rejection is the handler's own answer, and only that uses a timer up. For
any other, the timer stays as it is, is listed as stuck, and its alarm is put off at once, so that it holds no place among those that are ringing.
A periodic timer keeps its time, and so makes up its runs. The test kit uses the same function.

Every code was considered. `rejected`, a game's own codes, `not_found`, `already_exists` and `panicked` are verdicts. `too_large` and `bad_value` are not:
the handler may have returned `Ok`, and a player who fills an object could otherwise dodge a timer. Nor is `runaway`, even for the very call that ran away, since a slow machine
can convict a sound handler, and a ban covers every call with the same arguments and caller.

The log's lines about rejected and stuck tasks now escape their reasons, and the first is throttled. A player's newline could forge a line there.

## What it cost

- A timer that can never run stays until an operator cancels it, counts against its account's quota, and is tried about twice a minute.
- A timer whose handler really does loop runs away again after each restart of a node, until the game is mended or the timer is cancelled.
- The rule goes by the code. A handler that hides the runtime's error can still use its timer up: [hidden-misfit](hidden-misfit.md) says when. A game's own `reject!` with one of the runtime's codes leaves its timer stuck, and its login `unavailable`.
- A debtor who keeps his quota full delays the collection for as long as he does so. Scheduled tasks are still held to the quota, or one that sets two timers would have no bound.
- Timers no longer have `first_try_ms`. One that was stored with it is still read.

## Tests

These failed without the fix:

- `timers_that_the_runtime_refuses_are_listed_keep_their_place_in_the_quota_and_run_later`, in the simulator.
- `timers_and_hooks_run_once_under_random_faults_and_refusals`. Seeds from 400,000,000,000 refuse timers and hooks at random.
- `timers_outlive_a_ban_on_their_task` and `a_scheduled_tasks_rejection_puts_no_line_of_a_players_in_the_log`, with a real process.
- The three tests of timers in the kit's `stuck.rs`.

`an_outdated_timer_is_put_off_for_a_day_and_no_other_at_all` demanded the bug, and is gone.

The review's five cases were run again and pass: two with bans and the debt on real processes, and the variant and the wider number in the kit.

## Attempts to break it

Three bugs were found and fixed: [hidden-misfit](hidden-misfit.md), [runaways-go-first](runaways-go-first.md) and [stuck-list-crowded](stuck-list-crowded.md).

- One account left 100,000 timers stuck on a real node, for 150 s. Another account's timers ran within 0.1 s each time, and the log grew by under 1 KB.
- A cell with 200 stuck timers, most of them on sheets, retires, and each then runs once: `a_cell_retires_while_its_timers_are_stuck_and_each_runs_once_afterwards`.
- A code cannot be forged to repeat work. Codes are static strings of the game's, and a rejection changes nothing. That is from reading.
- Also from reading: while a looping timer has copies with other arguments, three more of them run away every ten minutes, until they are cancelled or the game is mended.
