# one-search-reserves-all-it-has-read: one long search stops all writers of what it has read

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

In a packed world with round trips of 4 ms, 100 players each wrote only their own object. One task picked an object by a value that changes a few times a second, and then read 900 players' objects one by one. No player committed for about six seconds, in five runs of five.

If that value stood still, players mostly waited under 30 ms. In one such run they waited 5 s, probably for [the related bug](one-reader-stops-its-players.md).

## The cause

Once a task's needs have changed twice, it reserves every object that it has read, and not only the one that misled it (`crates/cell/src/leader/route/waiting.rs`). A reservation stops all younger writers. Only a stall ends it, and a search that gets one object further each time never stalls.

## A cure to try

Reserve only the keys that were read before the need that was dropped, since only those can have changed the task's course. End a reservation after 250 ms. That has not been built.

## Its test

[`one-search-reserves-all-it-has-read.py`](../../testing/open-bugs/cases/one-search-reserves-all-it-has-read.py) shows it with 30 players.
