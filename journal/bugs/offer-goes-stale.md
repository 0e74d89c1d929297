# offer-goes-stale: no snapshot began in a cell that made a checkpoint in every round trip

## How it showed

Seed 109210292541, at 78f1028, did not finish a drain: two learners stayed blank for 100 s under load, and two voters fell far behind. Nothing was lost, and no answer was wrong.
The seed makes a checkpoint after 391 bytes of log, and a round trip takes 6.5 ms. With the default limits it takes a far slower answer.

## Cause

A leader offers its latest checkpoint, and kept that checkpoint's books only from the first pull on. If it had made another by then, it ignored the pull. After four election timeouts it offered a newer one, with the same result.

## Fix

When a checkpoint is replaced, the leader keeps its books for each replica to which it is on offer (`keep_offered_books`).

## What it cost

A leader holds one older copy of the books for a replica that is offered snapshots and pulls none, as it did for one that pulls. No encoding has changed.

## Tests

`a_snapshot_can_be_pulled_though_a_checkpoint_has_followed_its_offer`, in the simulator's `catching_up.rs`, fails without the fix. The seed is in `failed-seeds.txt`.

## Wrong guesses

The seed passes on 9a756a1, so the newer rules for holders and learners were suspected. They play no part: the learners never got a byte.

## Attempts to break it

By an AI model that did not write the fix. No bug was found. The first two are staged in `a_replica_catches_up_though_its_first_pull_comes_after_many_checkpoints`, with the history checked.

- **A snapshot whose log is gone.** The first pull waits for 100 writes. The old snapshot is installed, the replica is not counted, and the next snapshot brings it up to date.
  The books are chosen by the offer's index and the objects are scanned after them, as when a checkpoint follows the first pull.
- **Books that are replaced.** There is one copy for each node. If a replica is silent for four election timeouts, the newer offer is lost, and another checkpoint follows, then the books that it asks for are gone.
  Its pull is ignored, nothing is installed, and the next offer that arrives starts it over. By reading, this can now also end a pull that is partway through the books, as the lost offer would have.
- **Books that are swept before the first pull** (read, not staged). An offer counts as activity. The sweep waits 30 election timeouts, and the offer is withdrawn after four.
