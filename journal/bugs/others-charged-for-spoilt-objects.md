# `others-charged-for-spoilt-objects`: a watcher is barred for objects that another has spoilt

**Open.** It was found by the author of the fix of [`three-objects-bar-views`](three-objects-bar-views.md), and is what is left of that.

## How it showed

One player made objects whose view runs away. Another watched them, and could then not watch a sound object of that kind. That lasts for ten minutes.

## Cause

A view that runs away is put down to the object's last writer. A node knows that only of objects that were written on it since the kind's first runaway. Otherwise it charges the watcher, or one player could cause failovers without end.

## What was tried

One cure was built, run on a real node, and thrown away: a node notes every object's writer from its start. The victim then saw the sound object. But with a restart between the spoiling and the watching, it was barred as before.
A vandal need only wait for one, or for a failover, and every write of every game would have taken a lock.

These were only thought through:

- Store the writer with each object. That changes what every object stores, and says nothing of those that exist. And the last writer may be a victim too.
- Let a barred watcher see the objects whose writers are known. That spares a victim only some objects.

## Test

`known_bug_a_player_is_not_barred_for_watching_objects_that_another_spoilt_long_ago`, in `crates/node/tests/process/runaways.rs`, is expected to fail.
