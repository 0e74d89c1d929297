# A call to an outside service is an object with a timer

## The problem

To verify a purchase, a trial game needed three tasks, a map, and a separate worker whose token could run every operator's task.

## Options

Only the last was built.

| option | why not |
|---|---|
| A new output of the cell, released at the commit | The fastest, by two commits. But it needs a new input too, and its own recovery after a failover, in the code that must stay smallest. |
| A queue that every node polls | One hot object, and work for 1,000 nodes while nothing happens. |
| An async function of the game's, run after the commit | The runtime could not hold it to the listed hosts. |
| The timer's handler sends the request | Wrong. A leader runs ahead of its commit, so the timer can fire for a task that is later undone. |
| **The timer gives its node a hint, and the node claims the call by a task** | Chosen. The claim's reply waits for a commit, as every reply does. A lost hint or a dead node costs only time, since the timer is always set again. The cell is unchanged. |

The node sends claims and reports through a gateway of its own, in memory, so it needs no token or certificate. A request names a service and not a URL, so a restored backup
in a test world calls that world's services, and no secret is stored. The answer travels in its timer's arguments, so nothing is left behind if the game's task rejects it.

## What went wrong

The first flaky service in the tests failed each try with a chance of one half. One call in 210 failed eleven times, and its pauses passed the test's two minutes. That happens in about one run of ten. The service
now fails every call four times, once in each way. The lesson holds for real services: one that fails half of the time makes a few players wait for minutes.

## What it costs

One purchase took 12 to 16 ms on two shared cores, and a burst ran at 1,100 to 2,300 a second. That is far below a provider's own latency, so we did not try to save the two commits.
