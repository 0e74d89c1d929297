# stuck-list-forgotten: `cancel --task` missed a timer that `stuck` had just listed

## How it showed

`a_scheduled_task_that_never_settles_is_shown_through_a_restart_until_it_is_cancelled` failed once, on a crowded machine. Two timers were listed, and a moment later `cancel --task` cancelled one, and succeeded.

## Cause

The list was only in the leader's memory. After a restart the leads go back to their places, one at a time, and a new leader listed nothing until it had tried each timer again.
The failed run's logs were gone, so that a lead moved just then is inferred, and the simulator shows the effect.

## Fix

A leader that hands over sends its list to its successor, and forgets it. If the handover comes to nothing, it takes the list back.

### After an election

After a crash or an election, or if that packet is lost, the list fills again only as the tasks are tried, within 35 s. Meanwhile `stuck` said that it had found nothing, and `cancel --task` cancelled a part, and both succeeded.
On three real nodes with twelve stuck timers, 2.5 s after one node was killed, they showed and cancelled eight. With the fix, `stuck` said that four were missing, and `cancel` waited 24 s and cancelled all twelve.

A new leader's books do say which alarms have been put off. It now names those of which it knows nothing yet, for a minute at most. `stuck` counts them, says that there may be more, and fails, as it does for a silent cell.
`cancel --task` waits up to 35 s for them. They are never shown or cancelled, since they may only have been late. No encoding has changed.

Somebody else then staged two gaps in the simulator. With alarms on sheets, 21 of 40 timers passed for all. With timers that had followed their slots to a new cell, whose leader then crashed, 5 of 40 did.
So a leader now also looks at its alarms when it hears of a new leader in another cell, once a second at most. And if a sheet is then due within 33 s, it says for that long that there may be more, whatever is on the sheet.
The two tests are named `a_list_of_stuck_tasks_does_not_pass_for_whole_…`, and each failed without its rule.

By reading, the list can still be short without saying so until that news has come, or if a stuck alarm is on a sheet that is being opened in another cell just then.

## What it cost

One new message between nodes, at a handover, if anything is stuck.

## Tests

`the_list_of_stuck_tasks_goes_with_the_lead` failed before the fix, and `a_leader_that_was_elected_after_a_crash_says_what_its_list_of_stuck_tasks_lacks` fails without the second. The test that first showed it is unchanged.

## Attempts to break it

**A handover that failed emptied the list.** If the successor never stood, the old leader went on in the same term, and listed nothing. It now takes its list back, but only in that term, in which nobody else can have cancelled anything.
`a_leader_whose_handover_comes_to_nothing_still_lists_its_stuck_tasks` failed before that.

The rest was only read.

- A timer can be listed after it was cancelled: if the list reaches the successor after the cancellation, or if a replica that kept a list leads later. The entry lapses a minute after its last try, and `cancel` says that there is no such timer, and succeeds.
- The list is not urgent, and the handover is. So a new leader may list too little for a moment.
- The message has at most 2,048 entries, each with 1 KiB of words and three short names: a few MB, where a link's queue takes 32 MiB.
