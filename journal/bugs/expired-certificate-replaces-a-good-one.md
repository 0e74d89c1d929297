# An expired certificate replaced a good one

Found by an AI model that tested the system and had not written it.

The players' certificate was replaced by one that had expired. The node took it up without a warning, and stayed ready while nobody could connect. Nothing looked at its dates.
Such a change is now refused, whichever certificate of the chain is out of date, and tried again every two seconds, so one that is not valid yet is taken up in time. At the start it is only warned of: refusing would take a replica from its cells, and help no player.

`a_node_starts_with_an_expired_certificate_but_changes_only_to_a_valid_one` shows it.

## Attempts to break it

An AI model that had not written the fix reports this. Where it found a fault, the mending of that has had no such attempt.

A tester gave a running node an expired certificate, an expired one with a new key, and one that was not valid yet. The node kept its good one each time, and took up the last once its time had come. But a fresh certificate with an expired intermediate was taken up with no warning, and a verifying client could then not connect, in 3 runs of 3.
