# Two new seeds stall

**Open.** The simulator found them, among about 12,000 new seeds on aa036c68. About 15,000 on a slightly earlier commit had all passed. Neither has been traced, and neither showed a wrong answer before it stopped.

## `strains+packed+large/10463280364`

Cells have one replica each, and some are being drained. A node loses power and starts again. Ten seconds later the map still has it away, its cell says that it "needs etcd to found itself again", and `recover` says that the cell should recover by itself.

The first fix of [unreachable-newcomer-wedges-the-planner](unreachable-newcomer-wedges-the-planner.md) had a fault with such signs: the planner ignored a rebooted node that it took for cut off. So suspect that fix first, and then the rule for crash loops in `planner/relapses.rs`.

## `storms+talk+watchers+packed/88281408`

After a storm, with every cell led and no fault left, a task that joins, leaves or sends to channels is unanswered for a minute. At that time another session was still reconnecting, and sending a backlog of such tasks.

## Tests

Each has a `known_bug_` test in `testing/sim/tests/seeds.rs`. Any change can send a seed another way, so trace them on aa036c68. That such a test passes later does not show a cure.
