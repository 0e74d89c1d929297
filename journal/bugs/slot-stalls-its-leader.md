# slot-stalls-its-leader: a slot with millions of keys may never finish its move

**Fixed,** in two steps. It is what remained of `crowded-slot`. No op passes over a slot's keys any more, and the books' [tables are in pieces](#tables-in-pieces).

## How it showed

By reading, and then by timing the books alone. This is the processor time of the last step on each side, with keys of about 70 bytes, in a debug build on a crowded machine:

| keys in the slot | the old home gives it up | the new home takes it |
|---|---|---|
| 300,000 | 32 ms | 127 ms |
| 1,000,000 | 118 ms | 575 ms |
| 3,000,000 | 420 ms | 2,435 ms |

The election timeout is 300 ms. No cluster was run with more than 300,000 keys in a slot, so what follows is from reading. An ordinary world would need billions of objects
for such a slot. But players choose the ids of their tasks, and ten accounts may aim a million a day at one slot.

## Cause

A slot changes hands in one op on each side, and that op passed over all of its keys. A leader enters an op in its books before it proposes it, and answers nothing meanwhile.
If its followers have elected another by then, the op is lost, and the next leader does the same. At the old home the move would then never end. At the new home
nobody could use the slot's keys that have to be looked up there, since the old home has given it up. Either cell would keep changing its leader. No data is lost.

## Fix

A slot still changes hands in one op on each side, and the new home learns the same owners, so the model is unchanged. The work is done ahead.

- The books keep two records where they had one: the cell's *guests*, and a *directory* of titles, by slot (`cell/src/state/books/directory.rs`).
- Each `Entitle` op sends up to 4,096 titles ahead. The directory knows which have gone, and one that changes counts as unsent again. `HandOver` sends whatever is unsent,
  so no right depends on the mover, which only waits until that is little. A new leader goes on from there.
- The new home sets the titles aside in a directory of their own. With `Slots` it takes that in, slot by slot. If it has a key as a guest, that overrides the title. Its upkeep drops both later.
- If the move is called off, or goes to another cell, the letter `DropTitles` says so, and all titles count as unsent.
- Titles that are of no more use are freed on another thread. The mover no longer hashes or sorts all that the store has listed of a crowded slot.

We had considered three other ways. The new home could enter the titles as they come, but it may keep or lose an object between two pieces. The leader could log the op without
entering it, which only moves the stall. The mover could refuse such a slot, and then the node could not be drained.

## What it cost

There are two new ops, `CallOffDeparture` and `Untitle`, a new letter, and a new counter, `handover_pieces`. `Entitle` and the books have new encodings. Backups hold none of these.
During a handover in pieces, the old home has two records of each key. To find a key's owner takes up to three lookups, where it took one.

## Tables in pieces

That was not enough. A slot with 3,000,000 keys of 70 bytes was moved twice between leaders without Raft, in 733 steps each time, in the same kind of build. The last step took 12 ms at most at the old home, and under 4 ms at the new.
But a hash table is moved when it doubles. The three longest steps took 324, 160 and 76 ms at the old home, and 160, 76 and 40 ms at the new. The next doubling comes at 3,700,000 keys, and would outlast
an election timeout in that build. From reading, each new leader would then meet it again. A release build was not timed.

That is so for any books of that size, whatever has filled them. Each checkpoint and each new leader also copies the whole books, so splitting the tables would only move the limit a little.

So the guests, and each slot's titles, are now in a `Table` (`books/table.rs`). Its records lie in pieces of 128, and its index grows by linear hashing, one small shard at a time. Copies of the books share each piece until they change it.
It has the order and the encoding of the `IndexMap` that it replaces, so no format has changed, and nor has the course of any seed. The mover's list of logged keys also gets its room beforehand.

A slot of 8,000,000 such keys was then sent in 1,953 steps between two cells' books, which were copied every 200 steps. In the same kind of build, the longest step took 49 ms of processor time at the old home, and 22 ms at the new. The medians were 8 and 4 ms.
A copy of the books took 3 ms. With shards four times as large the longest step took 85 ms, since the first after a copy unshares thousands. A lookup takes 23 ns among 1,000 keys and 78 ns among 100,000, where it took 15 and 55.

No real cluster was run with such a slot. Before its first and last piece the mover still looks through its cache and overlay, which `--memory` bounds. A retiring cell that finds no guest that can leave looks through them all, and so does `/census`.

## Tests

`no_step_of_a_handover_grows_with_its_slot`, in `cell/src/state/books/tests.rs`, was the expected failure. It has the same keys and limit, and now checks what the new home has, too.
Four tests beside it change a title after it has gone ahead, call a move off, send it elsewhere, and give the new home the object. One in `mover.rs` moves 40,000 keys twice, and counts the titles in each entry.

`the_first_seeds_that_grow_and_shrink_pass_with_handovers_in_small_pieces` runs seeds with one to three titles in a piece: plain, with late listings, with advances and with backups.
It fails if no title went ahead. `UNZONED_PIECE_SEEDS` tries more.

`no_piece_of_a_handover_moves_all_the_records_before_it` was the second expected failure. It has the same keys and limit. It asked whether the one table had grown, and now asks how large the largest part of either table is.
The tests in `table.rs` compare a table and its copies with an `IndexMap`, byte for byte, also with keys of one hash.

## Attempts to break it

That test passed with 2,000 seeds, 500 of each kind. But its usual 48 also pass if a title that changes is not sent again, since that seldom happens in time.
So `books/wandering.rs` has three cells' books pass one slot and three keys around at random, with late letters, in 2,000 runs. It passes, and catches that fault, a missing `DropTitles` and a wrong stamp, each within 16 runs.

Another AI model then tried, and found no fault. A trial build made the mover cut every handover into a few pieces, up to 30 ms apart, and give up at one piece in 25, calling the move off or not. It also checked after each handover
that every guest at home has a title, and that no title is of another cell's slot.

- 3,060 seeds that grow and shrink passed, with backups, advances, late listings, deletions and hanging disks. They had about 330,000 pieces, 10,000 moves called off and 66,000 `Untitle`. In the middle of a departure came
  1,750 keeps, 31,000 loans, 1,400 deletions, 1,770 cuts of backups and 380 farewells. No seed handed on a slot whose guest had a title that named another cell: only the tests of the books can reach that.
- `an_object_is_stored_only_by_its_owner_while_slots_wander` is new. Two slots move in ranges that differ, objects are made and deleted, receipts are late, and the books go through their encoding. It passed 20,000 runs.
  It fails if a changed title is not sent again, or without `DropTitles`. The 48 seeds with small pieces fail if the mover does not look through its memory again before the last piece.
- Real nodes of that build grew and shrank under faults in `operate.py`, with a restore (seed 9301) and with a `recover` that ended in a salvage (9302). No answer was wrong in 770,000 commits. The first run failed all the same, since one recording began
  after 6.8 s where 4 are allowed, in a debug build on a crowded machine.
- Two backups that `fc20509` took of a world that grew and shrank were restored by that build, and passed the check (9303).

By reading, a new leader sends no title twice, but logs all of the slot's stored keys again. So a crowded slot moves only if one leader lasts through all its pieces.

Another AI model only read `Table`, with empty tables, equal hashes and a record that is swapped with itself in mind, and found no fault. Its hash has no secret, so keys can be aimed at one shard. That one then grows as a whole, but has only eight bytes for each.
