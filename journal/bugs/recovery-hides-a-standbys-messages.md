# `recovery-hides-a-standbys-messages`: a recovery made another world's cursor pass for this one's

Found by an AI model that tested the system and had not written it.

## How it showed

A cursor from a world with a higher start met a restored standby that had since been recovered. All 10 of that world's messages were passed over, with `missed` 0.

## Cause

A gateway guessed a cursor's history from its size, and from whether there had been any recovery. [inbox-comes-again](inbox-comes-again.md) was the opposite wrong guess.

## Fix

A world knows its *lineage*: the starts of all restores and recoveries that led to it. The map has its own. A backup's manifest takes them along, and a restore stores them as an object `@ancestor/START`, which later backups carry on. A gateway reads that chain once.
A cursor is of this history if its run gave it, or if it closely follows one of those starts or the end of one of the run's stretches. Any other is foreign, and gets all of this world's own messages. For those of the backup, see [later-backup-hides-messages](later-backup-hides-messages.md).

By reading, events' readers do not have the mistake: a `done` that the part never gave moves nothing.

## What it cost

One small object for each restore of a restored or recovered world, and a field in such a world's manifests.
A cursor of this history is taken for a foreign one if it is over a million numbers into a lost stretch. In a restored world, its holder then gets that world's kept messages again.

## Test

`a_cursor_of_another_history_gets_all_of_this_worlds_own_messages_whether_it_is_higher_or_lower`. With the old guess put back it fails: the channel's message never comes.

## Recoveries that the map lacks

Without etcd, a gateway knew only the latest recovery. So it took any cursor between the map's last start and that one for this history's, since it might be of a lost recovery, and the messages were hidden again. The author of the fix found that.
To take such a cursor for a foreign one had brought [inbox-comes-again](inbox-comes-again.md) back.

Now each cell keeps every era that it has noted (`cell/src/state/books/notes.rs`), and pushes them all with a feed's first push and after each new one. The guess is gone.

A checkpoint stores the replaced eras as peers with ids that no cell has, so its layout is the same. We first put them after the books, where a checkpoint has its marks and its digest. A push's list is one zero byte if it is empty, as its single era was. So nothing changes in a world that has never been recovered.

One case has changed sides. If a restored world is recovered twice without etcd, and the second survivors never heard of the first recovery, a cursor of the first is like a foreign one in every way. Its holder gets that world's kept messages again, unless it keeps [a trail](later-backup-hides-messages.md#the-trail).

`a_cursor_of_another_history_gets_this_worlds_messages_after_a_recovery_that_the_map_lacks` failed before. `a_gateway_is_told_of_all_eras_at_first_and_after_each_new_one` and `a_checkpoint_keeps_every_era_and_takes_none_for_a_peer` test the cell's part.

## Attempts to break it

An AI model that had not written the fix ran two chains of four restores that began with backups of ffc20696, and killed the tool eight times before each restore. Cursors of every ancestor got exactly the later messages, and `list`, `export` and `inspect` showed the `@ancestor` objects. It found that ffc20696 calls a sound backup with the new field damaged, since the format's number was not raised. It did not try recoveries, foreign cursors or backups of 298533c1.

An AI model that had not written the fix upgraded folders that 298533c1 and 7795c6e4 had stored after a recovery, recovered each again without etcd, and restarted the survivor. Eight TypeScript and Rust listeners, half of them of 298533c1, got every message once (one run for each). In a further run the recovery under 298533c1 had itself lost messages, and most listeners missed the two that followed it, which were sent before the upgrade. A foreign cursor got all 12 messages of a standby that had been recovered without etcd, and 2 from a build without the fix (one run each).
