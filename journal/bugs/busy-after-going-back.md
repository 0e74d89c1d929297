# busy-after-going-back: a node that was resumed from a snapshot can say `busy` to a task that then runs

**Open.**

## How it showed

By reading, in an attack on [numbers-given-twice](numbers-given-twice.md), and then in the simulator. A task is in a node's socket when the snapshot is taken. The node sends it to its cell, and the network holds it up.
The node goes back to the snapshot, reads the task again, and says `busy`, since the cell has by now been silent for too long. Then the first copy arrives, and commits.

The player's connection must outlast the return, so the node must have sent nothing on it since the snapshot. The task still runs at most once, and in order. A client that sends it again, as the protocol asks, gets its true answer.
Only one that gives the task up after `busy` is misled.

## Cause

`busy` is a gateway's own word that it has no copy of the task under way. A refusal is logged nowhere, so that word rests on the gateway's memory.

## Why it stays

Take the snapshot just before the node reads the task. In one run it admits the task, sends it on, and goes back. In the other it was only paused. From then on the machine is the same in both runs, and so is all that it hears while
the first copy is delayed. So a node that ever refuses a task on its own word does so in the first run too. And it must be able to, since `busy` is how a node sheds load, and how it answers while its cells are out of reach.

| idea | why not |
|---|---|
| The cell commits each refusal, and shuts out earlier copies | To refuse a task would cost as much as to run it, so an overload could not be shed. A node that is cut off could refuse nothing |
| Close the connection in place of `busy` | Every refusal would become a resume, which is a commit too |
| Close all connections after a pause | The clocks may go back with the machine, so it need not notice one |
| Have the player acknowledge something before each copy is sent, so that no such connection outlasts a return | A round trip to the player in every task, and a new duty for every client |

None was built. Boot restored machines afresh: that ends their connections.

## Tests

`known_bug_a_gateway_that_has_gone_back_says_no_busy_to_a_task_that_it_has_sent_and_forgotten`, in `sim/tests/scenarios/given_twice.rs`, is expected to fail. No real process has been put back.

## The argument, checked

It was checked by an AI model that had not written the argument. **It stands.** The first copy is beyond recall, so a true `busy` needs the cell's word, and the cell is out of reach just when `busy` is due.
To have the cell ask the gateway before it runs a copy only moves the gap: the gateway can forget its answer too. An expiry in each copy would rest on clocks, which go back with the machine.
