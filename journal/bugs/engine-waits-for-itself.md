# The engine's one thread could wait for a place in its own queue

## How it showed

A review of fc20509 suspected it from reading. We staged it with over a thousand small batches during one slow flush, and the store stopped writing for good.

## Cause

While its memtable is full, `fjall` asks its thread to seal it at every batch, through a queue of 1,000. Having sealed it, that thread sends itself the order to flush, and waits if the queue is full. Nobody else empties it.

## Fix

The engine's limit is set out of reach, and the store seals a full memtable itself, once (`Tree::make_room`). The queue then holds a few messages at most.

## What it cost

Nothing that we know of.

## Tests

`thousands_of_small_batches_during_one_slow_flush_do_not_stop_the_engine`, in `crates/store/src/objects/tree.rs`, hung on the old store.

## Attempts to break it

The [runs against a model](store-halts-at-2gb.md#attempts-to-break-it) had memtables as small as 2 KB, with three cells writing and a sweep, and never hung.
By reading, the engine can still ask itself to seal a memtable, but only once for each new journal.
