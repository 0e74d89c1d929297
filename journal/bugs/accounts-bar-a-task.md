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

## Test

`known_bug_thirty_five_accounts_take_a_task_from_nobody_else`, in `crates/node/src/runaway/bans.rs`, is expected to fail.
