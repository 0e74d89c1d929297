# watched-views-swell-a-node: watches held memory outside any budget

**Fixed,** with `live-replies-outgrow-the-memory` and `few-accounts-fill-the-live-queries`. Each was found in 0.4 by a model that had not written the code. None needed a fault, and every account kept to its limits.

## How they showed

| bug | |
|---|---|
| watched-views-swell-a-node | 80 players each watched 250 objects with views of 100 KB. A node with `--memory 256MiB` grew to 2,260 MiB |
| live-replies-outgrow-the-memory | 48 accounts each watched 128 queries, which all replied with one object of 200 KB. Such a node grew to 1,280 MiB |
| few-accounts-fill-the-live-queries | 16 accounts each watched 128 queries of 512 objects. An honest player's first query was then refused |

## Cause

A gateway keeps the latest value of all that is watched, but limited only the number of watches, and the number of objects that queries had read. Both limits were first come, first served.

## Fix

Both are gone. A gateway counts the bytes of its watches, their values, and what their queries have read. A node's gateways share a quarter of `--memory` for that, and at least 64 MiB.
Beyond it, the account that holds the most loses its largest watch, with `too_many_watches`, until a sixteenth is free. What many watch is divided among them. [611](../611-what-watches-may-hold.md) has the options.

## Cost

A node now refuses watches that it used to take while the machine had memory, and may end one that is running. An operator who meets that raises `--memory`.

## Tests

`large_views_are_held_to_the_gateways_memory_and_one_that_many_share_counts_once`, `a_gateway_that_is_full_of_watches_ends_those_of_the_account_with_the_most`,
`large_replies_and_many_reads_count_against_their_watchers_memory_and_others_are_served` and `a_query_that_comes_to_read_more_is_counted_again_though_its_reply_is_the_same`, in `crates/gateway/src/tests/`. Each fails if no room is made.
