# Leads leave a machine that keeps stalling

**The problem.** A machine that stops for 20 to 80 ms never loses an election, so its cells' slowest tasks followed it.

Commit times cannot show whose fault a stall is. So each node counts its own *hiccups*: the times in the last 30 s that a thread which only sleeps woke 15 ms late. Followers tell their leader.
A leader hands over to a warm follower if it has had six more than four times that one's count. It gets the lead back only when it is under three more.

## What failed first

The factor was two, and a new process counted from zero. On a crowded machine, where all three nodes had 10 to 30 hiccups, leads moved for no reason, and **a node that had just restarted was given all of them.**
Now a node's count means nothing for its first 10 s. The same run found [an older bug](bugs/hung-before-office.md).

## What it gains

In the simulator, a node's four leads leave within 5 s, two to each other node, and stay away for the minute that the stalls last. None moves if all machines stall alike.

On three real nodes with 1,200 players, and the first rule, the busiest node was stopped for 20 to 80 ms three times a second, for 11 s. Its lead moved in each of three runs, and in none of three without the rule. We did not time that.
**The p99 stayed outside the tick:** the worst tenth of most seconds had 60 to 100 ms, with the rule or without. A third of the players are connected to that node, and nothing moves them yet.
