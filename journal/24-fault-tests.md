# Fault tests on real processes

The simulator runs the cell's logic through far more faults than real processes ever will. It does not run the store, the
threads or the sockets, and we wrote both it and its checkers. These tests are for what that leaves out.
[The guide](../testing/chaos/README.md) has the results.

## Decisions

**One world plays both games.** Tidefall's check knows a real game's rules, and list-append can be judged by a stranger's checker. In
one binary they meet the same faults and compete for the same cells, and an hour's run is one hour. The cost shows on a starved
machine: Tidefall's players never slow down, so they crowd the lists out. Four minutes gave 151,161 list commits in one run, and
34,359 in another, with five replicas and twice the load on the machine.

**Rounds, not one long history.** Each round has its own lists, and a list is retired after 40 appends, so a read can return all of
it and a round can be judged alone. A round of two minutes was about 50 MB of JSON. What could be missed is a later fault
undoing an earlier round, so a length and a hash of each list are kept, and checked at the end.

**`adya`, not Porcupine.** It builds with cargo, and takes transactions over many keys as they are. It is a first release, so a
test shows that it rejects five planted anomalies, among them a stale read that is serializable but not strictly. Its processes
cannot pipeline, so the order within a session is judged only by our own checkers.

**Proxies and a preloaded library, not namespaces and mounts.** Those need root, and then few people would run the tests. The library
binds each node's connections to its own loopback address, so a proxy knows who is calling without reading the peers' protocol.
It can also hold every sync, which makes "mid-commit" a state to wait for and not a matter of luck.

## What we got wrong

**The test broke the promise's terms.** Seeds 2 and 4 ended with cells that waited for good. In both, a node had gone for ever, and
seconds later the next episode killed more of the same cells' replicas. A restarted replica cannot vouch for its disk, so such a
cell needs every seat back, and one seat no longer existed. That is the documented limit, and no answer was wrong. The test now waits
for the rebuild before its next episode, and changed in nothing else. Both seeds then passed with the same order of faults.

The limit deserves more respect than we gave it: in seed 4 it took only one lost node and one restart of 70 ms. An operator has
no command yet that tells such a cell to go on with fewer.

**Random faults did not find a planted bug.** With `vote-from-old-disk` switched on, a minute of old disks and kills passed. The bug
needs an old disk, a replica that lags, and the only good replica away, all at once. Each was common, but never the three together. The
ambush arranges exactly that. With it the same command fails with the bug, and passes without.

**A check can pass by having nothing to judge.** In the first runs, no more than 7 tasks a run were told `busy` by a minority,
and nothing counted how many had been sent to one. Players who stay with their node are now patient enough to keep their
connections, and a run prints how many new tasks went to a minority: 91 and 121 in two runs of seven minutes.

## What they found

No bug in the runtime, in about 35 minutes of play on one machine and 7 on separate ones.
