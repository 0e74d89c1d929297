# The eased modes of the simulator (15007195)

The author of five new modes eased them after early failures. An AI model that had not written them judged that by reading. [Three of the four have since been undone](#what-came-of-it). All three are in new modes, so no older test is weaker. None relaxes the history's checker. Each can hide a want of progress.

1. **The calm lifts the costs once the backlog is answered: mostly fair, but wider than its reason.** The reason, a handler that outlasts a deadline, holds only for `slow-handlers`. In `overloads`, the cells' return, the planner's settling, logouts, watchers, talk and the audit all run 20 to 120 times faster than the load did. So a livelock among timers, hooks or moves on slow cores would pass. Also, players have stopped before `await_answers`, which allows 100 s and takes `unavailable` for an answer. So it cannot see a world that fails to carry its usual load after a surge: only the two scenarios in `surges.rs` can. Better: lift only `slow_tasks`.
2. **The crowd does not watch: this can hide a real bug, and is the one to undo.** "Their watches would keep up the overload through the calm" describes an overload that feeds itself, which is what the mode is for. It may only be that renewals exceed a core that is 120 times slower, but nothing shows that. It matters more since e8928cc8: work that needs a lagging cell gets `busy`, so a lag that renewals keep up could refuse tasks for good. Better: let the crowd watch at a rate that the cells can carry at rest, and demand answers. One real soak with 100 watchers, two places and 14 faults was clean, but its work was not slow.
3. **Eight times the bandwidth with `+talk`: fair as sizing, but it steps around a real weakness.** A channel of 64 KB takes 0.64 s at 100 KB/s, so that load did not fit. But load stops in the calm, and a finite backlog should then drain. On real nodes with links of 30 Mbit/s and no fault, large reads made tasks `unavailable` within 2 s, and a timer had not run after 110 s. No mode covers that: `huge-objects` begins at 100 Mbit/s, and `slow-links` has no huge objects. Better: keep one of the failing seeds as an expected failure, and state the least bandwidth in the docs.

A fourth easing was not on the list: `reshapes_under_load = false` in all four modes with burdens. So none demands that a drain ends under load on a narrow link.

## What came of it

- The calm now lifts only `slow_tasks`.
- The crowd watches. That did show an overload that feeds itself: [recalls-for-watchers-swamp-a-borrower](bugs/recalls-for-watchers-swamp-a-borrower.md).
- `reshapes_under_load = false` had changed nothing, since only seeds with plots set it. Half of the burdened seeds that build on `reshaping` now do.
- The bandwidth with `+talk` is as it was.

In the first sweep, 2 of 187 seeds of `overloads` failed, and none of about 280 of the other three modes. The second failure, `overloads/90221508`, was the audit's own doing. Its crowd had played for 70 s, so each of the four auditors had thousands of lists to read, one after another.
One had had 3,281 answers when the 100 s were up. Where work takes time, there is now an auditor for every 500 lists, if that is more than four. The same lists are read, in the same time.
An AI model that had not written that change read it, and found it as strict: no list goes unread, and the time was only ever a bound on a stall.
