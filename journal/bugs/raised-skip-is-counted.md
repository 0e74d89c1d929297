# `raised-skip-is-counted`: after a restore, a raise of the numbers was counted as missed messages

Found by an AI model that tested the system and had not written it.

## How it showed

A recovery [raised the numbers](lower-era-reuses-numbers.md) above its own era. A channel was deleted and made again, and the world was restored. A listener that had missed 3 messages was told of 8 or 16 million.

## Cause

A manifest took the world's starts from the map. No map has a raise, nor an era that was replaced while etcd was away.

## Fix

Cells [keep all their eras](recovery-hides-a-standbys-messages.md#recoveries-that-the-map-lacks), and now list them in their summaries. A manifest has those of the backup's cut beside the map's. No release had a raise, so no release's backup lacks one.

## What it cost

A few bytes in a cell's summary for each era.

## Test

The scenario `numbers_skip_in_old_cells_and_new_for_an_era_that_is_below_another_cells` now ends with a backup, whose manifest must have the raised start.

## Attempts to break it

An AI model that had not written the fix reran the first case once, on eight nodes, and a raise did happen. The manifest had the raised start. The listener was told of 3 missed messages before the restore, and twice after it.
