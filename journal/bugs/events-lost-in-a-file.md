# `events` moved its cursor before its file was synced

An AI model that tested the system and had not written it found this by reading.

`events > file` flushed its output, and then let the cluster delete those events. A power cut at the reader would have lost them. The command now syncs a regular file after each batch, and stops if that fails. That costs a sync for each batch of up to 256 events.

A pipe has no way to say that its reader has stored anything, so that limit stays in the manual.

`events_that_cannot_be_synced_to_their_file_stay_unread` makes the sync fail. Without the fix the command succeeds, since it never asks.
