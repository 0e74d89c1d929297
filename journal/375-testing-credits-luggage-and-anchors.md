# Credits, luggage and warm followers, tested independently

A model that wrote none of these changes read some of them, and ran debug programs on three cores of a machine whose load average was 50 to 310.
It found no wrong answer. Most of its time went to [its own fix of outside calls](bugs/dead-cell-stops-others-calls.md#a-step-runs-in-its-calls-cell), so this test is thin.

## Runs

| what | on | result |
|---|---|---|
| All of `unzoned-e2e cluster`, six at a time | 87146e54 | 264 passed. The three tests of buckets could not start, since MinIO was not on the path |
| 178 new seeds of all modes | 87146e54 | None failed |
| `chaos run`, seed 3751, 120 s, 34 faults | a933a80d | Passed. 17,686 list tasks and 57,243 of Tidefall committed |
| `chaos run`, seed 3752, 60 s, 10 faults with a killed majority | 7f2f9680 | Passed. 4,827 and 32,822 committed |
| The two tests of calls beside dead cells | just before 7f2f9680 was merged, and on it | 40 of 40, and 9 of 9 |

Both runs of `chaos` had kills, pauses, partitions, and empty and old disks, and judged what players sent and got against the five promises.
The first has credits, luggage and the first form of warm followers. Only the second has anchors, warm objects in the cache's rows, and the rule for sick machines.

In the second, the last answers and reads took 169 s, and a quarter of the tasks were `unavailable`. Two other clusters and a build shared its cores. That run was not traced, but [a later one](480-testing-cuts-indexes-and-live-queries.md#why-chaos-can-take-minutes-to-finish) was.

## Only read

Credits and the queue of asks, luggage and `ReturnTogether`, `is_sole`, the first form of warm followers, the planner's room and relapses, and the end of a needless snapshot. We found nothing.
Of the new placement we read only what it can give away.

Not read, and not tried: the store's foundings, indexes, backups that follow, and the node's sockets. `bench/spread.py` was not run, nor was any release build.

## Changed tests

| test | verdict |
|---|---|
| Two scenes of places for watches, deleted | Sound. They tested admission control, which is gone |
| A windowful of tasks for a hot object | As strict: 32 still set out, and the rest pin nothing. They are now refused after 800 ms, and not 300, as the rule has changed |
| Tasks that wait for a silent node | Its setting went from 8 places in all to 4 credits for each cell. The assertion is the same |
| The planted `SkipFloor` | **Wider.** A failure of durability now counts as noticing it too. The bug must still be caught |
| The auction beside a full cell | As strict. What now holds is a plain test on 3 seeds, and the rest is still an expected failure on 12 |
| A busy cell finds idle ones | **Its workload changed:** a task now counts as 1 ms, since placement goes by time. It has no fault. Nothing shows that it would pass with the default |
| A load that needs three cells | It counts cells that work, and not cells that have load. It is still an expected failure |
| The upgrade's verdicts | Stricter. Two wrong refusals have left the list of those that are allowed |
