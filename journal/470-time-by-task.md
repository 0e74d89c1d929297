# 470. Time by task

## The problem

One player sent a task that computed for over 100 ms, twice a second. `top` listed twelve of its victims, with harmless objects that they had "waited for", and not the culprit.
A task's time ended at a clock that was read before its handler ran, and nothing added up handlers' times. Most objects that were named were `@node/~…`, of no known collection.

## Which tasks are timed

Placement already times a sample, which is one task in 16 under load.

| option | what it comes to |
|---|---|
| Time every task | Two readings of the clock and a note for the leader, for each. Not built: a small task takes a few microseconds in all |
| Use placement's sample alone | Free, and right on average. But a handler that stalls the cell once is seen one time in 16 |
| Use the clock that a lane reads between requests | A request may have several tasks, so it would again blame victims |
| **The sample for common names, and every run of the others** | Built. A name is common from its 128th run until the diary's page is turned, a second later |

A task looks at three bytes of its name and one bit of 512. Beyond that, a cell notes up to 128 more tasks a second for each name. The cost was not counted.
A rare name that shares its bit with a common one is only sampled. With ten common names that is about one in 50.

An attempt that lacks an object counts too, or a handler that computes first and reads later would show half its time. Runs that a parallel batch throws away do not count.

## Why a task was slow

The diary keeps the last 32 runs of over 5 ms. If those cover half of a task's wait, it was *behind* the longest of them, and the objects that it also lacked are not shown.

## The name of a collection

| option | why not |
|---|---|
| Take the root that the task touched last | A task with several indexes descends all of them before it fetches their leaves, so the name would often be wrong |
| Have sampled tasks tell the cell | The owner lists what it has lent, and only the borrower would know its name. An export would still have none |
| Put it in the key | References store only a name, and every key in every packet would be longer |
| **The node stores its root's key** | Built. It costs about 20 bytes a node, and shows in the inspector and in an export too |

## The console

The rest of what an operator had tripped on is mended: dead nodes come first and by name, all troubles can be opened, an object that does not exist says only that, the inspector leaves the search box free and takes the keyboard,
closing it adds no history, the list has a page back, and the badge has a contrast of 4.5 to 1. Each has a test in Chromium. Firefox and Safari have not been tried.

A further panel made 400 nodes take more than two screens, which a test noticed. The lists now start with five rows.
