# `later-backup-hides-messages`: a newer backup's messages were hidden from those who had seen an older one

Found by an AI model that tested the system and had not written it.

## How it showed

An older backup was restored by mistake, and then the newest. A player who listened in between got none of the 10 messages that only the newest has, and her gaps had `missed` 0.

## Cause

Merely listening moved her cursors to the middle world's start. Such a number does not tell which backup that world was made of.

## Fix

A listener crosses a skip only on the way to an entry. Until then its cursor keeps its meaning in every world that descends from the one that gave it.

## What it cost

The `gap` of a restore comes with the next message, as that of a recovery does.

## Test

`a_listener_that_hears_nothing_in_a_restored_world_keeps_the_cursors_of_the_one_before`.

## The trail

A listener that had had an entry of that channel or inbox in the middle world still missed the newer backup's messages, with `missed` 0.
[The lineage](recovery-hides-a-standbys-messages.md) shows that its cursor is foreign, but not where the two histories parted. Only the client knows that: it is where its cursor stood before it jumped.

So all three clients keep a *trail*: for each cursor, its last 8 far jumps. They send it with `listen`. A gateway takes a foreign cursor back to the furthest place of its own history from which it jumped (`api/src/numbering.rs`).
Nothing new is sent to clients, and one that has seen no jump sends what it did before.

The TypeScript and C# clients have the trail inside their cursors. In Rust, a new field of `Cursors` would break programs that build or match one. So a session keeps a trail by itself, and `Since::Trail` carries it to the next client.

The first form had only the numbers before the jumps. But a cursor that is over a million numbers into a lost stretch looks foreign, and would have got the backup's messages again. Where its jump landed tells its branch.
We also meant to move any cursor to the furthest such place, also forwards, so that a return to the middle world would repeat nothing. But a busy channel can count up to a number that another world gave, and the listener would then pass over messages. [A narrower rule](trail-repeats-messages.md) came later.

A client that has met a restore or a recovery stores up to 16 more numbers for each cursor. A listener that has left and joined a channel in the middle world gets what is kept of its earlier membership again, as after any lost leave.

`a_listener_that_has_had_messages_after_an_older_backup_gets_what_only_a_newer_one_has_and_only_once` runs the Rust client through three restores. `a_trail_gets_exactly_what_its_world_lacked_whichever_backup_that_was_made_of` tests the gateway, and three transcripts test each client.

## Without a trail

A listener without a trail still missed those messages, with `missed` 0. That is a client built at 298533c1, or a program that stores only the numbers, as `Since::Cursors` does.

No node can send it the right ones. Take two runs: the middle world is made of the older backup, or of the newer one. The last world and the cursor are exactly the same in both. In the first, the listener has missed messages, and in the second it has had them all.
We left the bug open for that reason. But the argument rules out only a right count, and the node does know that it cannot count.

**So such a gap now has `"unsure": true`, and a `missed` of at least 1,** which older clients see too. It is for a cursor of another history that no trail places, if the backup has anything of that listener's membership or inbox.
A deleted channel's count was already a lower bound, and now says so too. A gateway sends no unsure gap before it knows all the earlier worlds, since one of those may place the cursor.

It costs a false alarm in the second run. `listeners_and_readers_miss_nothing_in_a_cluster_that_has_stood_by_since_before_the_last_restore` forbade that. It now has two listeners: one with a trail must be told of no loss, and one without must get just two unsure gaps. Both must get the same messages as before.
`a_listener_that_no_trail_places_is_told_that_it_may_have_missed_what_only_a_newer_backup_has` takes the place of the expected failure.

What is left: a cursor that is below this world's numbers is told only with the next entry, since to move it sooner was the first bug on this page. Two worlds that began within a second are taken for one.

| option | why not |
|---|---|
| Count all of the backup's entries as missed | Built in 975de5b7. It states losses that did not happen as a fact, whenever one backup is restored twice |
| Send them all again | They would come twice in that same case |
| Put the parting point into the numbers | 53 bits have no room for it beside the start |
| Hide it in the cursor of a made-up channel | Old clients would show that channel to the game |

A listener that began with `listening` in the middle world does not get them either. It had asked only for what is sent from then on, but gets an unsure gap too.

## Attempts to break it

An AI model that had not written the fix listened with the cursors of every earlier world in two chains of four restores. Each got exactly the later messages, and no gap counted any as missed. It did not restore an older backup and then a newer one.

An AI model that had not written the fix ran the TypeScript, C# and Rust clients through a restore, a mistaken older backup in which they had a message, and the newest backup. Each got every message once, also the six that only the newest had. It found that a listener which merely connects to the mistaken world is taken back at once, if that backup is from before an earlier restore or recovery. It then gets all later messages again from the newest backup: 3 of 3 runs, in all three clients, and not with 7795c6e4.
