# `deep-reply`: a deep reply stopped the Rust client's session for good

## How it showed

A task replied with 1,001 lists, one in another. Neither it nor the session's next task was ever answered. A review of fc20509 found it.

## Cause

The node committed and sent any reply that was small enough. The client stops at 1,000 levels, takes that for a broken connection, resumes, and
is sent the same reply again. Views and messages were encoded in the same way.

## Fix

A reply, a view or a message that nests more than 1,000 deep is `too_large` when it is encoded, so its task does not commit. The same walk over
the bytes refuses a list whose `Serialize` states a wrong length, which no client could have read either.

## What it cost

One walk over each reply, view and message. Clients that use JSON could receive deeper replies, as raw bytes, and now cannot. No encoding changed.

## Tests

In `crates/api/tests/handlers/limits.rs`, both of which failed before the fix:

- `a_reply_a_view_and_a_message_have_a_greatest_depth`
- `a_list_that_misstates_its_length_is_not_sent`

The first case, with the Rust client and a real node, now passes.

## Attempts to break it

From reading, the Rust client's limit is for each reply, view or message by itself, so 1,000 levels fit. But the command `call` stopped at about 510, and said that the task had committed "with a bad reply".
It now prints the deepest: `the_deepest_reply_is_printed` failed before.
