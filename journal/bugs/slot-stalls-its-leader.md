# slot-stalls-its-leader: a slot with millions of keys may never finish its move

**Open.** It is what remains of `crowded-slot`.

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

A slot changes hands in one op on each side, and that op passes over all of its keys. A leader enters an op in its books before it proposes it, and answers nothing meanwhile.
If its followers have elected another by then, the op is lost, and the next leader does the same. At the old home the move would then never end. At the new home
nobody could use the slot's keys that have to be looked up there, since the old home has given it up. Either cell would keep changing its leader. No data is lost.

## Fix

None yet. Three were considered, and none was written:

- The new home could enter the titles as they come. But it may keep or lose an object between two pieces, so the rules of ownership and their model would change.
- The leader could log the op without entering it, and start again from the committed books. But each new leader and each checkpoint copies the whole books, which stalls it too, at some larger size.
- The mover could refuse such a slot. Then the node could not be drained.

Left to try: keep the titles by slot, in pieces that are shared between copies of the books. Then a handover would touch no key, and a copy would be cheap.

## Tests

`no_step_of_a_handover_grows_with_its_slot`, in `cell/src/state/books/tests.rs`, counts the keys that the old home's last step passes over. It is expected to fail.
