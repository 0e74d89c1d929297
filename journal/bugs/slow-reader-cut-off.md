# slow-reader-cut-off: a node shed a player who was reading all the time

## How it showed

An AI model that tested the system and had not written it found this. At 20 kbit/s, a reply of 200 KB never arrived. The node shed the connection every 13 s, and each resume began the reply again.

## Cause

Progress was what `write` had taken, and Linux offers room only once a third of the send buffer has drained. The node's pings had the same fault: one waits behind all that the kernel holds, so a slow reader that sent nothing was taken to have vanished.

## Fix

Progress is what the other end has acknowledged, by `SIOCOUTQ`. A connection is not silent while it is getting further with what was on its way at the last look. That its kernel acknowledges new pushes or pings does not count, or a frozen game would never be noticed.

## What it cost

One `ioctl` at each look at a connection, which is every 15 s without hooks, and two a second for one that is stalled. It needs one line of `unsafe`.

## Tests

`a_player_is_not_shed_while_it_reads_however_slowly` and `a_player_has_not_vanished_while_it_reads_what_is_ahead_of_the_ping` failed without the fix.
In the first case nobody is shed now. C# had its answer after 89 s, and Rust after 146 s. TypeScript had none within the case's 150 s: it sees no part of a frame, so it doubles its own wait until that suffices. Given longer, it had the answer after 218 s.

## Attempts to break it

An AI model that had not written the fix tried. It used a game with hooks, and links of 40 kbit/s. All three clients got 60 replies of 5 KB, in 65 to 81 s: C# and Rust without a drop, and TypeScript with three, whose cause was not looked into. A frozen player whose kernel still took small pushes was dropped after 15 s. One whose pushes filled the link was dropped only after 37 s, where `drop_after` is 15 s.
