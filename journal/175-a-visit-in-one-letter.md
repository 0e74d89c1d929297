# A visit in one letter

**The problem.** A hit on another cell's boss lends a session, a player and a ship. That was fourteen ops of lending, and the boss's thread was full at about 25,000 hits a second.

| design | outcome |
|---|---|
| The host's books get a state for visits that wait, so that batches can run them | Not built. Backups, farewells and new leaders would all have to know it |
| Mail waits for a batch, and letters are taken afterwards | Not built. The batch and all the letters would have to share one entry |
| **The visitor runs while its letter is being taken** | Chosen. It uses the usual path of a job, so ids, timers and rejections need nothing new |

Home logs `LendTogether`. The host holds the values off the books while the task runs, and then logs one op, `Host`, which takes the letter and posts the changes. Home logs their return. Whatever must stay, such as the last bidder, becomes an ordinary loan in the same op.
A letter that is sent again comes without its visitor, and goes straight back.

Each new op is a run of the old ones within one entry, and the books expand the new letters before they read them. So the model, which may stop between any two of the old ops, was not changed. A test compares the two ways for each number of loans that stay.
The planted bug is `forget-visitors-writes`.

## What it gained

[The cells' benchmark](../bench/cells/README.md), with six cells. The two builds shared one core, so that they shared its noise. One run each.

| | all cells' time | the busiest cell's | log bytes |
|---|--:|--:|--:|
| `boss`, 5,000 players | −4% | −12% | −5% |
| `auction`, 5,000 players | −1% | −3% | −2% |
| `peak`, 10,000 players | −1% | −3% | −3% |

**We had expected the host's cost to fall by two thirds.** The books were less of it than they looked. On real nodes a visit now costs the host about 15 µs: the handler and its decoding 4, the rest of the job 5, the changes and the op 4, and the check of the letter 2.
Home spends about 17 in the benchmark. No function has more than a few percent, and most wait for memory.

**No doomed attempt.** A task that has lately travelled to a hot object in its arguments sets out with the last one's needs. The attempt was 30% of home's time in a profile. The change was not timed alone.

**A backlog of visits** would keep the host from committing, or, if it fell back to ordinary loans, make each visit dearer just when there are too many. So mail that the leader has no time for waits unread.

## Not built

- **A household in one letter.** Its cost is its 20 KB, and not its ops.
- **Sending a host only the change.** It would save 120 MB/s at 30,000 hits a second, and the host's decoding only if the host kept every visitor's objects.
- **Visits in batches.** They could at most halve the host's cost.
