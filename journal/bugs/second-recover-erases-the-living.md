# second-recover-erases-the-living: a second `recover` gave up a node that answered

Found by an AI model that tested the system and had not written it.

## How it showed

n2 and n3 were down, with ten tasks that n1 lacked. `recover --lost n2,n3` was killed once it had held n1's cells. n2 returned, and the command was run again, as the manual says. It succeeded, and n2 erased the ten tasks.

## Cause

Only cells without a leader were checked against `--lost`. A held cell has a leader, and every held cell was released, whichever nodes the run had named. A replica that had been given up was then erased, whatever it had.

## Fix

- The survey judges held cells too. A named node that answers with any data of the cell is refused, and so is an absent one that is not named.
- Just before the step that cannot be undone, `recover` asks every node again.
- Logs are compared without the empty entries of a held era. If a returned node has the better one, the cell is founded again from that, and the held replicas [give way](recover-condemns-a-whole-world.md#fix).
- A replica that is given up is preserved, unless the cell shows that it has its whole log.

To refuse alone was not enough: `--lost n3` would then have released n1's shorter log. Cutting the held era's entries off the log was considered, and not built, since the membership from before it is no longer on the disk.

## What it cost

A run that finds held cells watches them for six seconds, and needs `--lost` again. A node that was given up needs room for a copy of its replicas.

## Tests

In `sim/tests/scenarios/returns.rs`. Each failed before.

- `a_second_recover_refuses_to_give_up_a_node_that_has_returned_and_then_goes_on_from_its_log`
- `a_second_recover_gives_up_no_node_that_it_has_not_named`
- `a_node_that_returns_while_recover_runs_is_not_given_up`
- `a_node_that_was_given_up_preserves_the_commits_that_its_cells_lack`

## Attempts to break it

An AI model that had not written the fix reports this.

In 15 clusters of three or four nodes, five of them with `--secure`, a tester killed `recover` at a random moment or let lost nodes return while it ran, and then ran it again. No second run that named a returned node succeeded. In 14 every balance was as players had been told; in the other the first run had finished, and the returned nodes preserved all six replicas. Nine more runs had five replicas, etcd down, new or emptied nodes, a torn world or two held eras, and lost nothing.
