# `restore-after-recover-repeats-messages`: direct messages came twice

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

`recover` went on from a node that had been down, and a listener connected. The operator saw how much was lost, and restored the last backup instead. All three clients got messages 2, 3 and 4 a second time.

## Cause

The recovered world stepped the inbox's cursor back to its log's end, from 4 to 1. A client's trail notes only far jumps, so nothing remembered the 4.

## Fix

The cursor stays where it is, as a channel's does, until the next entry's skip takes it along. That is a far jump. Only a cursor that is above where the skip will land still steps back, and that step is far too. Having trails note every step would have needed new clients. It cost nothing.

## Tests

`a_cursor_that_is_ahead_of_a_recovered_inbox_stays_until_the_next_entry`. Two older tests expected the step back. They now expect none, and that nothing comes twice.
