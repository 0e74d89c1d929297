# Faults and sick machines at 100,000 tasks a second

## The problem

[The rule for sick machines](370-one-rule-for-sick-machines.md) had never been tried at peak, and a pause and a handover had last been timed in a world that was late before the fault.
The targets are 0.5 s for a kill, 0.7 s for a pause or a cut, no wait over 150 ms in a handover, 3 s for a leader at 30% of its speed, and 10 s for one that loses 2% of its packets.

All runs are of `bench/outages.py`, on an otherwise idle machine with 32 cores: six nodes, delays of 2 and 1 ms, 20,000 players and 40,000 accounts. All passed the shrunken check and the audit.

## Where the time went

One run each, on 2786ff00, in ms.

| fault | placement | a new leader after | its players had moved after | the longest wait | back within the tick after |
|---|---|--:|--:|--:|--:|
| kill | packed | 110 | 266 | 335 | 300 |
| | spread | 162 | 232 | 447 | 500 |
| pause | packed | 242 | 410 | 508 | 500 |
| | spread | 264 | 409 | 526 | 700 |
| handover | packed | | | 63 | 0 |
| | spread | | | **236** | 500 |
| 30% of its speed | packed | **none in 12 s** | | 85,242 refused | **never** |
| | spread | none | | 394 | 3,300 |

So a kill and a pause were at their targets once the world was within the tick, and we left them. A spread world's election is only a third of its outage. The rest is the backlog, which its busy leaders work off at 20,000 tasks a second, where a packed one does 200,000.

## What each change gained

| change | before | after |
|---|---|---|
| [Remote reads end at a new leader](bugs/read-outwaits-a-new-leader.md) | a spread handover's longest wait was 236 ms | 140, 161, 166 |
| Only packets that are lost behind a queue are excused | by the rule, not shunned beside leaders that are over 40% busy | spread: shunned after 5.0, 3.2 and 5.2 s, and back after 6.3, 6.7 and 6.4. Packed: 3.8 and 4.5 |
| [Uneven naps, and late after 1 ms](bugs/naps-fall-into-step.md) | a packed leader at 30% stayed | it stayed, in three runs |
| With those, only the average of a nap's waits for a core excuses it | the same | shunned after 1.6 s, and back after 2.2. **That is one run:** see below |

In two more runs the host kept the cores waiting for 7% and 15% of the time. In the first the node was shunned after 1.3 s, but its successor was overloaded too. In the second its fellows read 5 to 18%, its own 30% was not four times that, and it stayed. Neither world came back.
No sound node was shunned after the fault in those, or in two spread runs with about 30%. Those two were overloaded before their faults, so **a cut of a spread world has no figure.** A packed one was back 0.5 s after a cut, in one run.

## Loss, and load

[Sound servers were shunned](bugs/load-gets-sound-nodes-shunned.md) when their tunnel was full, so all loss was excused beside busy fellows. But a full link has a queue: TCP's round trip was 11 to 43 ms there. A broken one drops packets at once.
So a loss counts in full if TCP's smoothed round trip is within 3 ms of its least, and as before otherwise.

- The probes' echoes would not do for that. Loss shrinks TCP's window, so they queue in the sender's own socket.
- A network that drops at a fixed rate, with no queue, looks broken. The node that exceeds the rate is shunned.
- **A full tunnel was not tried,** but for a unit test.

Our first `lossy` fault chose the node's connections by their ports. A connection that stalls for 200 ms is replaced, and its successor lost nothing, so the world seemed to recover by itself.

## What is left

- A spread leader at 30% keeps its lead, since its fellows are busy. It sheds its objects instead, which took 3.3 s in the one quiet run, before these changes.
- A shunned node's players take 6 to 9 s to leave.
- On forty rented servers, four of seven whose hosts took 30 to 64% of their time were not shunned in time: the median server lost 11%, and was busy. In a drill of nine minutes with the new measure, some that were shunned had lost under 17% on average, and some were shunned again and again.
  We did not see what they lost at those moments. Shunnings were no more frequent than in the short runs before the change.
- The node that is hit in a spread world has about 28,000 objects, where the target asks for 100,000.

## The doubt after an election in etcd

It lasts 2.3 s, where 92b0118b took 0.3 and promised "about two". No constant can shorten it: [the stopwatch](304-a-stopwatch-in-etcd.md) needs two leases whose ages differ by two whole seconds.
