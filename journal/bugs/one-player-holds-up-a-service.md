# One player's calls held up everybody's

Found by an AI model that tested the system and had not written it.

## How it showed

A service took a second for each call. One player bought at the allowed rate for 20 s. Another's purchase then took 45 s.

## Cause

A node had one queue for each service, in the order of arrival.

## Fix

Callers take turns, and those with no try under way go first. The last 16 of the 128 places are kept for them, since a try may take minutes. A caller may hold no more of the queue than it leaves free.
Hints now reach the queue through a channel, so an attempt takes no lock of it.

## What it cost

One caller has at most 112 tries under way at a node, not 128. That holds for the world's own tasks too.

## Tests

`a_call_starts_at_once_behind_another_callers_flood` fails if all calls share a queue. In the case that first showed it, the purchase now takes 1 s, behind 8,673 calls.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester who had not written the fix reran the case that first showed it, once, on the merged programs: the purchase took 1 s behind 8,588 calls. There was no time to try a new way of breaking it.
