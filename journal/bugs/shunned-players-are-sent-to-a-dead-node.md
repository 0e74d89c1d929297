# shunned-players-are-sent-to-a-dead-node: a shunned node keeps sending some players to a dead one

A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Of eight nodes, the working leader was killed. Another, with 120 players, then stalled until it was shunned. 111 players moved. The other nine were told again and again to go to the dead node, and the last left after 74 s. Without the kill, all left on their first hint.

## The cause

`refuge`, in `crates/gateway/src/moves.rs`, picks a node by the connection's id alone, so always the same one. Its list has every node that does not yet count as lost. Each hint in vain doubles the wait for the next.

## Fix

Each hint in vain moves on to the next node. A node that has lost a lead which the layout gives it is passed over while there is another, so players no longer go to other shunned nodes either.

## What it cost

Nothing that is known.

## Its test

`every_player_of_a_sick_machine_is_soon_sent_to_a_node_that_is_alive`, in `crates/gateway/src/tests/moves.rs`, was the bug's expected failure.
