# Cheap refusals, and a door that keeps up

With empty handlers and three nodes on one core, ten times capacity is a million tasks a second. [Entry 25](25-fuzzing-and-overload.md)
left `busy` taking seconds there, and a backlog that outlasted the overload. A profile showed two causes.

1. **A refusal was dear.** Gateways took 47% of the core to read about 300,000 tasks a second.
2. **Nothing favoured the door.** A gateway is one thread among many that are ready, and gets its share however far behind it is.
   When refusals were made cheaper, the time went on more commits, and the sockets stayed full.

## What we tried

These are single runs of `overload cheap --seconds 5`, each with the changes above it, on a machine whose speed varied twofold. The
capacity that a run finds sets its load. The first two had the nodes on the core that takes the disk's interrupts.

| | capacity | commits: polite, rude | `busy`, median in ms: polite, rude | recovered |
|---|--:|--:|--:|---|
| as it was | 97,967 | 64%, 62% | 1,687, 2,179 | no |
| our own framing, and no buffer for each message | 111,000 | 110%, 91% | 2,260, 3,981 | no |
| *skimming* a refused connection's tasks for their `seq` | 98,973 | 149%, 123% | 1,794, 3,866 | no |
| refusing tasks that are 150 ms late, and rests in the slow lane | 126,262 | 75%, 83% | 610, 175 | yes |
| the same, at 75 ms | 121,580 | 73%, 55% | 507, 66 | yes |
| a bound on the fast lane too | 159,977 | 54%, 26% | 1,359, 415 | no |
| sorting into lanes first, and counting work instead of messages | 118,736 | 112%, 99% | 518, 119 | yes |
| refusing late tasks even while other refusals are few | 127,983 | 87%, 31% | 125, 120 | yes |
| **late at 200 ms**, three runs | 120,480 to 124,066 | 92 to 118%, 59 to 67% | 136 to 148, 138 to 142 | yes |

We kept the last. The third row has the best commits, but only by putting off its refusals: its backlog grows for as long as the
overload lasts. A later limit would spread each lap's system calls over more tasks, but a client leaves a node that ignores its
ping for 250 ms. We did not hang up on rude players, which would only move them to the next node, or add a `busy` for a run of
tasks, which existing clients would not understand.

## Wrong guesses

- That cheaper refusals would be enough. They made `busy` slower, until lateness held back what is let in.
- That rests in the slow lane do harm, as entry 25 found. Those were paid for in backlog. A rest of at most 50 ms, after which
  the socket is emptied, is not.
- That late tasks should be refused only while refusals are many, to be safe from brief stalls. A queue that stands in the fast lane
  causes no refusals, so nothing noticed it.
- That a connection could pass through the fast lane on its way to the slow one. Once the fast lane was bounded, it waited there.

## Our own framing

`tungstenite` still shakes hands, and is the tests' reference. It made an owned message of each frame, in buffers that each connection
kept. Now all connections are read into one buffer, and an answer is encoded where it is sent from. That helps ordinary tasks a little.
With 3,000 players of `peak` on one node, two runs each, the gateway's thread took this much for each task:

| | in our code | in the kernel |
|---|--:|--:|
| before | 7.7 and 8.7 µs | 12.4 and 14.8 µs |
| after | 5.3 and 6.8 µs | 11.2 and 13.3 µs |

## Back to the libraries

That version parsed frames' headers and skipped MessagePack values by hand, and is commit `8e8e107`. Those are the first bytes that a stranger can send us,
and no place for a parser of our own. `tungstenite` now reads and writes each header, in the same shared buffer, and `rmp_serde` skims. The figures above and below are
from before that. [The page on overload](../docs/concepts/overload.md) has later ones.

## What is left

A refusal now costs about 0.3 µs, by the profile, nearly half of it in the kernel, which gathers each small packet from wherever it
lies. At 1.1 million a second that is over a third of the core, so rude players do not get 80%. Passing a run of refusals from the
gateway to its driver as one output might save 5% of the core. We have not tried it.
