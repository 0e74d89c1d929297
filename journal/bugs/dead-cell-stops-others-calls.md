# A dead cell stopped the calls of living ones

Found by an AI model that tested the system and had not written it.

## How it showed

Two nodes of six died, and 3 of 12 cells lost their majority. About 30% of the 854 calls that committed afterwards were never sent.

## Cause

A node claims calls through 32 sessions of its own. Those in a dead cell were resumed for ever, and their claims came to hold all of a service's places.

## Fix

Such a session is never resumed. When it loses its connection or gets no answer it is dropped, and the task is sent again in a new one, up to eight times.
For that a claim is safe to repeat: it has a random number, and a repeat gets the same try. A report holds no place.

## What it cost

Calls wait for up to about 10 s, once, for each session in a dead cell. A dropped session is stored until it expires.

## Tests

`a_session_whose_cell_never_answers_is_given_up_and_its_tasks_are_told` fails with the fix taken out. In the case that first showed it, all 854 are now sent.

## Attempts to break it

An AI model that had not written the fix paused two nodes of six, so that 3 of 12 cells lost their majority, with a service that failed a third of the tries. In each of two runs, all 462 calls that committed meanwhile were sent during the pause, each under one key. In the first, 9 of all 762 calls did not show exactly one answer 25 s after the nodes went on, probably because pauses between tries reach a minute. The second run waited 70 s, and each had exactly one.

## It came back

An AI model that sorted the open bugs of 92b0118b ran the first case again: 3 of 12 cells were dead, and 223 of 854 calls were not sent until they returned. Nothing was lost.

Each step of a call replaces its timer, and an account listed its timers by name. So that an erasure finds a call which a build without tracking has tried again, d616a01f made every step look at `@timers/ACCOUNT`, in every build.
In a game that tracks no accounts that object does not exist, and its home is any cell: a quarter of them were dead. No test in the repository had the whole case, so nothing failed.

**Now an account lists the call itself,** whose name never changes, and the call knows whether it is listed. A try needs only the call and its timer, in any game. The list is needed when a listed call is made, and when it ends.

| option | why not |
|---|---|
| Look at the list only in a build that tracks accounts | It brings back the miss that d616a01f fixed |
| A flag alone, with the timers still listed | It cures only games without tracking. In the others each try still needs the list, which can move to another cell with its account. An erased account's call needs a tag whose home is any cell |
| Keep one name for all of a call's timers | The cell uses a timer up after its task. It would have to learn that a task can set its own timer again, and tell the old alarm from the new |

**What is left.** A call that format 7 or 8 stored does not say whether it is listed, so its first step after the upgrade looks at the list, once. So does the first step of a call from before tracking.
A call's *answer* is taken only when its account's usage, and any list that has it, can be reached. Until then the call is sent again under its key.

`dead_cells_hold_up_no_call_of_the_living_in_a_game_that_tracks_no_accounts` is the whole case, on six real nodes, and gave up after 120 s without the fix. Its twin for a game with tracking passed before too.
The five tests of `crates/api/tests/handlers/calls.rs` check which objects each step asks for, two of them on calls that 92b0118b stored. All five failed without the fix.

### The moment of the deaths

That test at first began its calls at the instant of the kill, where the original case waited 6 s, and demanded that all of them be sent. Without tracking it passed twice and failed once. In the runs that looked for the cause it passed 4 times of 4, and then failed 5 of 5, with five clusters on four cores.
In one of those runs, `inspect` showed such a call as `lent to cell 0`, a dead one whose third replica lived on. By reading, a leader that has just lost its majority still asks for loans, here for a step in one of the nodes' own sessions. That was not traced.

**So a call that is lent to a cell around the moment of its death waits for that cell,** like any object. The guarantees promise that others are not held up from 1.5 s after the loss.
That is a fault of the system, and the first test was right: such a call needs nothing of the dead cell. `Outside::send` picks the session for a claim or a report by the call's slot modulo 32, whichever cell that session is in.
If the step does not travel, the session's cell asks for the call, and the owner lends it to any cell that is not yet quiet. Then the call's own timer cannot have it. `a_call_is_tried_again_though_the_cell_of_the_session_that_claims_it_dies` showed that with two leaders and a stand-in for the handlers. Without the claim, its timer gets the call.

For a while the test demanded only that those calls be sent once the nodes were back. It is strict again, and also has 300 calls that are made when the dead cells have no leaders.

## A step runs in its call's cell

A job whose first object is a call never asks for that call, and never travels away from it: `leader/route/calls.rs`. It goes to the call's cell, which fetches whatever else the step needs.
So each new timer is made there too. Before, a claim left the timer in the session's cell, and the call then needed that cell until its next step.

| option | verdict |
|---|---|
| A session in each call's cell | Not built. A gateway cannot choose where a session opens, and sessions move |
| Never lend a call | An erasure takes several calls in one task |
| The step always takes its session along | Failed 1 run of 32. By reading: a step for a dead cell's call takes the session there, so all that wait in the session are sent again behind that same step, up to eight times. That run's logs fit this, and do not prove it |
| It never does | A want, a loan and one more commit for each step. On starved clusters the last call took up to 88 s |
| **It does if that cell has just been heard** | Chosen |

A log of every step showed a second fault in those starved clusters. A step waited 17 to 28 s in its session, and meanwhile the call fell due every few seconds. Each hint brought another claim, try and report, which made the wait longer.
**Now a node holds a call's hints while it is trying or reporting that call.** That also spares the service the repeats of a call whose answer cannot be taken yet.

**That was not all.** On a less starved machine the test then failed 2 times of 16. A trace of every loan (`--log info,placement=trace`) showed 919 calls *given* to other cells in four runs. The steps had tied the calls to the node's sessions,
and placement moved them along, now and then to a cell that had just lost its majority. We had read only the ways in which a call is asked for. So that may also have been the 1 failure of 32.
**Now placement is told of no call and of no call's timer** (`run/runner.rs`). The same trace then showed no call given or asked for. Only the test on real nodes covers this. It then passed 49 times of 49, with up to four clusters on three busy cores.

`a_call_is_tried_again_though_the_cell_of_the_session_that_claims_it_dies` failed before. `a_session_stays_free_for_other_calls_when_it_claims_one_whose_cell_is_dead` pins the last row.

**What is left.** A step that is caught in a session whose cell dies is sent again after 10 to 20 s.

## An erasure goes to the call

An erasure's step took up to 128 of its account's calls, and borrowed them. If its cell died then, they waited for that cell.

The rule that a step's call is its *first* object is gone: **any task that needs one call runs in that call's cell.** An erasure takes one call in each step, beside its timers. So it needs a task for each call, and no wait for any.

`a_call_is_tried_again_though_the_cell_of_an_erasure_that_needs_it_dies` was the expected failure, and has only a new name. `no_step_of_an_erasure_needs_two_calls` failed with five in one step.

### What is left

An operator's `mend`, `track-ids` or `track-accounts` may need many calls in one task, and then borrows them, like any objects. Those commands and `cancel` may also borrow a call's timer, whose key does not show what it is.
So does an erasure, for a call of format 8 that has had no step since the upgrade. `known_bug_a_call_is_tried_again_though_a_cell_dies_that_has_borrowed_it_with_others_for_an_operator` is expected to fail.

## The failure in CI was probably a port

CI gave only the test's name, and the order in which the tests ended. It failed about halfway through a program of 148 s, so none of its waits of 120 s had run out. We found two ways to fail that early.

- **The restart.** The gentler test restarted its two nodes, which had been dead for about 50 s. Only `Cluster::up` held a cluster's ports against other tests, and this test, like many, used `up_command`. With 32 clusters at once, about 400 of 22,768 ports are taken,
  so one of its six is hit in roughly one run of ten. With a script that took the ports by the same rule, it failed after 58 s: "n1 cannot start, because another program listens". The rig now holds the ports of every cluster before it stops anything.
- **The floor.** A tenth of the calls had to commit, each within 10 s. Usually 40% do. With seven clusters on three busy cores, 8 runs of 12 missed it before any node had died. That measured the machine. Now another round follows, and one of them must reach the floor.
