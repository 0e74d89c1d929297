# advance-of-an-old-value: with advances, a resumed leader gave wrong answers and spoiled objects

It needed `--advances true`, which was not the default, and a machine that was [resumed from a snapshot](memory-goes-back.md) with its process. A fourth replica did not help.

## How it showed

A leader commits a write, goes back, and [advances](../101-advances.md) the object's old value before it is refuted. The borrower answers a player from that, though both followers have the write.
It then returns its change as a delta, which the next leader applies to the newer value. In seeds 790706208620 and 790782405785 a list could then no longer be read.

## Cause

An advance was one machine's word that nothing else had committed. Take the leader's snapshot just before the borrower asks. In one run nothing fails. In the other the borrower's machine is paused, while the leader commits a write and goes back.
From then on only the followers differ. So the borrower must wait for a follower's word, and that is the round trip that an advance existed to save.

## Fix

No advance is sent or taken, and `--advances` has no effect. That also cures [advance-numbered-twice](advance-numbered-twice.md). No encoding has changed, and [what earlier builds have left](../101-advances.md) is still settled.
Two leaders of an earlier build still have the bug between them, until one is upgraded.

## What it cost

Nothing by default. For those who had it on, these are the [earlier measurements](../101-advances.md#as-built), on six machines with 12,000 players:

| ms | with advances | without |
|---|--:|--:|
| `bid`'s median, in one run of 20 s | 20 | 26 |
| `bid`'s p99, in three runs of 20 s | 58, 60, 63 | 75, 82, 65 |
| `bid`'s p99, in the [latest full runs](../157-figures-of-many-small-cells.md#on-separate-machines) | 65, 171, 101 | 115, 111, 79 |

During an upgrade, a loan from an old leader to a new one is often made twice: in the simulator such a task took 6 ms, not 2. A letter that must be sent again can hold up those behind it for about 150 ms. The counter `loans_advanced` is gone.

## Tests

- `a_leader_that_has_gone_back_advances_no_old_value` and `a_leader_that_has_gone_back_spoils_no_object_by_an_advance` were expected to fail at 9a756a12, with advances on. The first now reaches the check of the recording,
  and tells it what the node has forgotten, as the random runs do: see [resumed-recording](resumed-recording.md).
- `cell/src/leader/upgrading.rs` starts leaders and a backup from the bytes of 9a756a12, with an advance outstanding, and sends them that build's advances.
- The simulator's scenarios of advances and of two hails, its 120 seeds with advances, which now repeat others, and seven planted bugs went with the sender that they needed.

## Attempts to break it

A simulator was built, and not kept, in which each leader ran either 9a756a12's code with advances on, or the new. Some thousands of seeds gave no wrong answer, but showed two faults in the fix:

- With advances simply dropped, an old cell could not retire, in 15 of 500 seeds: its gifts went back and were advanced again. `lending/dropped.rs` now has such a letter sent again.
- It first did so for each letter in turn, though the sender's new leader had lost all the values. A hail waited behind them for seconds, in one seed. It now gives up after the first.

Another AI model then ran real processes of 9a756a12, with `--advances true`, and of this build, under Tidefall's bots. Every run passed the full check and the audit, and no node panicked.

| what was done | runs |
|---|---|
| All nodes were killed, and the other build started on their folders: five times to the new one, and three times back. The new leaders took 65 returns of advances that had never committed | `auction` on three nodes, `uniform` on five |
| A rolling upgrade, and a rolling return | both, on three nodes |
| Eight kills among mixed builds | `uniform` on four |
| An old node was drained from mixed builds, and a cell retired | `uniform` on four |
| Each build took a backup of old nodes under load, and the new one restored both | `auction` on three |

The `auction` runs were overloaded and left many tasks unanswered, so they say nothing of progress. The `uniform` runs left none.
By reading, a cluster that never had advances changes in one place: a return from a cell that has had its farewell is now checked like any other. No endless wait was found.
Some rules had [lost their only tests](../bugs.md#tests-that-were-replaced), and have new ones.
