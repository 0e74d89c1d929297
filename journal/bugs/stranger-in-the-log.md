# `stranger-in-the-log`: a stranger could put a line separator into a node's log

## How it showed

A request without a token asked the admin port for a path with U+2028 in it, and another for one with U+202E, which reverses the text after it. Both were logged as they came. Some viewers and scripts start a new line at the first.

## Cause

The refusal quotes the path. HTTP allows no ASCII control there, and the logger escapes the C1 controls, but nothing escaped the rest of Unicode.

## Fix

All of the path but printable ASCII is escaped.

## What it cost

Nothing.

## Tests

`a_stranger_at_the_admin_port_starts_no_line_in_the_log`, in `crates/node/tests/process/bad_input.rs`, failed without the fix.

## Attempts to break it

Before the fix, text with newlines was also sent to the peers' and the players' ports, with TLS and without, and as the names of 39,700 tasks. No line of a log was forged.

After it, another AI model put U+2028 and U+202E into methods, paths and headers at all three ports, and into tokens, accounts, tasks' names, ids and keys. None of that was logged. The admin port of that node asked for no token, so the fix itself was only read.
