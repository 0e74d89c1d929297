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

## The argument, checked

An AI model that had not written it checked it against `blame.rs`, by reading. Nothing was built.

**It holds for objects that exist.** Take two worlds. In one, a player spoils objects and watches them after a restart. In the other, somebody else spoilt them. The node holds the same bytes and gets the same requests.
To bound the failovers in the first, it must come to refuse that watcher an object whose view it has not tried. So it does in the second.

**It does not show that nothing more can be done.** Storing the writer would pass this page's test, for objects written from then on. That it changes what every object stores is a cost, and no proof.
But it is no cure: a vandal can leave objects one write short of looping, as [was run](three-objects-bar-views.md#what-was-tried-before). The writer is then a victim, and is barred in the watcher's place.

**One way was left out.** A barred watcher could be given a view that the node has already worked out for another, from the same bytes. That runs no code, so it risks nothing. It spares the victim only what others are watching.

No rule bounds the failovers and bars only the guilty. A cure needs views that can be stopped cheaply.

## Test

`known_bug_a_player_is_not_barred_for_watching_objects_that_another_spoilt_long_ago`, in `crates/node/tests/process/runaways.rs`, is expected to fail.
