# `first-listener-counts-a-skip`: a node's first listener was told of millions of missed messages

Found by an AI model that tested the system and had not written it.

## How it showed

In a world that had been restored three times, a listener had missed 3 messages of a channel that was since deleted and made again. If it was the first to listen at its node, it was told of 6 to 7.5 million. Its second connection was told of 3.

## Cause

A count leaves out the skips of [the world's lineage](short-skip-is-counted.md), and a gateway reads the earlier worlds' starts only when it has a listener. Foreign cursors waited for that, and counts did not.

## Fix

A channel's gap that counts anything waits until the lineage is whole. An inbox has all its own skips, so its gaps do not wait.

## What it cost

In a restored world, such a gap at a node's first listeners comes one read later for each restore. If the cell with an earlier world's starts is down, it waits for that cell, and so does what follows it in that channel, or behind its `left`.

## Test

`no_missed_messages_are_counted_before_the_earlier_worlds_are_known`.

## Attempts to break it

An AI model that had not written the fix reran the first case, and all six counts were 3. In two worlds with three or four restores behind them, one begun under 298533c1, it then gave a restarted node its first listener 12 times, just as another node was killed or paused, or both others were. Each was told of 3 and of its `left`, within 7 s. In the four rounds without a majority, the node closed the connection, and the next one got that answer.
