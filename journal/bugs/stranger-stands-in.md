# stranger-stands-in: after a wipe, a muster missed a stand-in that no log named

## How it showed

It was found by reading, and staged in the simulator. n3 reboots while it is off the roll, loses its old vote, and dies. So n1 and n2 are the only voters. n3's seat goes to n4, and n2 dies before it has heard of that.
n1 and n4 hold a muster without n2, and commit. Then n4 goes down, n1 gets an old disk, etcd is wiped, and n2 and n3 return. Those three hold a muster, and go on without the commit.

If instead n1 and n4 both come back with empty disks, the cell should refuse to start. Since [erased-holder-taken-for-a-lost-disk](erased-holder-taken-for-a-lost-disk.md) it went on in silence, if etcd had been wiped too.

## Cause

[The check for a forgotten move](moved-seat-forgotten.md) took it that any muster needs a majority of the members in the log. One that [does without a node](death-and-reboot.md) needs a majority of the *seats*. With two voters for three seats,
one of them and a node that no log names are enough. So one old disk could hide it.

## Fix

If the log has fewer voters than the cell has seats, each seat for which it has no member on its roll counts as a blank disk (`check_no_move_is_forgotten`). That does not apply after `recover`, since nobody stands in until the cell has grown again.

To forbid such a stand-in would have been simpler. But a node that has rebooted is no member for a moment too, and a death just then would stop the cell, with no fault of etcd.

## What it cost

If etcd loses its data while a cell lacks a voter and has no learner in its place, and one of the others reboots, the cell waits for `recover`. No encoding has changed.

## Tests

`two_voters_of_three_seats_are_no_proof_that_a_stranger_has_not_stood_in` and `nor_does_a_wipe_hide_that_such_a_stranger_has_lost_its_disk_too` failed first. `two_voters_that_reboot_beside_a_wiped_etcd_can_be_recovered` is the cost.
The model has the rule `count-the-strangers`, and finds the loss without it.

## Attempts to break it

Only by its author, with [random runs](first-machine-taken-for-proof.md#attempts-to-break-it).
