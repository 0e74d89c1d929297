# An older build deleted an empty channel before its time

Found by an AI model that tested the system and had not written it, by reading. The fix's author reproduced it.

## How it showed

In the test kit, a build that keeps empty channels for two hours emptied one. A build that keeps them for a second deleted it within the first hour.

## Cause

The sweep went by the period of the build that ran it.

## Fix

A channel stores until when the build that emptied it would keep it. The sweep takes that or its own build's time, whichever is later.

## What it cost

A shorter period holds only for channels that are emptied later.

## Tests

`an_empty_channel_is_kept_as_long_as_the_build_which_emptied_it_would` failed before the fix.

## Attempts to break it

An AI model that had not written the fix tried. It took ten channels through each of six chains of two to four builds on a real node, with kills in between. The periods ran from 0.5 s to for ever, and in four chains the channels were joined and emptied again. None was deleted before the time of the build that last emptied it, and all went within 15 s, but for those that were to be kept for ever.
