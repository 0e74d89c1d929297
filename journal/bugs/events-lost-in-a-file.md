# `events` moved its cursor before its file was synced

An AI model that tested the system and had not written it found this by reading.

`events > file` flushed its output, and then let the cluster delete those events. A power cut at the reader would have lost them. The command now syncs a regular file after each batch, and stops if that fails. That costs a sync for each batch of up to 256 events.

A pipe has no way to say that its reader has stored anything, so that limit stays in the manual.

`events_that_cannot_be_synced_to_their_file_stay_unread` makes the sync fail. Without the fix the command succeeds, since it never asks.

## Attempts to break it

An AI model that had not written the fix reports this.

With 100 events unread, a tester ran `events` once into a full device, and once into a file whose syncs were made to fail. Both runs ended with an error. A third, which appended to a file, synced 12 times and got all 100. No real power cut was tried.
