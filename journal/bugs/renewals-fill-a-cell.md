# `renewals-fill-a-cell`: renewals of watches could keep a cell overloaded

**Fixed.** The simulator found it, in `slow-handlers+moves+talk+watchers+packed/21307131` on 7795c6e4. No answer was wrong.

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

## Fix

Asks to begin or renew a watch wait in a queue of their own, oldest first (`leader/gate/rulings.rs`). After the rules have had the thread for some time, they get none for as long, as was already so for views.
Their wait is no part of the delay at which a cell refuses tasks. An ask that has waited for 800 ms is refused, and keeps its age when it comes back. That replaces the standby for refused asks.

Before that, refused asks were only repeated more seldom, which ended the part of such an overload that fed itself.

## What it costs

Rules get half of the thread even in a cell with no tasks. If they need more, watches lapse until their turn comes.

## What is left

One slow rule still holds the thread for its own length. A rule that has had to wait for an object runs again outside the budget, once for each object. The two seeds with abandoned sessions were not run again.

## Test

`tasks_go_before_more_renewals_of_watches_than_a_cell_has_time_for` was an expected failure until this.
