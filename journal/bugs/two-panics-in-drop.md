# `two-panics-in-drop`: two panics while one cached object is dropped end the node

**Narrowed:** the case that showed it is fixed, and [a rarer one](#what-is-left) is open.

## How it showed

It is what is left of [`panic-in-drop`](panic-in-drop.md). An object has two parts whose `Drop` panics. A task reads it, and the process aborts when it leaves the cache.
The build that has those `Drop`s cannot store such an object, so an earlier one must have. Nothing is lost, and the node can be restarted.

## Cause

Rust aborts if a second panic begins while the first unwinds. That cannot be caught, and outside a task there is no call to bar.

## Fix

A task that decodes a stored object decodes it twice, and drops one copy before the other is cached (`decode_object` in `crates/api/src/cached.rs`). The abort then falls within the task, where
it is a runaway: the call is barred, and the node lives. A clone would be cheaper, but may share its parts through an `Arc`, and then drops nothing. The object can still be deleted unread, or read by a build without those `Drop`s.

**Another fix was built, and dropped.** Objects that had been decoded from stored bytes were dropped on a thread of their own. At a second panic the panic hook, which runs before the abort, never returned,
and a new thread took over and leaked that type. The process lived, and went on dropping other objects. But a thread in the hook holds the standard library's lock on it, so the next `take_hook` hung for good, as the test
harness showed. Every game would also have paid a lock and a queue for each such object, and had its leaders wait for that thread. A hang is worse than a restart.

## What is left

The copy must panic as the cached object would. It need not if a `Drop` depends on something that is not stored: a clock, a static, or a skipped field of one of its parts. The last matters only after a write, where the task drops what its handler wrote
and the cache gets what was read back. One more decoding of every write should move that abort into the task. It was built, and dropped before it was tried on a node: two tests that allow a write one decoding failed,
every game would pay on every write, and a clock or a static would still end the node. Its cost was lost in the noise of a crowded machine.

**A thread of its own for drops, stopped at the abort's signal, was built as a program apart, and not put into the node.** It had a queue of 1,024 objects, and a new thread took over from each that was stopped.

| case | what happened |
|---|---|
| 100 objects that each panic twice | The process lived, and the hook's lock stayed free. Each object cost a thread for good, and a node restarts itself at 32 of those. So the restart is only put off |
| An object that panics twice while its `Drop` holds a lock of the game's, and then a sound one of its type | The next thread waited for that lock for good, and the queue filled. In a node, every cell would then stop at its next drop, where today the node restarts |
| Sound objects, with 1 and with 20 strings | To make and drop one took 445 and 1,373 ns of CPU, against 58 and 674. Those are medians of three, on a crowded machine. Every write without a codec would pay that |

Such an object cannot be freed at all, so any cure must leak it or restart. This one would add a hang to that.

Nor can the abort be treated as a runaway's is, by stopping its thread for good. That is safe within a task, where the runtime holds no lock. But the last reference to a cached object may go anywhere, and a thread
that is stopped there may leave its node hanging. This was only thought through.

## What it cost

An object that is not cached yet is decoded twice, unless it has nothing to drop, and an upgrade function runs twice. In the dev profile, a list of 40,000 small structs took 3.6 ms to read, against 1.8. Each is the best of nine, on a crowded machine. No encoding changed.

## Tests

`two_panics_while_one_cached_object_is_dropped_go_no_further` failed before the fix. It has moved to `crates/node/tests/process/runaways.rs` and runs a real node, since only a node outlives an abort within a task. It has the same object.

`known_bug_two_panics_that_only_the_cached_copy_of_a_written_object_has_go_no_further`, in `crates/api/tests/handlers/attempts.rs`, is expected to fail.

## Attempts to break it

**The fix had halved the margin of [`cold-reads-run-away`](cold-reads-run-away.md).** An attempt still paused after 4 MiB of objects, and so decoded 8. An object that is decoded twice now counts twice, so most tasks start again after each 2 MiB.
`an_attempt_offers_to_pause_by_what_it_has_decoded_though_that_is_each_object_twice` failed before that.

The test kit, the simulator's scenarios of unruly handlers and the cluster's tests of upgrades pass with it. A `Deserialize` or a `Drop` that counts sees one more copy. Nothing promises how many there are.
