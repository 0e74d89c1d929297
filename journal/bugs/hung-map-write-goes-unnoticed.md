# A spare whose disk hung stayed ready, and blocked rebuilds

Found by an AI model that tested the system and had not written it.

## How it showed

A spare spent 150 s in one sync of its map. It was `ready`, and the two cells that it had been given were never rebuilt.

## Cause

A node hears of a map only once it has saved it, and nothing watched that write. A save that failed was the opposite: the node went on with a map that it could forget.

## Fix

The save is watched like the store's threads. The node is unready after five seconds, and stops after two minutes, when its seats go to another. If a save fails, the node stops and says why.

## What it cost

A spare with a full disk now stops, as any other node does.

## Tests

`a_node_whose_save_of_the_map_hangs_is_not_ready_until_it_moves` and `a_node_that_cannot_save_the_map_stops_and_says_why` both waited in vain before. The script that showed it passes: the cells were rebuilt after 140 s.

## Attempts to break it

An AI model that had not written the fix tried. It hung the map's save for 20 s on one voter, and on all three, while a fourth node joined under load, and in a third run failed that save with a full disk. The hung nodes were unready and said why, and the failed one stopped and said why. All were ready afterwards, and none of 3,917 tasks was wrong.
