# resumed-leader-doubts-a-receipt: a leader that went back with its memory could panic

## How it showed

Seeds 790429182078, 790617126494 and 790564183915, at 06d371e, in a sweep of new seeds: "a leader in office got mail that its books cannot explain: cell 1 has taken LetterNo(2), which was never sent".
Those words have meant lost commits before, and that was our first guess. But nothing was lost.

## Cause

The machine was copied while an entry with a letter was on its way to the followers. The entry committed, the letter went, and the machine was resumed from the copy. The other cell's receipt then named a letter that this leader
had yet to send. Only a deposed leader was expected to get such mail, so it panicked when its next entry committed.

## Fix

Mail that acknowledges a letter which is in the leader's books, and not yet known to have committed, is dropped as before, but proves nothing (`leader/inbox.rs`). Its sender repeats it.
A receipt for a letter beyond the books still stops a leader that goes on to commit.

## What it cost

Nothing.

## Tests

Those three seeds have since been given other draws. Their runs are now those of 790054182078, 790117126494 and 790064183915, which are in `failed-seeds.txt`. Each fails without the fix.

## Attempts to break it

An AI model that did not write the fix took it out, and the three seeds failed again. With it, 200 new seeds with resumed machines passed, from 790000006100.
Only read: the mail is dropped whole, before anything is noted from it, so nothing is released early. The check is weaker for honest machines too: a letter that left before its commit would no longer be reported here.
