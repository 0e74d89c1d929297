# `free-bytes`: answers, watched values and frames that were no tasks cost a player nothing

## How it showed

Only a new task's arguments counted against a player's rate. One account with 16 connections to a `--secure` cluster tried all the other bytes, beside twenty honest players, whose slowest 1% took 6 ms without him.
These are debug builds on a crowded machine, whose load average was about 45 before the fix and 90 after it. So compare the bytes, and not the times.

| what he did | before | after |
|---|---|---|
| sent 32 copies at a time of a task whose answer has 250 KB, for 6 s | got 2,319 MB. Honest 99%: 499 ms | 55 MB, and 25 ms |
| asked for new answers of 250 KB, for 6 s | got 414 MB | 60 MB |
| watched 256 objects of 250 KB on 15 connections, and changed them on one, for 10 s | got 3,261 MB | 263 MB |
| sent an acknowledged task of 250 KB again and again, for 6 s | the node used 11.8 s of processor time | 6.1 s |
| sent `unwatch` without end, for 6 s | 11.7 s, which is all of both gateways | 5.0 s |

## Cause

The rate was charged when a task was let in. A copy of a task that is under way is not let in, and yet each of 64 got the whole answer. Only refusals slowed a connection's reading, and they were counted
whatever their size. What was pushed to a watcher was held back only by its socket.

## Fix

All of this is for players who are held to a rate.

- A task counts for each KiB of its arguments or of its answers, whichever are larger. Further copies share an answer once theirs come to 256 KiB. A debt ends with its connection, so one answer must not run up a large one.
- With a signed token, a connection is read at 4 KiB for each task of its rate, which is 2 MB a second by default, and at least that. A frame that is refused by its numbers counts an eighth, so that a client which sends its tasks again after `busy` is hardly slowed.
- It is sent as much of watched values, and as much of messages. Beyond that it is treated like a client that is not reading: it gets the latest values, and the messages that are still kept, once it has paid.

## What it cost

At the default rate, a connection gets about 500 KiB of answers a second, and then `busy`. A watcher of more than 2 MB a second sees fewer states, and later. Of more than two copies of a task with a large answer, some may get none of their own.
No encoding changed.

## Tests

Each failed without its part of the fix.

- `a_large_answer_counts_once_more_for_each_kib` and `copies_of_a_task_are_paid_for_and_do_not_multiply_a_large_answer`, in `gateway/src/tests/rates.rs`. The second counted 6,400 answers.
- `frames_that_are_no_new_tasks_are_read_no_faster_than_a_players_rate_allows` and `a_watcher_is_sent_every_value_but_no_faster_than_its_rate_allows`, in `crates/node/tests/process/login.rs`.

## Attempts to break it

Another AI model found that an honest watcher could be disconnected: [watcher-in-debt](watcher-in-debt.md). The rest held, on real nodes with signed tokens, with the TypeScript client:

| an honest player | what came of it |
|---|---|
| asked for 40 answers of the largest size at once | All were right. They took 20 s, which is the limit. |
| asked for 20 such, between 20 appends, and lost its connection six times with answers on their way | Each call got its own answer, and each append ran once and in order. |
| did the same with 8, on a link of 100 KB a second | The same, with one resume. |
| sent 40 tasks of 250 KB at once | All were answered, in 18 s, on one connection. |

Tidefall's `crowd` and `untidy`, with 300 players on a `--secure` cluster, passed their checks and audits, and no listener had a gap. Of 500,000 tasks, 79 got `busy` for their player's rate, and `untidy` overloads that cluster.
By reading, all copies of a task on one connection have the same answer, and neither client waits for more than one. A listener that is over its limit was not run.

A player who made a new connection twice a second, for 64 watches and 64 answers of 250 KB, got 27 MB a second, and 11 since that fix. Sixteen that stay are allowed 40.

The limits are for each connection, so 16 of them still keep about one core of a debug build busy, as 16 that send real tasks can. With the large frames, the honest 99% was 165 ms in the run above.
With the large answers they got 34 `busy`, since all 16 connections spend their burst at once. A new connection starts without a debt, twice a second. A cell's work on a view is charged to nobody: the feed's window bounds it.

Reading back what a task has written was timed as a cost that a player might inflate. It grew in step with the size, for maps and sets in tagged, untagged and flattened types. But a `HashMap` or `HashSet` in one of those
comes back in another order, and takes the careful pass: 200 KB took about 75 ms to write in a debug build, against 11 for plain structs. By that, one of 700 KB would make its writer a runaway there. A release build was not timed. That became [`comparison-runs-away`](comparison-runs-away.md).

The first form limited copies for everybody, and `output_that_is_not_read_counts_against_the_same_limit` failed, since it fills a socket with 60 of them. The test stayed as it was.

After the fix, the review's attacks by one player were run once more on `--secure` clusters of the bank and of Tidefall. In every one, honest players had at least 97% of their tasks answered, against 98% with no attacker, and no `busy`.
The worst 99% was 58 ms, beside 16 fat sessions, against 18 in its control. The independent check's stages `account_limits` and `fat_session` passed.
