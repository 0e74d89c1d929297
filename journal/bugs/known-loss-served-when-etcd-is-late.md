# Nodes that knew of lost writes served without them

Found by an AI model that tested the system and had not written it.

## How it showed

All three disks went back to a copy, and the nodes booted some seconds before etcd answered. Each logged that it had lost writes, and 0.6 s later that the loss had been made good. An object with 205 acknowledged writes had 5.

## Cause

Losses were checked when a muster was called. Without etcd no node knew of one, so the muster was called, and waited for its grant. One contact with etcd then brought both the loss and the grant, and nobody looked again.

## Fix

The caller checks again just before it founds the cell, on reports that are kept current. A node that has not heard from etcd counts as having lost writes, since the caller's grant says nothing of the others. A node tells its replicas that it is in touch only once it has judged etcd's milestone.

The author of the fix found another way by reading. A node that waits for etcd goes on writing to its log. If it was restarted meanwhile, its count could have passed the milestone. So the count that a start finds now stays in the file `store/data/unchecked` until some run has heard from etcd.

That file has since given way to [a history of the folder's runs](../285-evidence-of-a-loss.md).

## What we considered

| option | why not |
|---|---|
| Require every node to have seen the grant | One node that is cut off from etcd would stop a cell whose other disks are known to be sound |

## What it cost

After a reboot, a muster needs a majority of its nodes to have reached etcd once, where the caller was enough. A start makes three more syncs.

## Tests

`a_muster_that_was_called_before_etcd_told_of_a_loss_founds_nothing` failed before with "it serves without the lost writes". `a_muster_waits_until_a_lone_voter_that_has_rebooted_has_heard_from_etcd` and `what_an_old_disk_writes_before_it_hears_from_etcd_does_not_hide_its_loss` came with the fix.

`two_empty_disks_are_noticed_though_the_survivor_still_takes_itself_for_the_only_voter` reached its case by a muster that this fix forbids: the only voter had rebooted, and was cut off from etcd. That cut is now lifted for the muster. The test also asserts the premise in its name, and its demand is the same. It still fails if `check_no_growth_is_unseen` is disabled.

The script that showed it passes.

## Attempts to break it

An AI model that had not written the fix tried. It put three disks back to a copy while etcd was down, and restarted the nodes twelve times before etcd returned, after five different histories, one across the upgrade. The world stayed stopped each time. It found a regression, `unchecked-condemns-mended-disks`: two nodes that catch up in full while etcd is away, and are then restarted, are marked as having lost writes, and the world stops (5 of 5 runs, and 0 of 3 under 298533c1).
