# Trying to break growing and shrinking

Growing and shrinking came with simulator seeds that passed. An AI model that had not written it then read it against the five
promises, modelled it, and ran it on real processes. That found [eight bugs](bugs.md), none of which gave a wrong answer.

| means | found |
|---|--:|
| Reading | 6 |
| The `objects` model | 1 |
| About 4,200 further seeds | 1 |
| Ten new tests on real processes, and four runs of `--reshape` | 0 |

## The model had to be hurried

That AI model had reasoned through the stamps, and thought them sound. The model broke them in ten steps, once it could hand the
slot on twice. With leaders that run ahead it could not: two loans and one move are 1,292,519 states. Most of those differ only in which
entries have committed and which receipts have come, and neither has any bearing on the order of news. So `--ahead 0` commits each
entry as it is made, and brings its receipt at once. Two loans and two moves, with no writes, are then 78,835 states, and four loans
and two moves 7,723,555. An early receipt only allows more, so nothing is hidden by that. What leaders do before a commit is
still checked, at smaller sizes.

A separate small model of homes would have been quicker still, but its loans would have been a second copy of the rules.

The bug: a home that has lent an object has no title for it, and ignores news of it, since the keeper's own notice will follow.
If it hands the slot on between the two, nobody tells the next home. Every lender could repeat the news, at a letter more for each
keep between two guests. Instead the loan is marked when its slot goes, and only then is the news repeated.

## Why the simulator had missed the rest

- It puts an empty spare, with the same id, in the place of a drained node at once. A muster that waited for the node was answered by the spare.
- A drain has only to end after the players have stopped, so one that cannot end under load passes.

Both are now scenarios. Each passed at first without its fix, and had to be staged more closely: a reader kept the object before
it was ever copied, and the cell's retiring hid the last change of membership.

One fix was wrong at first. Once the last open cell could not retire, it gave no slots either, as a cell that is too many, and
the drain stood still. Seed 2000000279 showed that. It now hands half of its slots to a successor, and then retires.

## `--reshape`

An operator who acts at any moment would race with the faults that harm disks, since a node that leaves takes its folder with it.
So the operator acts at the start of an episode that loses no data, waits until slots move, and lets the faults strike. The planner
rests while a node is away, so one change usually lasts through several episodes.

A node that takes the place of one that never returns used to be a spare, because all latecomers were. It is now told to be one, so
that old seeds keep their worlds.
