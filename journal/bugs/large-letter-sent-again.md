# `large-letter-sent-again`: a late letter of a megabyte was sent again ten times a second

**Fixed.** The author of [another fix](collapse-at-full-size.md) found it, by reading the code behind a failure of the simulator's `huge-objects`.

## How it showed

Packets queued on a narrow link, sound cells were taken for silent, and a task was `unavailable` after the faults had ended. In a test, one copy of 1 MiB was sent ten times in the second for which it was delayed. That is most of a link of 100 Mbit/s.

## Cause

When a receipt was overdue, the last letter was sent again, and once more with each probe, whatever its size. The probes' answers waited behind those repeats.

## Fix

In the place of a letter of over 16 KiB, only its number is sent. A cell that lacks it reports a gap. After letters have been sent again, no gap is believed while they may still be on a link of 10 MB/s, unless a receipt comes.

## What it cost

A large letter that was really lost takes one more round trip. If it is lost again, it may wait up to about a second.

## Test

`a_large_letter_is_not_sent_again_for_being_late_but_is_if_it_was_lost` failed before the fix, with nine repeats.

## Attempts to break it

An AI model that had not written the fix tried. It ran two recorded soaks with objects of 900 KB, one of them on links of 100 Mbit/s, through 35 rounds of reset connections, lost packets, cuts, pauses and kills. They committed 4,978 tasks, and the checker found no violation. In the second, the nodes' last processes counted 27 gaps and 1,730 resent letters.
