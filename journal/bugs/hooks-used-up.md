# hooks-used-up: a refusal by the runtime lost a hook for good

## How it showed

Twelve players logged out half way through a rolling upgrade that gave a type a new version. The older build ran their `on_leave`, which got
`outdated`. The sessions were deleted all the same, and with the example of `docs/game/hooks.md` none of the twelve could ever log in again.
`unsettled` and a ban did the same. An `on_login` that was refused so reached the client as the final `refused`. A build without the hook skipped it.

## Cause

`presence::run` took any rejection for the hook's answer, and the session took its step.

## Fix

The rule is that of [timers-used-up](timers-used-up.md). If the rejection is no verdict, the step is not taken. A request is answered `busy`, so the
gateway asks again and in the end says `unavailable`. An alarm is put off. The session is listed as stuck.

- After a logout the client may not stay to ask again. So the session becomes `Leaving`: it serves nothing, and its alarm runs `on_leave`.
- A session remembers which hooks the build had that logged it in. A build that lacks one of those refuses it as `outdated`.
- A hook can now be stuck for good, so `cancel --end-sessions` deletes its session.

The test kit does the same.

## What it cost

- While a hook is stuck, its player cannot log in or resume, and a logout gets the error `refused`.
- That holds for a hook that ran away itself, too. It does so again after each restart of a node, and three accounts of those bar the hook for all, for ten minutes each time.
  A client whose `on_login` runs away keeps trying, and so uses up its account's three offences by itself.
- A hook cannot simply be removed from a game, nor a game's first hooks be rolled back: sessions that logged in with them wait until an operator ends them. An empty function avoids that.
- `cancel --end-sessions` skips the session's `on_leave`.
- Stored sessions have a new state, and the set of their hooks at the end. Those of format 5 are still read. They name no hooks, so a build without a hook skips theirs as before.

## Tests

These failed without the fix:

- In the simulator, `a_logout_whose_hook_the_runtime_refuses_takes_effect_later_though_the_player_has_gone`, `a_login_and_a_resume_wait_while_the_runtime_refuses_their_hooks`,
  an earlier form of `a_drop_or_an_expiry_that_the_runtime_refuses_is_listed_and_runs_later`, and `timers_and_hooks_run_once_under_random_faults_and_refusals`.
- With a real process, an earlier form of `a_logout_whose_hook_is_barred_is_told_so_and_its_session_stays_until_an_operator_ends_it`.
- In the kit, `hooks_that_meet_a_wider_number_run_later_and_in_order` and `a_session_waits_for_a_build_that_has_the_hooks_with_which_it_logged_in`.

The review's cases were run again. The rolling upgrade on three real nodes loses none of the twelve, the hook that never settled runs once its bug is fixed, and the kit's case passes.

Its case with a ban failed at first, and passes unchanged since the fixes below.

`one_account_whose_logins_run_away_keeps_nobody_else_out` expected a barred login to end, and now waits for the account's three offences.

## Attempts to break it

Four bugs were found and fixed: [logout-never-answered](logout-never-answered.md), [sound-session-ended](sound-session-ended.md), [hidden-misfit](hidden-misfit.md) and
[runaways-go-first](runaways-go-first.md). All the review's tests of timers and hooks were then run unchanged, and pass.

The simulator's seeds with refusals have neither reshaping nor backups. So 1,668 seeds of those kinds were run once by hand, with 5, 20 or 60 in a hundred of the tries refused.
Hooks were put off nearly 30,000 times, and all passed: no timer or hook ran twice or was lost, and no task ran after a logout.
A session that is `Leaving` gets its `on_leave` in a restored world too: `a_logout_whose_hook_the_runtime_refuses_takes_effect_in_a_restored_world`.
