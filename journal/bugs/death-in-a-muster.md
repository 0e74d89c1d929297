# death-in-a-muster: a needless muster, and then one death, stopped a cell of four

**Fixed.** The cell waited for `recover`, though three of its four nodes were up and none had rebooted. No answer was wrong.

## How it showed

Seed 28 of `no_cell_needs_an_operator_after_one_death`. One voter of four was down, and a spare was taking its place. Another was paused. The other two and the spare gave up their identities for a muster, and one of them died before it ended.
When the first two came back, they could not vouch for etcd, so a second muster had to hear the dead node. Without the first, they would simply have elected a leader.

## Fix

A muster did without voters that were no *majority* of the seats. Now they must be a *minority* (`can_do_without_the_rest`). That differs only for an even number of seats.
It only withholds musters. The model still allows them, so what it has checked covers the new rule.

| option | why not |
|---|---|
| A replica takes its old identity back when its pledge lapses | Only the caller knows that nobody has the founding, and the caller may be the one that died |
| The muster goes on without the dead node | That helps only after the grant, and only if the caller lives |
| A second muster relies on voters whose lineage is unchanged, as an election would | The first grant ends etcd's trust in the paused node. And a muster hears no witnesses, so it would take the word of a machine that has gone back |

None of the three was built.

## What it cost, and what is left

A cell of four that loses a second node for good, before the spare for the first has its vote, now waits for `recover`. It used to go on. A cell of three waits in the same case.

A death in a muster that a reboot has made necessary still stops the cell. That is [death-and-reboot](death-and-reboot.md#what-is-left).

## Tests

`no_cell_needs_an_operator_after_one_death` is as it was before it was marked, and passed 2,000 further seeds.
`a_cell_outlives_a_death_while_half_of_its_voters_are_away` kills the node at the grant if there is one, and otherwise at four other moments. Both failed without the fix.
