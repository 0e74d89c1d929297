# `roaming-object-starves-its-watcher`: an object moved on before its watcher had been judged

Found in the simulator, by an AI model that reviewed the fix of [permit-outlives-its-setting](permit-outlives-its-setting.md). No release had it.

## How it showed

Tasks drew an object round three nodes, about 40 moves a second. In three seconds its watcher got 12 values where 60 were due, and none for 1.2 s.

## Cause

After each move the watch was turned down, judged again, and subscribed again by way of the object's home. By then the object had left.

## Fix

A watch keeps what each cell has allowed, and goes by that when the object returns, unless its renewal is due. The showing process still honours only its own ids. A new subscription starts at the cell that judged it.
The same run gives 60 values, at most 65 ms apart.

## What it cost

A watch has a small entry for each cell that has judged it. An object's first visit to a cell still takes an ask, and often a tick more.
If a rule's answer changes from one view to another, a watcher of such an object may get the two in turn until the older answer is due for renewal.

## Test

`a_watcher_keeps_up_with_an_object_that_goes_from_node_to_node`.

## Attempts to break it

An AI model that had not written the fix drew two objects round three real nodes, in four runs of 30 s with 10 to 15 watchers and about 16,000 moves of subscriptions. No value went backwards, each watch ended on the latest, and banned watchers were cut off within 3.4 s. The longest wait between values was 0.29 s, or 0.56 s with round trips of 20 ms and 0.78 s with a killed node (one run each). It did not try a rule that changes its view, or the code without the fix.
