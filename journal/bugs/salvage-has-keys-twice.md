# `salvage-has-keys-twice`: a salvage had two values for a key, and a restore took either

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

A world grew from three nodes to six, and one node died just as slots began to move. Later its two fellows were lost, and the operator took a salvage. Up to 290 of 600 accounts were in it twice. Three restores of it undid 0, 49 and 144 payments that a sound cell had. No finding named those keys.

## Cause

The survivor had missed that its cell gave those slots away, so two cells took themselves for their home. The audit settled only keys of which some cell had a record, and an object that rests at home has none. For the slots it only noted "some slots have two homes, or none".

## Fix

Each slot's home is the cell that has its later version, and the finding names the slots. The other cell leaves out all of their objects but those that had yet to move, for which the new home has records. It is by slot and not by key, so an object that the new home has deleted does not come back.

## What it cost

Nothing for a sound world. A salvage that an earlier release took is not mended: the changelog says how to tell.

## Tests

`a_cell_that_has_forgotten_a_handover_of_slots_keeps_of_them_only_what_had_yet_to_move`, in `backup/src/audit.rs`.
