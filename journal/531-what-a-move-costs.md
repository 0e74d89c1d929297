# What a player's move costs

**The problem.** On twelve rented servers, [players' moves halved the commits](451-forty-servers.md#players-moves-halved-the-commits), and nobody knew why. So a gateway advised none once its answers took 25 ms.

## It was the rig

A loader plays the players whose number leaves a certain remainder by the number of loaders. A player first connects to the node that its remainder by the number of nodes names.
With twelve of each, or forty, **each loader talked to exactly one server, until its players moved.** The tunnel merges packets only for the same host. The floor's loaders always talked to all.

So the runs without moves were flattered, and the move itself was not to blame. At 240,000 tasks a second with nobody moving, one run each, with [the first beat](530-one-write-for-each-beat.md):

| loaders that a server talks to | p50, ms | round trip | the tunnel's packets out, a second |
|--:|--:|--:|--:|
| 1 | 24 | 5.6 | 16,000 |
| 11 | 42 | 10.6 | 23,000 |
| 23 | 73 | 18.0 | 25,000, which is about its limit |

We did not run the old build on a fair rig, so it is not shown that this is the whole of that half.

## The rule

With eleven loaders that each talk to all servers, at 240,000 a second. The runs are in their order, and each passed its shrunken check and its audit:

| moves stop once answers take | moves | tasks that came in beside their cell | committed | p50 / p99, ms | on the way to the cell, ms | refused | stolen, % |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 100 ms | 57,358 | 60% | 239,828 | 33 / 967 | 8.8 | 30 | 6 |
| 25 ms | 20,509 | 51% | 236,919 | 38 / 1,084 | 12.7 | 0 | 8 |
| 100 ms | 46,184 | 83% | 240,253 | 27 / 127 | 4.8 | 0 | 8 |
| 25 ms | 31,273 | 72% | 238,409 | 29 / 757 | 5.8 | 0 | 9 |

Moving won both pairs, by less than the pairs differ. The first run had the worst ramp, with a median of 100 ms for five seconds, and moves may have added to that.

The old rule also fed on itself. Forwarding makes answers slow, and slow answers stopped the moves that end it: in one run with 23 loaders, only 1,293 players moved, and tasks spent 19 ms of a median 49 on their way.

**So players now move until answers miss the gateway's target of 100 ms,** or a player is refused. On forty servers [a bug](bugs/resend-passes-for-overload.md) still kept most of them where they were. We kept a limit since moves in a full overload have not been run on a fair rig.

## On forty servers, moves can fill one of them

With that bug mended, 63c41a55 ran once at 400,000 a second with default settings. 85% of tasks came in beside their cell, and the median was 45 ms. **But the p99 was 6.5 s, and 51,000 tasks were refused.**

Two sound servers had taken over the cells of shunned ones, and those cells' players followed. Each then had about 6,500 players, where the median server had 2,100. Their tunnels were full, with a round trip of 460 to 490 ms against 7, and all refusals were at one gateway.
So this is a real cost of moves: placement evens out the cells' threads, and nothing evens out the servers' packets. A gateway turns arrivals away only once it is overloaded or three quarters full, which is too late, and it sends nobody on.

**[That is now partly mended](bugs/players-crowd-an-heir.md).** Those hosts were not run with `--no-player-moves`. An earlier run at that load, on other hosts and with a third of tasks beside their cell, had 48 / 487 ms and 4,188 refused.
So the new rule is shown to be better on twelve servers, and on forty it may be worse. We would next have a gateway refuse arrivals beyond about one and a half times the mean number of players.
