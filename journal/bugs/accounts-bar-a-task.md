# `accounts-bar-a-task`: somebody with 35 accounts can keep a task that runs away barred for everybody

**Open.** It was found by the author of the fix of [`three-accounts-bar-a-task`](three-accounts-bar-a-task.md), and is what is left of that.

## How it showed

In a day of offences against the node's rules, 20 accounts had the task refused to others for a quarter of the time, and 35 for 92%.

## Cause

Each runaway costs a failover. Beyond ten accounts, a node takes the handler to loop for everybody, and pauses it.

## What was tried

Two other rules were run in a small model of that day, not on a node. Each figure is the failovers in a day, and the share of it in which others are refused.

| rule | 35 accounts | 200 | 300,000 |
|---|--:|--:|--:|
| Today's | 776, 91% | 802, 99% | 803, 99% |
| Bar only the offenders, each for an hour | 840, none | 4,800, none | 86,400, none |
| Pause only beyond a hundred accounts | 840, none | 2,656, 92% | 2,663, 97% |

The second cures this bug. But a handler that loops for honest players then causes a failover every second, which stops all tasks and not one. The third only moves the number, and triples the failovers.

To spare the accounts whose earlier calls ended comes to the second, since a vandal can make a harmless call first. While a runaway costs a failover and accounts are free, a node must either refuse strangers or fail over without limit.
A cure needs handlers that can be stopped cheaply, as in a sandbox.

## The argument, checked

An AI model that had not written it checked it against `bans.rs`, by reading. Nothing was built.

**It holds for strangers.** A node cannot tell a new account's harmless call from a new vandal's without running it. So with free accounts it must refuse some honest ones, or fail over without limit. A harmless first call does not help, as said above.

**It does not hold for everybody.** Accounts are free, but a place in a set of fixed size is not. At a task's first offence, freeze a set of at most K accounts whose calls of it have ended. Those pass any pause, and each loses its place by one offence.
That costs at most K more failovers in all, however many accounts a vandal has. But a handler that begins to loop for everybody spends all K, so K must be small beside the number of players, and a vandal who prepares can take the places. It would spare a few, and narrows the bug without curing it.

**The number 35 is a choice.** The table shows that 35 accounts cause about as many failovers when nobody else is refused: 840 against 776. A larger `FEW` would pass the test and move the number, so that alone must not count as a cure.

There is no cure in the runtime while a runaway costs a failover. A game can make accounts dear, or refuse new ones the task in `before_task`.

## Test

`known_bug_thirty_five_accounts_take_a_task_from_nobody_else`, in `crates/node/src/runaway/bans.rs`, is expected to fail.
