# Acknowledged objects in preserved copies were in no salvage

Found by an AI model that tested the system and had not written it.

## How it showed

30 tasks committed on two nodes of three, which then died. `recover` went on from the third, and one of the two returned and preserved all three cells. Each copy was read as the manual said. One or two of the 30 objects were in no salvage, and none named them.

## Cause

Changes to a borrowed object are in the borrower's log until the owner has taken them. A salvage dropped those that were for a cell in `--without`, and the owner's own copy had the value from before the loan. Copies could only be read one by one.

## Fix

- A node's copies are put side by side in the scratch folder, and it makes one store of them. Loans are then settled as in any backup.
- Where the owner is left out, a value that was logged whole is kept, in a part of its own. That holds for the salvage of a live world too.
- Each object that was changed on loan from a cell that is left out, or is lent to one, is named.

The last two alone would not do. A small change to a larger object is logged as a patch, which means nothing without the owner's value.

## What it cost

Each cell tells a backup's tool what it has lent. Copies of different nodes are still read apart.

## Tests

`a_salvage_keeps_what_a_borrower_wrote_whole_and_names_the_other_loans` failed before the fix, and `copies_that_are_read_together_have_every_acknowledged_write` hung until it was stopped.
The case that first showed it passed three times, in each of which one or two objects were kept in this way. It needs a loan to be open, and passed once without the fix too.

## Attempts to break it

An AI model that had not written the fix tried. It held for two sets of three copies that were preserved under load, with 20,501 acknowledged tasks: read together they had every account's last task, and the gold summed to zero. In 6 readings of only some copies, and 8 salvages of a live world without a killed cell, half of them `--shared`, no key came twice and no account was stale without being named. All 8 objects that were kept from loans were restored whole.
