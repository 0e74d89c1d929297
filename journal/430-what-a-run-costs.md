# What a run costs, and a quarter of it gone

## The problem

[A leader is bound by instructions](340-the-beat-is-the-batch.md). Over half of them are in its lanes: reading requests, sessions, handlers, replies, and finding what has changed. We set out to halve those, for any game.

**We took off a quarter in `peak` and a third in the bank, and did not reach half.**

## Method

Callgrind, counting `Host::work` in the timed part, one run each, for each committed task:

    cells --scenario peak --players 4000 --cells 3 --warm-up 4 --seconds 2 --shrunk
    cells --bank uniform --players 2000 --rate 30000 --warm-up 6 --seconds 2

These have one lane. The build is `--release`, with no LTO. No time was measured, since the machine was crowded.

| instructions a task | `peak`: lanes and writes | `peak`: the whole leader | bank: a batch | bank: the whole leader |
|---|--:|--:|--:|--:|
| before, 396b0642 | 36,700 | 62,600 | 22,900 | 24,200 |
| the first step, alone on that commit | 27,000 | 52,900 | 15,800 | 17,100 |
| the second, with others' changes up to e9ba1479 | 25,200 | 45,500 | 15,600 | 16,400 |

Most of the last row is not this page's: placement had cut the crossings from 21% to 14%, and the replay had moved to the filing thread.

## What each change gained

The first step was one build. Each row is the difference in the functions that the change touched, with all that they call, rounded. What is left over is inlining, and moves of large structs.

| change | `peak` | bank |
|---|--:|--:|
| Dice are worked out when a handler first draws. Few do. The seed is the same | 1,630 | 2,460 |
| `Changes` is room that is used again, and fresh bytes go straight into it. An op is written field by field | 1,650 | 1,220 |
| A new value was measured for the cell's growth just before the comparison found its length | 770 | 30 |
| A run has one table of objects. An attempt had its own beside it, which is now made only for a sample or a lack | 690 | 410 |
| A task's name is found in a hash table. It was looked up in a tree three times | 750 | under 100 |
| A session is read and written field by field, and is no longer moved from function to function | 1,010 | 920 |
| So are a request's header and tasks | 700 | 700 |
| Keys and references: the kind is a constant where the key is built, and a number is parsed by hand | 600 | 250 |
| An object that is decoded already skips all that decoding needs | 310 | under 100 |
| A short reply is checked without counting its levels | 270 | 50 |

The second step:

| change | gain |
|---|---|
| The allocator's wrapper was a call of `LocalKey::with` that was not inlined. The cure is adf9c281 | 16 for each allocation, on every thread of a node. That is 290 in `peak` |
| A session's numbers are written on the stack | 140 |
| A timer stays decoded beside its bytes. An id's key and a quota are built without `format!` and serde | In the lanes, 1,900 for a task that sets a timer, and 2,000 for one with an id |
| **Lost:** a lookup by `raw_entry_v1`, in the hope that it would be inlined | 56 more in the bank. Not kept |
| **Lost:** dropping an attempt's entries in place | 29 more in the bank. Not kept |

## The roofline

We estimated each of these beforehand, and nearly all came out at twice the estimate. Safe Rust with overflow checks spends 10 instructions to push a byte, 100 to hash a key twice, and 110 to allocate and free.

| thousands, in `peak` after the first step | |
|--:|---|
| 5.5 | The game's own, by estimate: its handlers and its notes for the audit, clones of lists, serde for its replies, and decoding what has moved |
| 1.8 | Comparing. Two thirds are three kinds of list, which are walked to their ends |
| 3.5 | The rest of writing: deltas, ops, the cache, and freeing old values |
| 4.3 | Reading requests, prefetching, and the order |
| 3.4 | The session, and the response |
| 8.5 | `Tx`, keys, the runner, samples, and the reply's checks. A fifth of that is attempts in vain |

So the first two rows, 7,300, are the floor for these types, and the runtime's part fell from about 29,000 to 20,000. No one piece of what is left is over 1,000. What would take more:

- **Keep a session decoded,** and log only its new answer. That needs a new op.
- **Decode arguments once.** They are decoded for their references, and again for the handler. It is 900 in the bank and 500 in `peak`, and a box for each task would take back a third.
- **Run only the handler again in a turn.** A task that conflicts also decodes and encodes its session, its arguments and its response there, which is a third of a hot transfer's turn. This step made that turn 700 dearer by encoding the session at once, and 3,900 cheaper in all.

## Ids, inserts, deletes and timers

None is barred from a batch. [This patch](430-variants-of-a-transfer.patch) has a transfer do one of each besides, and forces four lanes, on one thread.
With `--bank uniform --players 1000 --rate 15000 --warm-up 3 --seconds 2`, in thousands of instructions:

| a transfer | all | in lanes | times a plain one |
|---|--:|--:|--:|
| plain, in one lane | 20.3 | | |
| plain | 20.8 | 14.8 | 1 |
| that inserts an object | 27.1 | 18.8 | 1.3 |
| that creates or deletes one, by turns | 26.0 | 18.0 | 1.3 |
| that sets a timer for an hour ahead | 35.3 | 24.7 | 1.7 |
| that sets one for half a second, with that timer's run | 45.2 | 32.4 | 2.2, for two tasks |
| **with a new id** | 55.4 | 30.2 | **2.7** |

**An id misses the aim of two.** Only the disk can say that it is new. So the task runs in vain, becomes a job, waits for the read, and runs again. The leader's own thread does four times as much for it as for a plain one.
The cure is to read ids while their requests wait for their beat, so that none becomes a job. It was not built.

Lanes cost 2% more instructions than one lane, and the leader installs three writes in about 500. So what lanes lose on real nodes is wake-ups and cold caches, and nothing here changes that.
One guess is untried: a gang wakes whichever thread has slept longest, where the last to work would have the warmest cache.

## One function, but three hosts

Tasks, timers, hooks, rules, remote reads and live queries all go through `Attempt::run`, on one `Host`. Two others stay:

- **A view** is shown the value that the owner has, even while that is lent, and runs outside any batch. A run may not read a lent object, so `Attempt` would need a second way to find one. That is more than the ten lines that it would replace.
- **The test kit** hides objects on purpose, to start a handler in each way that a cluster might. It has no books, and `Attempt` reads those.

## The same names for a second run

[The bug](bugs/snapshot-run-mints-other-names.md) was that a run which is thrown away took its minted names with it. We first thought of handing them from run to run, and then to the job.
That needs a list for each task of a request, in three places. The mint keeps them instead, so nothing else knows of it.
