# The arguments that a bug has no fix, checked

An AI model that had not written these arguments checked each against the code and [the promises](../docs/concepts/guarantees.md). It looked for a second run that the deciding nodes cannot tell from the bad one,
and for the promise that makes them go on in it. This was done by reading, except where a run is named. No rule of the muster was changed, so neither was the model.

## Losses and wrong answers

| bug | verdict |
|---|---|
| The seed with a fork that was never traced | **Fixed:** [heartbeat-commits-a-stale-tail](bugs/heartbeat-commits-a-stale-tail.md) |
| A paused planner outlives a restore of etcd | **[Fixed](bugs/paused-planner-outlives-a-restore.md).** The writer cannot prevent it, but the readers can |
| [founder-is-a-world-of-one](bugs/founder-is-a-world-of-one.md#what-it-costs) | It stands. The harmless twin has since been made to wait |
| [memory-goes-back](bugs/memory-goes-back.md#the-argument-checked) | It stands |
| [resumed-leader-forks-its-log](bugs/resumed-leader-forks-its-log.md#the-argument-checked) | It stands for noticing the fork. To preserve the branch unnoticed is possible: that was built, and given up. So was [keeping only its entries](bugs/resumed-leader-forks-its-log.md#keeping-only-the-replaced-entries) |
| [busy-after-going-back](bugs/busy-after-going-back.md#the-argument-checked) | It stands |
| [resumed-recording](bugs/resumed-recording.md#the-argument-checked) | It stands while the gateways record. It does not rule out another design |

These had only been admitted in passing. None has been fixed, and each is now in [the limits](../docs/limits.md).

| what | why it stays |
|---|---|
| A majority that `recover` gave up serves on, and those tasks are lost | To that majority, a minority is cut off, so it must go on. To the survivors it is dead, and an operator has said so |
| After `recover` from a minority, a task remains with another outcome than was answered | The survivor's last entries may have been answered, or replaced and run again, and only the lost disks knew which. To drop them would lose answered tasks in the commoner case |
| A raised revision drops a field that the build misses | To raise it is the developer's word that nothing is missed, for types in which the runtime cannot tell that from a removal which was meant |
| With `--drop-fields`, older nodes drop the field during the next rollout | An older node cannot tell a field that was written before the rollback from one that the same newer build has written since. The flag could be tied to the time of each write, which objects do not store. **A fix may exist, and none was tried** |
| `found` at an empty etcd, with emptied nodes, makes a second world | All that those nodes can read is as at a first start |
| An old map in etcd gives a number out twice | The nodes that know better are down, and nodes must be able to join while some are. A node's number has 16 bits, in every stored identity, so it cannot be drawn at random. A [staged case](bugs/number-given-twice.md) lost no commit. A way to spare the operator was built, and given up |
| `as` cuts a number short, and a crate may have overflow checks turned off by name | Both are what the game's source asks of the compiler. No code of ours runs in that crate |

## Waits

In each the cell loses nothing by waiting. The tests are on real processes, in `advice.rs` and `recovery.rs` of `testing/cluster`: they take the step that `status` advises, and check what was acknowledged.

| wait | verdict | the step's test |
|---|---|---|
| [death-and-reboot](bugs/death-and-reboot.md#the-argument-checked) | It stands for the main case. For a muster that is cut short there is no proof | `a_majority_that_restarted_goes_on_without_a_dead_machine_and_loses_nothing` |
| [power-cut-with-etcd](bugs/power-cut-with-etcd.md#the-argument-checked) | It stands | `recover_loses_nothing_after_a_death_and_a_later_power_cut_that_takes_etcd` |
| [waits-after-a-wipe](bugs/waits-after-a-wipe.md#the-argument-checked) | It stands | `a_power_cut_that_costs_a_disk_and_etcds_data_is_explained_and_recover_then_loses_nothing` |
| [waits-for-a-map](bugs/waits-for-a-map.md#the-argument-checked) | It holds only for today's grants. `status` gave no advice, and now does | `cells_that_wait_for_etcd_go_on_whole_when_it_is_back` has the step. The very case is only in the simulator |
| [refused-again-after-recover](bugs/refused-again-after-recover.md#the-argument-checked) | The same. `status` advised only putting back data that was gone | `a_second_recover_loses_nothing_when_the_survivor_has_missed_a_muster` and `..._has_rebooted_too_soon` |
| [Two deaths among four replicas](bugs/death-in-a-muster.md) | A choice, and no impossibility. To go on was safe, but made a cell wait after *one* death, which is promised. Two of four are no minority | `recover_loses_nothing_when_two_replicas_of_four_have_died_in_turn` |
| A dead cell's read copy blocks writers | It stands. That cell may only be cut off, and still answer from its copy. Only a lease would end that, and promise 2 relies on no clock | `living_cells_that_wait_for_a_dead_one_go_on_whole_when_its_nodes_are_started`, which has loans, and does not arrange a copy |
| Two nodes that no third joins | A choice: longer routes are possible, and were not built | None |
