# `mended-log-still-counts-as-lost`: a log file that came late could not be put back

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A lone node started on a new machine before its newest log file had arrived. It wrote a new file under that name. With the true one back it had lost nothing, and still waited for `accept-loss`.

## Cause

The start recorded a loss that named no write, and deleted the receipt, which did. Nothing could show later that the log was whole again.

## Fix

[A short log is found anew at each start, and nothing is written meanwhile.](../590-judge-first-write-afterwards.md) That page has the cost.

## Tests

`whichever_file_is_amiss_the_store_opens_whole_or_does_once_that_file_is_back`, in `store/tests/refusals.rs`, and `a_lone_node_whose_log_is_short_goes_on_once_that_is_mended_or_accepted`, on a real node.
