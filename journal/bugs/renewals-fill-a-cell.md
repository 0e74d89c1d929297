# `renewals-fill-a-cell`: renewals of watches can keep a cell overloaded

**Open.** The simulator found it, in `slow-handlers+moves+talk+watchers+packed/21307131` on 7795c6e4. No answer was wrong.

## How it showed

Twelve players had stopped sending, and a task was still unanswered 100 s later. One cell spent nearly all of its time in calls of 237 ms, and few of those were tasks.

## Cause

A rule that reads an object is asked again for as long as its watch lasts, and a cell takes those asks in turn with tasks. If they alone need more than its thread, the overload never ends.
The simulator makes a call slow by its arguments, which for a rule are the watched key. So such a rule is slow for every watcher, each time, and that seed asked every 366 ms, where a node asks every 4 s.

With a node's own settings, 120 such watches of 200 ms each keep every task waiting for about 3 s. Tasks still commit.

`slow-handlers+talk+watchers+large/89819189`, on a7f92740, is the same. One key's rule and view each took 821 ms, and the rule was asked every 817 ms. They filled over nine tenths of two cells' time, and no task was slow. With both made quick after the faults, the run passed within seconds.

Two more runs have a load that outlasts the players, since the simulator leaves the connections of abandoned sessions open:

- `overloads+talk+watchers+packed+large/55218571`, just after [the fix for refused asks](overloaded-watch-never-begins.md), had 50,000 watches on 3,900 connections. One cell began 550 a second, and had not reached them all after 100 s.
- `overloads+moves+talk+packed+large/21295287`, on 7795c6e4, has no watchers, and a task was unanswered. Two thirds of its requests were keep-alives. It was not traced further.

## What was tried

Refused asks are now repeated seldom, which ends the part of such an overload that fed itself. No cure for the rest was built. It would give the rules a share of the thread while tasks wait, and watches would then lapse sooner.

## Test

`known_bug_tasks_go_before_more_renewals_of_watches_than_a_cell_has_time_for`.
