# `event-line-loses-its-number`: `events` printed an event without its part, number and key

Found by an AI model that tested the system and had not written it.

## How it showed

A body held a map whose keys were tuples. The whole line became `{"$msgpack": [...]}`, so a reader that went by `part` and `number` could not place it. The bytes had everything.

## Cause

What JSON cannot say is written as bytes, and the command asked that of the whole event.

## Fix

It asks that of the body alone, as the recorder does of a task's arguments.

## What it cost

Nothing.

## Test

`a_body_that_json_cannot_say_leaves_the_rest_of_its_line_readable` fails without the fix.

## Attempts to break it

An AI model that had not written the fix read the change, and reran the finder's two scripts once on a real node. Bodies with pairs or null as keys, or nested up to 997 deep, kept their part, number and key, and 300 large and 3,000 small events were all printed.
