# An old copy that started beside its node was not marked

An AI model that tested the system and had not written it suspected this, by reading. The author of the fix showed it on the real store.

## How it showed

An old copy of a folder was started while the right one ran on the same machine. It was not marked as having lost writes, then or at any later start. Only etcd was left as a witness, and a lone node has none.

## Cause

A start that found its note locked deleted it, with its [claim](../285-evidence-of-a-loss.md). The running process went on writing to a file without a name.

## Fix

The locked note is renamed, and each start judges the claims of all such notes. One is removed when its process has ended, by a folder that has all that it claims. No start that finds one is proved.
To copy the claim once would miss what the first process logs afterwards.

This was undone once, since it stopped copies of a whole cluster: `cluster up` ran a copy with the original's notes, and whichever started later could be marked. That was a bug even without it, whenever the two ran in turn.
Now `cluster up` and `dev` give a folder that they find copied or moved a `--proof-dir` of its own (`unzoned/src/cli/notes.rs`), which `cluster.json` keeps.

| another name for a copy's notes | why not |
|---|---|
| The folder's path | A fresh copy would be judged by the notes of an earlier one at that path. And every existing cluster would lose its notes at the upgrade |
| A file in each node's folder | A node of the copy whose folder is emptied would write to the original's note |
| The node's addresses, or etcd's | A change of address would hide an old copy |

## What it cost

- A start lists the folder of notes once more.
- To move the folder of `dev` or `cluster up` counts as a reboot, and an old copy of such a whole folder at another path is served as a world of its own. Each node of a copy leaves a few KiB in `/dev/shm` until the next reboot.
- A copy that is started with `node` and shares its original's `--proof-dir` is now marked while that runs, as it always was once that had stopped. So is one that an earlier build's `cluster up` or `dev` has already started: rename its folder.
- A start with `--no-proof` still removes the notes, with their claims.

## Tests

`an_old_copy_is_marked_though_the_right_folder_is_still_running` and `what_a_node_logs_after_a_twin_has_taken_its_note_is_missed_in_the_twins_folder` were expected failures. `an_old_copy_of_a_lone_nodes_folder_is_refused_while_the_node_runs` has real processes.

`a_cluster_and_its_copy_each_go_on_after_the_other_has_written` and `a_world_of_dev_and_its_copy_each_go_on_after_the_other_has_written` have the copies. All failed without the fix.

## Attempts to break it

An AI model that had not written the fix tried its first form, which gave copies no notes. It started one or two old copies, or folders without a store, beside a lone node, in 13 rounds with restarts in several orders. No copy was served, and the right folder always was. Nothing was lost in a cluster of three either, in 14 such rounds and 3 in which a copy took a paused node's place. A copy that shared the original's `--proof-dir`, had its loss accepted and kept running got the sound original marked at its next start, in 3 runs of 3. ffc20696 marked neither, and the recovery guide warns against sharing that folder.

An AI model that had not written the fix started one or two old copies, or folders without a store, beside a lone node in 17 rounds. Each was marked, and the right folder never was; a cluster of three lost nothing in 10 such rounds. Folders of `dev` and `cluster up` that were copied, moved and restarted at random served the right data at all 92 starts. But a copy that was given a `--proof-dir` once went back to its original's notes at its next start with other flags, and both were marked, in 4 runs of 4. And after a folder had been renamed, a backup from before that was put in its place was served without the later tasks, in 4 runs of 4, where the last release marks it.
