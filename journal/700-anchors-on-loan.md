# Anchors on loan, slow cells and sick ones

**The problem.** On [150 rented servers](690-the-main-job-at-full-size.md) commits peaked near 710,000 a second, and then fell to 432,000. A task that moves a player from one anchor to another writes both, so one is lent. That took over 100 ms there, and single sick cells kept what they had borrowed for seconds.

**The result, in the model.** Its ceiling rose from 47,000 a second to 69,800, of 80,000 that are offered. Beside one sick cell it keeps 86% of its rate, where it kept about 40%. [Real servers gained far less from it](701-full-size-again.md#each-change-on-these-servers).

All figures here are of `cells --counted`, by [the commands in its README](../bench/cells/README.md#how-long-players-wait). Such a run repeats exactly, so each was made once, with seed 1. It checks no answers.
The earlier trials had objects without lore, and these have it. The switches that we tried are in [a patch](700-trials.patch) to 679e92cb.

## What was kept

| change | where | the ceiling, with it alone |
|---|---|--:|
| none | | 47,000 |
| A cell whose commits are slow counts as full, so it sheds its anchors and is given none | `peers/pace.rs`, `placement/load.rs` | 51,700, from twice the median |
| Mail that moves an anchor does not wait for the node's sweep | `peers/hurry.rs` | 50,200 |
| A repeated want that has crossed its loan earns no second one | `rights/mod.rs` | 48,800 |
| Wants and letters are repeated after twelve usual commits, if that is over 200 ms | `peers/credits.rs` | 46,700 |
| all four | | 61,200 |
| and a writer calls in slow cells' copies first, while others read on | `rights/tending.rs` | 62,100 |
| and anchors are known by their kind, before a cell has seen its players keep to them | `placement/anchors.rs` | about 66,000 |
| and a cell is slow from 1.5 times the median, for up to a quarter of the cells | | **69,800** |

The longer patience gains nothing here. We kept it because each repeat is a packet, which the model does not charge for and the rented network does.

**Who is slow.** Each mail has the mean of its sender's recent commits. A cell compares itself with the median of those that it has heard within three seconds. We had meant to call a fifth of the cells slow, from twice the median. That left cells with commits of 41 to 54 ms, beside a median of 30, with their whole load.
A fifth from 1.5 times gave 66,800, a quarter 70,400 and a third about 71,000. One stall must not send a cell's players away, so no commit counts for more than four times the mean.

**Who is sick.** One whose commits and queue of mail take five times the median's, and over 100 ms, or that leaves a letter unanswered for twice that. A busy object passes over such a cell's want until that has been repeated three times, and no task carries one there.
We did not refuse it for good: a cell that is merely far away would then never finish some tasks.

| beside one cell that is 60 times slower from second 12 | at 20 ms | at 2 ms |
|---|--:|--:|
| with no sick cell, now | 81,300 | 80,000 |
| before | 31,400 | 48,100 |
| the four, and copies first | 64,000 | 59,100 |
| **as kept** | **69,700** | **59,100** |
| the same, if the cell is well again after two seconds | 84,600 | 82,600 |

**So the aim of 90% is missed, and at 2 ms the world does not recover while that cell stays sick.** The cell then finishes about two tasks a second. Some 1% of all tasks need an object that it owns, or whose home it is, and each holds up its player's later tasks. No rule about loans changes that.
The model has no elections. On real nodes the cure is to replace the leader, which the last row stands for.

## Other games

On twelve cells with 5,000 players, at a round trip of 12 ms with `--uneven 0.8 --beat-ms 8`. At 2 ms with even distances, no p50 or p99 changed.

| p50 / p99, ms | before | after |
|---|--:|--:|
| `peak` | 21 / 163 | 17 / 129 |
| `boss` | 37 / 229 | 33 / 178 |
| `auction` | 33 / 186 | 30 / 143 |
| `thrash` | 31 / 177 | 28 / 139 |
| `uniform` | 94 / 485 | 67 / 272 |
| `city` | 14 / 118 | 14 / 80 |
| `guilds` | 15 / 85 | 14 / 68 |
| `meadow` | 20 / 153 | 18 / 110 |
| `matches` | 14 / 59 | 13 / **66** |
| the bank's `hot` | 64 / 270 | 63 / 269 |

The p99 of `matches` is the one figure that is worse. We did not trace it.

## What the ceiling is made of

We followed single sectors through a run. A usual one has four to nine wants in its queue, two to three seconds old. It is away for 40 to 80% of the time. For most of the rest it is held at home by an older task that waits for another sector.
So crossings are served in the order of their ages all over the world, and each waits for a chain of others. A fifth of the loans go back unused, half of them because an older task has recalled them. The waiting is spread over all cells, and not gathered at the slow ones.

## What failed

Against 62,100, unless it says otherwise:

| tried | ceiling | why, as far as we know |
|---|--:|---|
| A task that still lacks one anchor does not hold the other against younger tasks | 60,300 | 9% more loans, and 70% more that were recalled unused |
| The same for its light objects | 61,800 | |
| A borrowed anchor is not recalled before its first use | 60,800 | Each loan lasts longer |
| Both of those rules, also with twice the patience | 59,000 to 60,300 | |
| Of two anchors, lend the one that has been away less: ten more weight for one that is always away | 62,000, and 73,500 against 70,400 | A small gain only once slow cells have shed |
| The same as a factor, to the first or the second power | 61,900 and 59,100 | Tasks travel to and fro on stale weights |
| Only cells that are quicker than the median take anchors | 62,600 against 62,000 | |
| Wants and recalls of anchors skip the sweep too | 62,300 | The anchor is not away any less |
| A sick cell's tasks always travel, and all that it lends stays away | 67,100 against 65,500 beside it, and 60,000 against 59,100 at 2 ms | Four more rules for 2% |

Our first try at "away less" lost 10%. It counted each session as away since its last loan by request, which drew tasks to sessions.

## Attempts to break it

An AI model that had not written it ran 50 checked loads on real processes, with far, slow and stuttering nodes and about 500 faults. All 7 million tasks were answered, and passed the whole check.
Beside a far node it beat ac1c0aa7 in five pairs of five. In one run of seven with a far zone it gained nothing, which did not repeat and was not traced.

## What it costs

Each mail is about six bytes longer. A server at full size makes some 300 more writes a second. A world with slow cells uses fewer of its threads, down to three quarters. Where commits take over 17 ms, a lost want or letter is noticed later: after up to 600 ms, and not 200.
