# `bad-sector-spoils-all-later-cuts`: a base that could not be read never ended its chain

**Fixed.** It was found by an AI model that attacked the fixes of backups and of worlds, and had written none of them.

## How it showed

One part of the base answered EIO. The follower logged that it could not fold, and went on reporting cuts of which none could be restored. A flipped bit gave a new base at once.

## Cause

Every error of the store's but "not found" was taken for one that passes.

## Fix

The kind of error no longer decides it. A chain ends once three folds have failed to read it, with a new cut stored before each. So an outage of the whole store counts once.

## What it cost

A store that often fails reads gets a base that it did not need. A follower still refuses to start if the folder's last manifest cannot be read, since that says whose folder it is.

## Tests

`a_chain_that_cannot_be_read_gives_way_to_a_new_one`, in the simulator.
