# A start on a wrong folder made etcd pass the next old copy

Found by an AI model that tested the system and had not written it.

## How it showed

All nodes booted on an old copy, or on empty disks, and were refused. They then booted on a later copy, which also lacked acknowledged writes, and served it without a word.

## Cause

A refused node wrote its own count over etcd's. The only evidence left was the mark in the folder that was then thrown away.

## Fix

Only a folder that has the write which etcd names may name another.

## What it cost

[What a folder has, and what its witnesses claim](../285-evidence-of-a-loss.md) has the design, its cost and what remains.

## Tests

The random lives of `store/tests/evidence.rs` failed before. `a_folder_that_is_refused_leaves_etcd_able_to_refuse_the_next` came with the fix, and has this case alone. The script that showed it passes, with an old copy and with empty disks.

## Attempts to break it

An AI model that had not written the fix tried. It started a lone node and a rebooted cluster on two wrong folders in a row, and two clusters on four. In three worlds it accepted a loss, and then went back to the folders from before and just after that. Every one was refused, and the right folders served everything. But when 298533c1 had made the first wrong start, the upgrade served the next old copy, in four runs of four: upgrade-forgets-the-earlier-note.
