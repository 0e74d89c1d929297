# A player could choose a name whose erasure took another's events and messages

Found by an AI model that tested the system and had not written it, by reading. The fix's author reproduced it.

## How it showed

In the test kit, two accounts whose names have the same XXH3 each emitted an event and sent a message. One was erased, and the other's event and message went too.

## Cause

Both were marked with an unseeded XXH3 of their account. That multiplies pairs of words, each mixed with a known constant, so a second name is made by swapping the factors.

## Fix

An event stores the account's name. A message, whose mark must be small, has 8 bytes of its SHA-256. A log counts its newer marks, so that a weak hash is compared only with the marks that format 7 made. Those stay as weak as they were.

## What it cost

An event is longer by its account's name. A tracked message takes one SHA-256. Neither was measured.

## Tests

`an_erasure_spares_the_events_and_messages_of_an_account_whose_name_has_the_same_xxh3` failed before the fix. `an_erasure_that_format_7_began_ends_and_takes_only_its_own_events_and_messages` has marks of both kinds in one log.

## Attempts to break it

An AI model that had not written the fix had 40 accounts emit events and send messages under 298533c1, and again after the upgrade, so that logs had marks of both kinds, and then erased 20. A backup had none of their names, and the others' 40 events and 40 direct messages were all there. The same held when 151 accounts of 202 were erased while nodes were killed. It had no two names with the same XXH3: the test's pair has characters that a login does not allow.
