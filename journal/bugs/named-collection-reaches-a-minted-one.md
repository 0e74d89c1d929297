# `named-collection-reaches-a-minted-one`: a player who named a collection could empty another's

Found by an AI model that tested the system and had not written it.

## How it showed

A game used `Queue::named(code)` for lobbies. A player guessed the minted name of another's mailbox, gave that as the code, and took the letter in it.
With no attacker, `Map::named(room.name())` always gave `not_found` for a room that `insert` had named. An account whose name began with `~` could not use its own lists.

## Cause

A collection counted as minted if its name began with `~`, and `named` took any name.

## Fix

A chosen name that begins with `~` is stored with a second, which no minted name has (`Handle::chosen`). The runtime's own lists are named in the same way. The added byte does not count towards a name's limit.

We went through all else that takes a name. Channels, inboxes, eyes and topics have kinds of which nothing is minted, and a game's kinds cannot be the runtime's.
A `Ref` is meant to reach an inserted object. A handle of a timer or a collection is no name, and the manual says not to take one from players.

## What it cost

Nothing could be stored under such a name before, so nothing moves. A handle that `named` made from such a name, and that a game has stored, still leads to the minted collection.

## Tests

The three tests in `crates/unzoned/tests/kit/names.rs` failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reports this.

After an upgrade from 298533c1, a player used 14 names for a queue, a map and a sorted map, among them the names of minted collections, their halves, the same with a second `~`, and 256 tildes. In each of three runs every one started empty, took 600 entries and gave back just those. Three named collections of each type from the old release kept their entries.
