# `new-events-file-is-not-synced`: `events >> NEW` synced the file, but not its name

Found by a model that had not written the code, by reading. No loss was seen.

## Cause

The cluster deletes events once the command has synced them to their file. A sync of a file does not cover its entry in a folder, so a power cut could take a new file away. Common file systems forgive that.

## Fix

Before it reads anything, the command syncs the folder of its output. If it may not open that folder, it syncs the whole file system.

## Test

`events_stay_unread_if_the_folder_that_names_their_file_cannot_be_synced` failed without the fix.
