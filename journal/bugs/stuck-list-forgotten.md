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

Another AI model then staged two gaps in the simulator. With alarms on sheets, 21 of 40 timers passed for all. With timers that had followed their slots to a new cell, whose leader then crashed, 5 of 40 did.
The first cure was for a leader to look at its alarms again whenever it heard of a new leader in another cell. The two tests are named `a_list_of_stuck_tasks_does_not_pass_for_whole_…`, and each failed without its rule.

### Without news

That cure rested on the news. With the news held back, none of 40 stuck timers was listed, and the list passed for whole. So it did, with no election at all, when the cell that had listed them was retired.

Now no cell needs to hear of another's election. Every leader always names the alarms that it has put off and does not list, and its first sheet. For a minute after it took office, or saw a cell closing, it also says that a list may have been lost.
`stuck` puts the answers together (`Stuck::count_missing`). After such a loss it counts each alarm that nobody lists, and each sheet that is due within 33 s of the loss.
If it finds none it asks once more, since a sheet may have been opened in another cell between two answers.

A list can still be short for a moment if its cell's leader is lost just as a retiring cell's alarms are in the mail, and so in nobody's books. That was only read.

## What it cost

One new message between nodes, at a handover, if anything is stuck.

An answer to `stuck` has an entry for each alarm that has been put off. For a minute after a change of leader the command asks twice, and also doubts alarms that have become late since.
The `stuck` of an earlier build takes all of these entries for missing tasks, and says that there may be more.

## Tests

`the_list_of_stuck_tasks_goes_with_the_lead` failed before the fix, and `a_leader_that_was_elected_after_a_crash_says_what_its_list_of_stuck_tasks_lacks` fails without the second. The test that first showed it is unchanged.

`a_list_of_stuck_tasks_does_not_pass_for_whole_before_other_cells_have_heard_of_an_election` and `…_when_the_cell_that_kept_it_has_retired` failed before their fixes. The second round of asking has only a unit test, in `cli/stuck.rs`.

## Attempts to break it

**A handover that failed emptied the list.** If the successor never stood, the old leader went on in the same term, and listed nothing. It now takes its list back, but only in that term, in which nobody else can have cancelled anything.
`a_leader_whose_handover_comes_to_nothing_still_lists_its_stuck_tasks` failed before that.

The rest was only read.

- A timer can be listed after it was cancelled: if the list reaches the successor after the cancellation, or if a replica that kept a list leads later. The entry lapses a minute after its last try, and `cancel` says that there is no such timer, and succeeds.
- The list is not urgent, and the handover is. So a new leader may list too little for a moment.
- The message has at most 2,048 entries, each with 1 KiB of words and three short names: a few MB, where a link's queue takes 32 MiB.

Another AI model tried the cure without news on real nodes with twelve stuck timers: through `cluster add` and a drain, with 20,000 distant timers, and beside a node of the build before, with a kill of each kind of node.
`stuck` listed all twelve or said that there may be more, which it did only after the kills. `cancel --task` cancelled all twelve. The `$loss` entry was not in `stuck`, `top stuck`, `/status` or `/metrics`.
With the distant timers, the earlier build's `stuck` failed every time. Two things were only read:

- While builds are mixed, a new leader of the earlier one reports no loss. So timers that its cell had listed, and whose alarms are with a leader of this build, can be missing without a word for 35 s.
- Within a minute of a change of leader, a timer that is cancelled before anybody has asked for the list can count as missing until its alarm in another cell next rings.
