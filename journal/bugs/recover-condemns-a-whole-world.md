# recover-condemns-a-whole-world: `recover` asked for a salvage of a world that was whole

Found by an AI model that tested the system and had not written it.

## How it showed

`recover --lost n2,n3` was killed once it had held n1's cells. Both nodes returned, and served. A second run said `THIS WORLD CANNOT GO ON`, and the salvage that it advised lacked twenty tasks.

## Cause

Each cell had two leaders, in two eras, for as long as nobody moved n1's folder away. A tool took whichever answered first, and so compared one era's cell 0 with the other's cells 1 and 2.

## Fix

That state now ends by itself. A held era is *tentative* while its log has only empty entries. Its replicas say so, and give way to a leader of another era that has a majority and a log as good as theirs.
They are erased if that leader shows that it has their log, and are preserved otherwise.

`recover` ends the tentative time with a note in each held cell, before any other cell is told to shut the old era out. So no cell gives way once another has been released.
It waits for the map before that note, and no longer after it, which leaves three round trips in which a crash needs an operator's choice. A salvage's cut ends the tentative time too.
If a cell has two leaders after that, `recover` and `backup` say so, and refuse.

## What it cost

Two messages between replicas. The map keeps the era that gave way, so that cell's musters allow no stand-ins, as after the manual's earlier remedy.

## Tests

In `sim/tests/scenarios/returns.rs`. Both failed before, the first with the false verdict.

- `a_held_survivor_gives_way_to_a_majority_that_has_returned`
- `a_held_survivor_needs_no_operator_to_give_way_to_a_majority_that_serves`

## Attempts to break it

An AI model that had not written the fix reports this.

In nine clusters both lost nodes returned while `recover` ran or while cells were held, twice with `--secure`. Each world came back with every acknowledged payment, and no later run asked for a salvage. In two more, a salvage had been taken before the nodes returned, and `recover` refused and named both leaders, as the manual says.
