# One way to run a handler

## The problem

The leader had six calls of `Logic::run` and four `Host`s. A session's order and answers were written twice, once for jobs and once for lanes, and so was what placement is told after a task.
The lanes' copy knew only plain tasks. Whatever had an id, minted a name, deleted an object or set a timer was left to the leader's own thread, and so were timers, hooks, logins and visitors.
An auction house does little else, and got one thread. Any gain for crossings would have had to be made in both copies.

## First, only moves

`tasks/dispatch.rs` decided admission, routing and attempts. It was cut into `gate/`, `route/`, `run/` and `batch/`. 24 seeds of three modes took the same steps and reached the same paths before and after.
We forgot the test of the leader's layers, which named the old folders, and failed for four minutes.

## The design

A run changes nothing. `Work::run` looks at a `Scene`, and notes two things:

- **Uses:** each object that it has read or written, with the new value. A session, an id and a quota are objects like any other.
- **Deeds:** all else, such as answers, alarms, counts and samples for placement.

A lane takes its turn as before, and the leader then installs the writes and carries out the deeds, lane by lane **in the order of their turns.** A lane that is alone skips the run on the snapshot, and leaves the encoding to the leader,
so that a hot object's writes are still held from batch to batch.

| question | answer | what else we thought of |
|---|---|---|
| A job is parked while a lane runs it, and may be run twice. Who changes it? | Nobody. The run returns what it has found out (`Go`), and the leader applies that | Lending the job to the lane. A second run would then have to undo the first one's notes |
| A minted name has no place in the cache | It is *born* in the batch's order, where later turns find it | Leaving it missing until the next batch. Each split of a tree would have sent the next insert round as a job, and counted towards its reserving the root |
| Somebody has guessed a minted name, and relies on its absence | The write looks for a row, and marks it | Skipping such names in the mint, which would not cover a name from an earlier attempt |
| A run may count as the batch's first, but its deeds come last | It may not if its session or timer has been written | Sorting deeds by the serial order |
| A timer is set and cancelled in one batch. Its alarm is not in the books yet | `Txn::has_alarm` counts a timer that the batch has written | Nothing: without it the account was charged for a dead alarm |
| Encoding a session would lengthen the turn | The lane keeps it decoded, and encodes it after its turn | |
| Visitors' letters must be taken in order | Those that follow each other in one mail run in one lane, and then get their `Host` ops. Any other letter ends the run | Taking the loans at once, and a new op that returns them together. It needs no hosting at all, but logs each key three times. Not built |
| A new leader's objects are in the standby, which lanes cannot touch | While the leader keeps finding objects there, it looks through each batch first | |

Views still have a `Host` of their own, of ten lines, and so has the test kit. Visitors and remote reads do not yet share a batch with other work, or get several lanes.

## What went wrong on the way

- **A request stayed behind for good.** The leader looked for sessions that had moved on only if some job was already behind one. But a request can fall behind in the very batch in which its predecessor runs. An old test caught it.
- **The marks outlived their counter** in tests that give one cache a second scheduler. The counter now lives with the marks.
- **The planted bug `cut-before-writes` was no longer caught.** Writes are held only between batches of one lane, and its scenario's leader nearly always had several. It now plays both ways.
- **A batch for each visitor** cost a fifth more than the old serial path on `boss`: 50 µs a task against 41. Batching a mail's visitors, and writing by place instead of by key, brought that within the noise.

## What it costs

**One lane is dearer than the old serial path,** which the design was meant to avoid. `cells --scenario peak --players 3000 --cells 6 --seconds 3` under callgrind, counting the leaders' work and inputs from the start of seeding:
11.34 billion instructions before, and 12.38 after, or 9% more. It made 110,000 batches for 185,000 runs, so most batches there have one run. Times on the crowded machine, two runs each of `cells --seconds 4`, in µs a task:

| | before | after |
|---|--:|--:|
| `--scenario peak --players 8000 --cells 1` | 10.8, 10.8 | 10.6, 12.4 |
| `--scenario peak --players 8000 --cells 6` | 33.8, 33.8 | 40.4, 41.9 |
| `--scenario boss --players 5000 --cells 6` | 42.7, 49.4 | 47.6, 50.4 |
| `--bank hot --rate 200000` | 7.1, 7.3 | 7.0, 7.6 |

That benchmark has one thread, so it shows none of the gain. By the same profile, these would win it back:

| share of the instructions | what | cure |
|--:|---|---|
| 4% | Each run spells its arguments afresh and hashes them, for dice that most tasks never throw | Let the host derive the seed when it is first asked for |
| 27% | Jobs and visitors in batches of one or two, with their handlers | Run all of a beat's ready jobs in one lane |
| 6%, and 4% more in `get` and `find` | `Objects::tenure`, and looks at the books' claims | One table, with the right in the row |
| 9% | Taking up a job that lacks an object, after its attempt in vain | Route by the arguments first |

## On real nodes

`bench/spread.py SCENARIO --warm-up 10 --seconds 15`, on a quiet machine of 32 cores. 92b0118b and 93d7829f ran in turn, three times each, both built with `lto = "off"`. Each figure is the median, before and after.

| scenario | players | committed a second | p50, ms | p99, ms | CPU µs a task |
|---|--:|--:|--:|--:|--:|
| `packed` | 20,000 | 100,070, 100,116 | 19.7, 19.5 | 31.7, 30.6 | 86, 87 |
| `peak` | 10,000 | 50,004, 50,005 | 15.0, 15.1 | 38.3, 38.7 | 183, 183 |
| `boss` | 10,000 | 74,866, **71,167** | 44.3, 50.5 | overloaded | 158, **172** |

**`boss` is worse in all three pairs,** and the ranges of its throughput and its CPU do not overlap. Both builds are offered 79,000 a second there, and refuse some. One later run fell to 58,430, and it had also waited longest for its host.
The two commits differ in 450 files, so this does not single out the lanes. But `boss` is mostly visitors, and the 9% is what callgrind found. The audit passed in all 18 runs.
