# After a recovery, a lost session's name was given out again

Found by two AI models that tested the system and had not written it, each by itself.

## How it showed

Two nodes elected a leader while the third was down, and it opened a session for a phone. They were lost, and `recover` went on from the third. A later leader gave that name to the same player's laptop. The phone resumed, and was told that its task had committed, with the laptop's reply.

## Cause

A minted name has the index at which its leader began, which no two leaders that commit anything share. A recovery goes back in the log, so two can.

## Fix

A recovered cell ends each name with its era, which no two recoveries share. The first idea was to add the era to the index, which is shorter. But that only makes a second recovery's repeat unlikely.

## What it cost

Names that a recovered cell mints are ten bytes longer.

## Tests

`a_recovered_cell_mints_other_names_than_a_lost_leader_that_began_at_the_same_index` fails without the fix.

## Attempts to break it

An AI model that had not written the fix tried. It gave no name twice among 102 sessions and objects, nor one key to two of 51 outside calls, over two recoveries with four rounds of restarts on each side of each. The build before the fix passed that case too, so it shows little. A lone node of three cells was also taken back to one copy of its folder four times, in each of two runs. There two leaders did begin at one index and count alike, and only the new ending kept their sessions' names apart.
