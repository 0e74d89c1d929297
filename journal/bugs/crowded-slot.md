# crowded-slot: a slot with too many keys for one frame broke its cell at the next growth

## How it showed

A key's slot is a public hash, and a player chooses the ids of its tasks. In a review of fc20509, four accounts each used 72,000 ids that all fell
into one slot, which is within a day's quota. When a node was added, the move never ended. The slot's cell went from one election to the next,
also after a restart of every node, and no log said why.

## Cause

A handover put all of a slot's keys into one op, here 69 MB, and all of their titles into one letter. A frame between nodes holds 64 MiB,
and a longer packet was dropped without a word. So the entry could never commit, and each new leader made it again.

## Fix

- The mover logs at most 4,096 keys in one entry. The others go ahead in `Entitle` ops, no faster than they commit, while tasks carry on. Those give
  the keys the titles that they will need as guests, which change nothing as long as the cell is their home. So a new leader simply starts again.
- The handover itself is still one op. It posts its titles as several letters in a row. The new home sets them aside in its books, and enters them all with the last,
  so a slot still changes hands in one step on each side, as in the model.
- No more than about 8 MiB of letters is sent again at once.
- A node logs an error if a packet is too long for a frame, and in the simulator such a packet fails the run.

The other things that are logged or sent were read for the same fault. A snapshot's books had it: see `books-too-large`. Entries are sealed between
tasks, loans and letters, and packets of mail and answers are closed at 2 MiB. The largest single item is a session's `Return`, at about 20 MB.

## What it cost

There is a new op, `Entitle`, and a new letter, `Titles`. The books have one more field for each other cell. Backups hold none of these.

The first and the last step still pass over all of the slot's keys at once, and the leader does nothing else meanwhile. With 300,000 keys of 240 bytes, in a debug build,
they took 470 and 280 ms of processor time at the old home, and 30 ms at the new. So a crowd can still cost its cell an election or two. From reading, one of millions of keys could cost it
every election, for as long as the move is planned. That was not run. To end it, the books would have to keep their titles by slot.

## Tests

In `sim/tests/scenarios/slots.rs`, with 14,000 long keys and a limit of 3 MiB on a packet: the slot moves, also when both leaders are lost among
its pieces. Both failed before the fix. A third test takes a backup while half of the slot has arrived. Half of the seeds from 300,000,000,000 log a handover's keys a few at a time.

The first case was run again on real processes, in a debug build on a crowded machine. The move had ended at the first look, 20 s after the node was added, and 60
bystanders' tasks committed at each of three looks. The slot's cell went from term 2 to term 6 during the move.

## Attempts to break it

- Random seeds never post a `Titles`. So a build was made with one title in a letter, and one to three keys in an entry. It passed 3,280 seeds that grow and shrink, among them some with backups, recoveries, advances and hanging disks.
- The letters are the same in books that were read from a checkpoint (`books_that_were_read_from_a_checkpoint_cut_a_handover_into_the_same_letters`).
- A move was called off among its pieces, and the audit and a backup were right (`a_crowded_slot_stays_whole_at_home_when_its_move_is_called_off_among_its_pieces`).
  From reading, the titles that had been logged stay in the books, each until its object or its slot next moves. They cost memory, and neither the census nor drift takes them for guests.
- One more entry could outgrow a frame: `farewell-in-one-entry`, which is fixed.
- The slot with millions of keys was timed, and became [slot-stalls-its-leader](slot-stalls-its-leader.md). Its fix changed how titles are sent, and ended the two passes that are described above.
