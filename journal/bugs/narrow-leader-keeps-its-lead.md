# narrow-leader-keeps-its-lead: a leader whose link is too narrow is not shunned

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

The working leader's link was far too narrow for its load. It kept its lead, and every player stayed outside the tick, in three runs of three. No answer was wrong.

With 60 players and 1 Mbit/s, half of all tasks still took over 120 ms after 20 s. At 600 kbit/s or less the node was shunned, and they took 5 ms.

## The cause

It was not traced. It probably belongs to [some-sick-nodes-are-not-shunned](some-sick-nodes-are-not-shunned.md): players who wait for their answers send less, which may keep the link's queue too short to count as an ailment.

## A cure to try

Count the time for which a leader's link is full, and not only the length of its queue. That has not been built.

## Its test

[`narrow-leader-keeps-its-lead.py`](../../testing/open-bugs/cases/narrow-leader-keeps-its-lead.py) shows it at 1 Mbit/s.
