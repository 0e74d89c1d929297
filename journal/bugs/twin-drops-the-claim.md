# An old copy that started beside its node was not marked

**Open.** An AI model that tested the system and had not written it suspected this, by reading. The author of the fix showed it on the real store.

## How it showed

An old copy of a folder was started while the right one ran on the same machine. It was not marked as having lost writes, then or at any later start. Only etcd was left as a witness, and a lone node has none.

## Cause

A start that found its note locked deleted it, with its [claim](../285-evidence-of-a-loss.md). The running process went on writing to a file without a name.

## What was tried

The locked note is renamed, and each start judges the claims of all such notes. One is removed when its process has ended, by a folder that has all that it claims. No start that finds one is proved.

To copy the claim once would miss what the first process logs afterwards. The second test has that case.

## What it cost

A start lists the folder of notes once more. A copy that shares its original's `--proof-dir` is now marked while that runs, as it always was once that had stopped.
A start with `--no-proof` still removes the notes, with their claims.

## Why it was undone

`cluster up` runs a copy of its folder beside the original, with the same notes. With this cure, whichever starts later may be marked: `a_copy_of_a_clusters_folder_runs_beside_the_original` failed so.
It is kept as [a patch that is not merged](twin-drops-the-claim.patch). It needs `cluster up` to give a copy notes of its own first.

## Tests

`known_bug_an_old_copy_is_marked_though_the_right_folder_is_still_running` and `known_bug_what_a_node_logs_after_a_twin_has_taken_its_note_is_missed_in_the_twins_folder` are expected to fail. They pass with the patch.

## Attempts to break it

An AI model that had not written the fix started one or two old copies, or folders without a store, beside a lone node, in 13 rounds with restarts in several orders. No copy was served, and the right folder always was. Nothing was lost in a cluster of three either, in 14 such rounds and 3 in which a copy took a paused node's place. A copy that shared the original's `--proof-dir`, had its loss accepted and kept running got the sound original marked at its next start, in 3 runs of 3. ffc20696 marked neither, and the recovery guide warns against sharing that folder.
