# `newcomer-ends-older-watchers`: a second watcher of a key could end the first

Found by an AI model that tested the system and had not written it.

## How it showed

A watcher was added to a key while the connection was over its rate of new watches. The key's older watcher ended with `too_many_watches`, in all three clients.

## Cause

A newcomer must get no value that is older than itself, so the client stops the key's watch and starts it afresh. The node counts that as a new watch, and its refusal went to every watcher.

## Fix

Such a start is tried again each second while the node has no room, and nobody is told. After 30 tries all are told, since a watcher that is silent for good is worse than one that has ended. Other refusals, and those of a new key, end the watch at once.

## What it cost

The key's values are late until a try succeeds.

## Tests

Three transcripts in `clients/transcripts/4-pushes.txt`, from "a fresh start that finds no room ends no watcher" on, failed in each client without the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix reran the first case in all three clients. In three runs of 45 s it then added 4,687 watchers to five keys for each client, far over the rate of new watches, through stalls and 34 cuts. No watcher that had had a value ended, none got a value older than itself, and all that were left reached the last value.
