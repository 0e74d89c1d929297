# Two restores of one backup gave out the same sessions

Found by an AI model that tested the system and had not written it.

## How it showed

A phone opened a session in a restored world. The backup was restored again, and the same account's laptop got a session of the same name. The phone resumed it, and was told that its task had committed, with the laptop's reply.

## Cause

A minted name is a slot, its version, the index at which the leader began, and a count. Two worlds that begin alike have the same of all four. That also held for a world that was wiped and founded again, and for `insert`.

## Fix

The map notes when its world was founded, to the microsecond. The low 24 bits are the world's mark, and are added to the index in every minted name. The mark never changes, so names are as unique within a world as they were.

We first meant to let a restore move the slots' version on at random. That does nothing for a wiped world. A separate random field would have pushed a session's key past the 23 bytes that need no allocation.

## What it cost

Minted names in a young world are up to five characters longer. A world from before format 8 has the mark 0. Two worlds can still agree by chance, about once in ten million, and the same account must then get the same place among the logins.

## Tests

`no_two_worlds_give_a_session_one_name_whether_they_are_new_or_restored_from_one_backup` fails without the mark.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester restored one backup of the previous release eight times, and opened ten sessions of one account in each world. All 80 names differed. No name came twice in any of six chains of restores either, with 28 restores and 828 sessions in all, and the first case passed in all three clients.
