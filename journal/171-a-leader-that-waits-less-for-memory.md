# A leader that waits less for memory

**The problem.** A cell ran 90,000 transfers a second, and its profile was flat. A cluster's figures vary too much to show small gains, so we wrote [bench/cells](../bench/cells/README.md), which times only the cells' own work.

On this machine a miss of the second-level cache costs 150 to 210 ns, at any size from 8 MB. The third level gives nothing. An atomic costs 7 ns, and a look at the clock 28. One object was seven misses in a row: two for the index, three for its entry, and two for its value.
So the roofline of a task is its misses, and the cure is to make fewer, and to make them at the same time.

## What each step gained

Microseconds of the cells' threads for each task. One run each, on a busy machine, without LTO. Runs of one build differed by up to a quarter, so only the first and the third step are beyond doubt.

| step | transfer | sixteen in a request | the same, hot | `peak`, one cell | six cells | `boss`, six cells |
|---|--:|--:|--:|--:|--:|--:|
| before | 8.3 | 5.9 | 7.3 | 12.6 | 30.5 | 42.0 |
| 1. prefetched batches, and less work | 4.1 | 2.8 | 3.3 | 7.3 | 19.4 | 32.4 |
| 2. filing on another thread | 3.7 | 2.4 | 3.1 | 7.0 | 20.0 | 28.2 |
| 3. keys of whole words, fewer atomics, sampled placement | 2.7 | 2.0 | 2.3 | 5.8 | 18.0 | 31.1 |
| 4. a key carries its secret hash | 3.4 | 2.3 | 2.4 | 7.0 | 14.9 | 33.9 |

The parts of steps 1 and 3 were not timed alone. Their shares of the profile before each are given where we have them.

1. Requests stay in their buffers, and 32 tasks at a time are decoded. Their sessions, the objects in their arguments and their callers' own objects are prefetched stage by stage. Recent positions in the cache are remembered, which made handles needless.
   A session keeps its answers encoded, and a reply is encoded when it is made. Writes and their replay allocate nothing. A hot object is logged twice for each entry: 124 log bytes a transfer became 89.
2. Replay was 11 to 14% of the thread. Packets are also sent from another thread, once the leader's is half busy. That was not timed.
3. A key's one-byte tag made each copy stall on store forwarding. A write guard holds its value outside an `Arc`. Placement was 13 to 17% of a transfer, and looks at one task in two to eight.
4. No gain that stands out of the noise. Hashing was 3 to 5% of a profile with many loans.

## What was wrong, or was not built

- **Holding every write until the seal.** By estimate it loses: both versions leave the cache, and the frees come in a burst that overflows the allocator's. So an object's first write is logged at once.
- **One rule in place of two.** The plan had one rule for cuts and one for loans. "No op overtakes a held write" covers both. The planted bug is `cut-before-writes`.
- **Late filing gave a wrong answer.** It relies on the leader's cache having whatever is not filed. A restore's objects go past the cache, and the simulator read them as absent in 7 of 400 seeds. Nothing is now filed late until the world has begun.
- **A visit in one letter is not built.** The books were 24% of a profile of visits, of which one op at the host might save half. The rest is spread over dozens of functions. [Staying in one cell](173-staying-in-one-cell.md) promised more on one machine. A world of many cells still needs it.
