# `cached-object-drops-in-a-rollout`: an object that had been read before a rollout still lost its field

Found by an AI model that tested the system and had not written it, in the fix of [drop-fields-left-on](drop-fields-left-on.md).

## How it showed

With `--drop-fields` left on, 30 objects were read, and then written during the next rollout. 29 lost the field.

## Cause

Each was cached without the field while it could be dropped. The write began from that copy.

## Fix

An object whose fields have been dropped is not cached as decoded.

## What it cost

Such an object is decoded at each use, until it is next written.

## Test

`a_field_is_kept_during_a_rollout_though_its_object_was_read_without_it_before` failed before the fix.

## Attempts to break it

An AI model that had not written the fix read the change and found no fault in it. It reran the case that showed the bug twice, on three real nodes, and none of 30 objects lost its field. It staged nothing new.
