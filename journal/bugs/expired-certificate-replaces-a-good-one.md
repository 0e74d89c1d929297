# An expired certificate replaced a good one

Found by an AI model that tested the system and had not written it.

The players' certificate was replaced by one that had expired. The node took it up without a warning, and stayed ready while nobody could connect. Nothing looked at its dates.
Such a change is now refused, and tried again every two seconds, so one that is not valid yet is taken up in time. At the start it is only warned of: refusing would take a replica from its cells, and help no player.

`a_node_starts_with_an_expired_certificate_but_changes_only_to_a_valid_one` shows it.
