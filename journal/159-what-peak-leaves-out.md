# Timing what `peak` leaves out

**The problem.** `peak` sets a timer every ten seconds, and has no collections, hooks, ids or objects over 16 KB. Every figure that we tuned came from it, so a gap in any of those would first show in somebody's game.

**The choice.** More scenarios for Tidefall would have been checked in full, but its rules are fixed, and its generator has only the Rust client. So `bench/features.sh` has a small game of its own, and one table of cases
that both clients play from. The loop is closed, since the cases' rates differ by a factor of 200, and no one offered rate suits them. Each case gets a new cluster, so that one's checkpoints do not count against the next.

**What it showed first,** on 4ba80ffb, in single runs of a second. The nodes' CPU for a small change to a small object was 128 µs.

| gap | µs an operation |
|---|--:|
| Replacing an object of 1 MiB. Its p99 was 2.5 s, at 226 a second | 29,000 |
| Changing eight bytes of an object of 1 MiB, which holds a `String` | 3,550 |
| A login, a task and a logout | 2,300 |
| Changing one item in a list of 5,000 | 812 |
| A task with an id | 323 |
| The TypeScript client's own cost for a view of 200 KB, where Rust's is 221 | 1,104 |

Collections cost much the same at 50 entries and at 100,000, and a timer in a batch of 100 costs about 16 µs. None of the gaps has been profiled.

**What surprised us.** Changing *other* players' objects of 1 MiB was cheaper than changing one's own, 1,521 µs against 3,550, and a login with hooks was cheaper than one without. We do not know why.
A second is short, and the first case may still be paying for objects that move to their players. Repeat a case with a longer `--warm-up` before acting on it.

**A limit of the closed loop.** Pushes leave once a tick. A player who acts on one always just misses the next, so those cases all show 50 ms and 20 operations a second for each player. Their CPU is the figure to read.
