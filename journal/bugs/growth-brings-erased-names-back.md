# `growth-brings-erased-names-back`: a new node put erased accounts' names back into a following backup

Found by a model that had not written the code.

## How it showed

Twenty accounts were erased, and after `--keep` no file had their names. A node was added, and the next cut had 64 keys that named 19 of them, with no values.

## Cause

A cut listed every key that had changed and was absent, whether or not the chain had its object. A cell that hands a slot over sends every key that it has in memory, deleted ones too, and that counts as a change.
It is [erased-name-returns-in-a-cut](erased-name-returns-in-a-cut.md) by another way.

## Fix

A cut lists no name of an absent object at all. It stores 128 bits of the key's SHA-256 (`backup/src/gone.rs`), and readers compare those. Cuts of format 3 list keys, and are still read.

| option | why not |
|---|---|
| Leave absent keys out of a handover | A leader takes a key that it has cached or that is watched for its own, even if there is no object, so the new home must be told. And it closes only this way |
| List only the keys that the chain has | Nodes write their parts themselves, so the command would have to search every layer for each deleted timer and session, at every cut |
| xxh3, as the indexes have | Players choose names. One who found a collision could delete another's object from every restore |

## What it cost

Backups have format 4, which 0.4 refuses. A deleted object takes about 17 bytes in a cut, and to read a chain takes a SHA-256 of each key. Somebody who has a cut and guesses a whole key can confirm that it was listed.

## Tests

`a_new_node_brings_no_name_of_an_erased_account_into_a_following_backup` failed without the fix. `a_chain_of_release_0_4_is_read_without_the_objects_that_it_lists_as_gone` reads files that 0.4 wrote.
