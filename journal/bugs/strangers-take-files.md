# Strangers could take the files that a node keeps for its store

## How it showed

A node had a hard limit of 4,096 open files. Strangers, with no token or certificate, held connections at all three ports. After 4 s the store could not open
its next log file, and the node stopped.

## Cause

Players are turned away when a quarter of the limit is left. But the admin port and the peers' port each held 512 strangers whatever the limit, and so took
all of that quarter.

## Fix

One place shares the limit out (`Files`, in `node/src/process.rs`). A quarter is reserved, and at most 4,096, where it was 2,048. Each of the two ports may
have an eighth of the reserve.

## What it cost

With a limit under 16,384, those ports hold fewer than 512 callers at once. With one over 8,192, up to 2,048 fewer players fit.

## Tests

`strangers_at_every_port_leave_the_node_files_of_its_own`, in `crates/node/tests/process/bad_input.rs`. It fails if each port may hold 512 again.

## Attempts to break it

Two nodes of three had limits of 512 and 1,024 files. Strangers opened 6,000 connections at each port, and held 1,100 at a time. Meanwhile the third node restarted, and 120 MB were written under checked payments.
Neither node stopped, and every wallet was right.

An AI model that had written none of the fixes ran the review's scripts again on 06d371e, in debug builds on a crowded machine. With a limit of 4,096 and strangers at all three ports, the node had at most 3,335 files, and served 128,460 tasks in its 45 s. With 1,024 and two ports it had 825, and served 141,270.
The control, with strangers at the players' port alone, had 3,100 and served 188,100.
