# Growing a cell from one replica to three

**The problem.** A world that began on one node [kept one replica for good](bugs/one-replica-for-good.md). The cell can already fill a vacant seat, so the cure looked like one line in the planner.

## How to add the seats

The rules for restarts assume that each commit is on a majority of the *seats*. Only `recover` used to break that, and it is fenced by its era.

| option | result |
|---|---|
| Write all three seats at once | Unsafe. The founder still commits alone while the two newcomers learn. If it then fails, they are a majority of the seats, and stand in for it without its last commits |
| A new field for nodes that are joining, which become seats once they vote | Not built. It changes the stored map and the leader's rules, and a leader with an old map could still shrink behind the new one's back |
| **One seat at a time, each once all the others vote** | Chosen. From one seat to two, or three to four, no more nodes may be missing than before. From two to three, a majority is as many as before |

Three smaller holes were found by reading:

- A muster in the middle of the first step names two voters, of which only one has all commits. If that disk was then lost, the cell went on from the other in silence. `recover` has the same state, and marks the full
  disk as an *anchor*. That rule now asks only whether a minority commits, and not why.
- A damaged replica was erased whenever its cell had another seat, though that might be blank yet. Now the node stops if the map knows of no other holder.
- When two histories of the map are merged, a cell keeps the larger number of seats.

What is left: until a cell has three voters, it has no disk to spare. And if etcd and the founder's maps all go back to before the growth, while no other node reaches etcd, the founder takes itself for a world of one.
The model of restarts has a fixed number of seats, so it covers none of this. The simulator does.

## Where the number comes from

| option | result |
|---|---|
| Store what was asked at the founding | A map of format 6 has only the result, so it needs a rule of its own. The number could never be raised, nor a warning be ended by asking for less |
| The flag of whichever node plans | One node that is started without the flag would grow a world that is meant to have one replica |
| **The lowest of the flags that are given** | Chosen. Growth cannot be undone, so a typing error on one node must not cause it. A running world can also go from three replicas to four |
