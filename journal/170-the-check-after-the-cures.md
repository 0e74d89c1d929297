# The independent check, after the cures, the new store and packing

A model that wrote none of those changes ran [the check from outside](../docs/independent-check.md) with new seeds, and added stages for what they promise.

## What it found

| finding | kind | shown by |
|---|---|---|
| Two nodes of three start once on empty folders, and their real ones are put back. Those were then marked as having lost writes, and the world stayed down, advising to put the data back | A regression, from the cure of [known-loss-served](bugs/known-loss-served.md). Nothing was lost. Fixed in 2e4a9846, but for a node that has rebooted on the wrong folder, which needs `accept-loss` | `most_disks_empty`, `two_empty_disks`, `known_loss` |
| With packing, a cell that lost its majority stopped all players: no commit in 10 s, on five nodes. With `even`, bystanders go on | A cost that was not stated. [The guarantees](../docs/guarantees.md) now say so | `lost_cells` with `--placement default` |
| An upgrade from format 6, with one disk still being refilled and reboots meanwhile, stopped every cell until `recover`, which lost nothing | The known cost of a doubted map. The steps of the upgrade now say to wait until all are ready | `from_format_6 --how learning` |
| After `recover`, the survivor reboots while etcd restarts. The cells ask for `recover` again, which loses nothing | The same cost. The stage keeps its demands with etcd paused, and `--how restarted` allows the second `recover` | `lost_majority_returns` |

`lost_cells` demands that bystanders commit, which packing does not promise. So the packed line has `majority_killed` and `majority_paused` in its place, and **nothing judges how soon a packed world refuses tasks**.

## The check's own mistakes

- It excused a node's stop on damage only by the old store's words. It now demands that the node name a file which the check has damaged. Two runs failed for this, and passed when their records were judged again.
- `takeovers` expected `superseded` for the number 0, which the protocol calls `malformed`.
- `machine.sh` had a secret that nodes now refuse as weak.
- Six vandals no longer get a task paused for everybody, so `runaway_timers` and `runaway_hooks` had lost their point. `--how crowd` has 18.
- All of the game's objects used serde, so no run would have met a codec. The lists now have one.

## The runs

The machine was shared, with a load average of 30 to 200 on 32 cores, and the programs were built without LTO.

## The fault tests that were changed with the cures

The same model read each against its form on 4caf4877.

| tests | as strict? |
|---|---|
| The bans' tests, the second world, resumes, `founded_again_on_empty_disks`, the renamed `known_bug_` tests | Yes, or stricter. The cases that went are those of deleted features |
| The store's damage tests | Yes. Those of the old journal moved to `format6.rs`. But `a_small_change_to_a_large_object_does_not_write_the_object_again` no longer bounds the bytes written, only the number of large files |
| `catching_up`'s first pull | It waits 2.75 s longer, which is just what the stamps take at its rate. Its assertions are the same |
| The random fault tests, pinned to `even` | Yes, and a packed one was added. The tests of `testing/cluster` were not pinned, so they now cross cells less often |
| `stuck.rs`'s first two | Weaker: one account's ban stands in for a ban on everybody. `runaway_timers --how crowd` covers that, but not the order after a restart |
| The simulator's judging of panics | A little weaker: a task that is meant to panic may now do so for any reason |
| Changing types | As strict against loss. About 100 tests of the old inference went with it, and more reads may be refused, which is the stated break |
| Restarts with an election in etcd, here and in the simulator | Stricter against loss: two expected losses are gone. Weaker on progress, by design: they may now wait for a dead node or `recover`. `relay` pauses etcd where it restarted it |
