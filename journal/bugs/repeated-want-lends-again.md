# `repeated-want-lends-again`: on a slow link, each large object was sent twice

**Fixed.** The simulator found it, in `huge-objects+packed/21311799`. No answer was wrong.

## How it showed

Four players read lists of 1 MB over links of 15 MB a second, with no fault. One task was `unavailable`, after a deadline that the seed had cut to 1.2 s.

## Cause

A cell repeats its want every 100 ms, and a loan took longer than that to arrive. The owner kept the repeat until the loan had been returned, and then sent the value again, which nobody needed. That took about half of the link, so the next loan was late too.
[copies-sent-again-and-again](copies-sent-again-and-again.md) had cured this for copies only.

## Fix

A repeat for an object of over 16 KiB is dropped while the letter that lends it to that cell is unacknowledged (`is_met`). A first want is not, and nor is a later repeat.

We first did so for objects of any size. One of the three runs in `contention.rs` then took 44 s, where 25 are allowed, so small objects were left alone. Of 36 such runs, 35 now take as long as without the fix, and one takes 14 s in place of 28.

The rule has since been [widened to objects of any size](../700-anchors-on-loan.md), and to a repeat that comes just after the loan has ended.

## What is left

In that seed the tiny cache also had copies revoked as soon as they were sent, and a late loan went back unused while the task's session was read from disk. Both cost a further transfer, and neither was changed.
`huge-objects+moves+talk+watchers+packed/21301955` failed the same check, with a deadline of 1.5 s and a session that was lent behind such values. It passes now, which may be chance: it was not traced further.

## What it cost

Nothing that we know of. A want that is dropped wrongly is repeated 100 ms later.

## Test

`a_want_that_was_repeated_while_its_loan_was_on_its_way_does_not_wait_for_another` failed without the fix. The first seed is kept.

## Attempts to break it

An AI model that had not written the fix had six players read and write four shared objects of 900 KB or 20 KB, on three real nodes with links of 15 MB a second. In four runs of 30 s, two with kills, pauses, a one-way cut and packet loss, all 11,784 tasks committed, with over 7,000 loans. No version was lost, stale or torn, and afterwards every object could be written from every node. With values that were rewritten whole, it counted 1.3 loans for each task, against 1.9 before this round's fixes (one run each).
