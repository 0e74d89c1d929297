# hail-twice: after a failed handover, one loan could be used twice

## How it showed

Only with `--advances true`. A review of fc20509 staged it in the simulator, with one restart of a process and some lost packets:

    Durability: task 50 was told that x-9 holds 50, but task 60 found it gone

With one writer fewer, the lender panicked instead: "a leader in office got mail that its books cannot explain".

## Cause

A hail and its answer carried only the term, as if a term had one leader. It can have two. A replica drops its `Leader` when it hands over.
If Raft's transfer then fails, the same replica starts a new `Leader` in the same term. That one hailed again, took the answer to
the first hail for its own, and opened the line. An advance overtook the second hail, and was used. The hail then made the
borrower forget that advance, so the loan's own letter was taken for a new loan, with the old value.

## Fix

`Hailed` names the letter that it answers, and a leader heeds only the answer to the hail that it has posted itself.
A replica starts a second leader only when all of the first one's entries have committed, so within a term no two hails share a number.

The other users of the term were read for the same mistake, and none has it:

- The postmarks that have been seen belong to the replica, and outlive a leader. Each leader sends under a random name of its own.
- Feeds, reads from disk, listings and remote reads have random names, which a new leader draws afresh.
- Minted keys are named after the place in the log at which their leader started.
- An operator's order waits for its own entry, which commits before any handover.
- Nobody hears of the second leader as news, so what the first had dropped is sent again after a timeout. That costs only time.

## What it cost

The letter `Hailed` has one more field, on the wire and in the log.

## Tests

Two scenarios had both forms, until advances were [removed](advance-of-an-old-value.md). `the_answer_to_an_earlier_hail_of_the_same_term_thaws_nobody` keeps the rule. Both failed before the fix, and the review's own two pass. The model now has a leader that starts again in its term:
it is safe with the rule `answer-names-fence`, and without it a task reads an old value (`model/tests/models/advances/successor.rs`).
The seeds from 300,000,000,000 lose or delay the word that ends a handover.

## Attempts to break it

The replica was read for another way to start two leaders in one term. There is only the handover, which waits until nothing is in flight, and a new leader waits until the whole log is applied.
New seeds with advances, and with handovers that fail, all passed.
