# channels-swell-a-node: quiet channels hold memory beyond the budget

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Three nodes had `--memory 256MiB`. 400 players at one of them were each in 64 channels with full windows, and nobody was sending. When they listened, that node grew to about 4 GB, and stayed there. If they did not listen, no node passed 356 MiB.

## The cause

A gateway keeps each channel twice, as stored and as decoded (`Source`, in `crates/gateway/src/sources.rs`), even for a listener who is sent none of it. The owner's leader keeps a third copy outside its cache, to make the next edit from. None of them counts against a budget. By reading, inboxes do the same.

## A cure to try

Keep at the gateway only the entries that some listener has yet to be sent, and at the leader only the last number. Or count both against `--memory`. That has not been built.

## Its test

[`channels-swell-a-node.py`](../../testing/open-bugs/cases/channels-swell-a-node.py) shows it with 80 players on a lone node.
