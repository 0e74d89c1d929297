# A message to an overlong name held up its sender's erasure for good

Found by an AI model that tested the system and had not written it.

## How it showed

A handler called `send_to` with a name of 257 bytes that a player had given, and carried on after `bad_name`. When the sender was erased, `$erase_account` was stuck. It could not be cancelled, and the account could never log in again.

## Cause

The inbox was put on the sender's list before its name was checked, and the erasure fetches all that is listed. It is the mistake of [caught-error-leaves-a-call](caught-error-leaves-a-call.md) in another place.
A caught `too_large` between the two accounts' lists also left the recipient's name where its erasure does not look.

## Fix

The name is checked first. An erasure drops names that no object can have, so one that is stuck ends after the upgrade. A task that has written one list and cannot write the other fails, whatever it catches. Taking the first entry back would need the room that is lacking.

## What it cost

Nothing.

## Tests

`a_message_to_a_name_that_is_too_long_does_not_hold_up_its_senders_erasure` and `a_message_that_finds_no_room_leaves_no_trace_of_its_recipient` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It ended two erasures that had not finished on 298533c1, one with 300 overlong names, within seconds of the upgrade. Thirteen odd names of up to 5,000 bytes, and 30 messages from tasks that had first made many objects, some at the limit, held up no erasure. An export afterwards had none of the 34 erased accounts' names.
