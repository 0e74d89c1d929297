# 640. Sharing data out by its bytes

## The problem

A minted name spells out a slot of the cell that runs the task, so that `insert` asks nobody. A packed world runs all tasks in one cell. So [all that the runtime mints lay on three disks](bugs/inserts-fill-three-disks.md), and the planner, which counted slots, saw nothing amiss.

## The options

Only the last was built. The others lost on paper.

| | why not |
|---|---|
| Mint in any slot, and tell the home by a letter | The reply may reach a player before the letter reaches the home, which would then say that the object does not exist. So every insert would wait for another cell |
| Mint at home, and lodge old objects elsewhere as guests | Each guest is a record in memory, for ever |
| Let the emptiest cell be the one that works | Every change moves all that is in use, while players wait. It does nothing for a world that is lopsided already |
| A name that spells both the slot of its birth and its home | It would work, and is [what the same names for each attempt need](#the-same-names-for-every-attempt). But it changes who may vouch for an absence, and does nothing for names that exist |
| **Trade full slots for empty ones** | It needs no new protocol, mends old worlds, and does not care why a cell is large |

## How it works

1. A leader's node weighs each of its cell's runs of slots, from the heads of at most some thousands of objects (`store/src/objects/weighing.rs`, `node/src/homes.rs`). A large run whose parts are uneven is reported in pieces. It does so after the store has changed, for at most a fiftieth of a thread's time.
2. A cell whose own slots hold a quarter more than the mean, and at least 16 MiB more, gives its densest run, or a part of it, to a cell that has less than the mean (`planner/level.rs`). That is the one whose fullest node is the emptiest.
3. The old rule, that cells have as many slots, then gives it others' *emptiest* slots. So names of the game's own still spread evenly.

A world in which every node has every cell is left alone.

## What a simpler measure would get wrong

- **The size of the cell's files** includes garbage, which is largest just after the cell has given data away. It would give again.
- **The store alone** lacks up to 96 MiB of log, and guests are not in their homes' stores. An even world would look uneven. So a giver is judged by its own slots in its store, which is too little if anything, and the mean and the takers by all that they have.
- **A slot that has just moved** looks empty at its new cell, and would be the first to be given back. The planner remembers its size for ten minutes (`planner/sizes.rs`).

## What failed

- The first version chose the emptiest cell as the taker. Neighbours share nodes, and the fullest of twelve had 1.28 times the mean in the planner's test. Choosing by nodes keeps it under 1.25.
- It gave no slot that was larger than what the taker lacked, so a lopsided world of 150 cells never moved. Now one slot may go if that narrows the gap.
- It took all slots of a run to be equally full. But 160 large objects lie in a run's first 160 slots, so empty slots were given away, and counted as full for ten minutes. The test on real nodes showed that, in four runs of five.

The mover needed two changes. It exceeded `--move-rate` only by the moving slots' share of what tasks add, which a cell that gets all new objects would outrun. Now it may send all of that on top. And it left behind what had been used in the last ten seconds, which includes everything just inserted. Now one use does not count.

## What it costs

- What one cell mints for the whole world is logged again when it moves, on both sides, and empty slots bring some data back. In the planner's test, under two bytes move for each that is inserted. A lopsided world moves each byte once.
- An old node of a collection, an old event or a timer may now rest in another cell, so its next use is a loan.
- A slot that is larger than a cell should be may be missed by the samples. It is then found by cutting runs, and in the planner's test it moved up to five times before it came to rest.
- The map gains runs: under 1,000 while one cell of twelve grows the world a hundredfold.

On twelve nodes, after 519 MB of inserts at 10 MB a second, the fullest disk had 1.25 times the mean (1.37 and 1.43 before runs were weighed in pieces), with its log and garbage.

## Suspected, and not shown

These come from reading the code. No run has shown either.

- When a cell is retired, room is counted for its own data, but none is set aside for the other replicas of a draining node. Those may then find the disks full, and wait.
- A run with a slot that has just moved is not believed to shrink for ten minutes. So what is deleted meanwhile still counts, and the planner may give away slots that are empty by then.

## The same names for every attempt

[A task can still get other names](bugs/snapshot-run-mints-other-names.md#what-is-left) after `busy`, a move or a failover. Trading slots neither helps nor hurts that, and no cure was built.

A name that is the same in every cell cannot be in a slot of whichever cell runs the task. [Deriving it](560-the-last-wrong-answers.md#minted-names) from the task is not enough: somebody must vouch that it is unused, without being asked. The one thing that every attempt of a task has with it is its session, or its timer. So the design would be:

- The name is a hash of the session, the task's number and a count, and spells the session's slot too.
- Whoever owns the session owns all of its names that no task has committed yet. The session records which have been announced to their homes.
- A home that is asked for such a name, and has no record of it, asks the session's owner before it says that there is none.

That would spread new objects with no trading, too. But each insert would send a letter and leave a guest's record, each miss would cost a loan, and names would outgrow the 23 bytes that need no allocation. It is a change to the protocol of ownership, and needs its model first.
