# 460. Live queries

## The problem

"The ten cheapest swords" and "my lots" were extra objects that each writer had to refresh, and a player's own search could not be live at all. The aim: 20,000 players on 200 queries, each change shown within two ticks.
[386](386-live-queries.md) was the design. This is what was built, and where it differs.

## What a client sends

| option | |
|---|---|
| a new message, with a name and arguments | Each client's table of watches, its retries and its `ping` between two watches would need a second kind of entry |
| **a watch of the key `@live:cheapest/{"kind":7}`** | Chosen. The protocol is unchanged, so the clients of 92b0118b can watch a query. Rules, leases, ticks and "never backwards" are those of watches |

The price is 512 bytes of arguments, which JSON must be able to carry. The node does not put them in order: a rule that judged one text while another ran would be a way round it.

There is no `#[query]`. Any task can be one, so the same function can be called once and watched. `Tx` writes through `&self`, so no signature could have forbidden a write.

386 would have given a run that asks for its caller a key of its own. Instead a query has no caller, as a view has none, and the rule sees the arguments. That is one rule fewer, and the sharing is plain to see.

## Who runs it

| option | why not |
|---|---|
| the leader, which would follow the read set itself | One run for the world. But what it reads may be a copy or a loan, so the rights of objects would have to know of queries |
| each gateway | By estimate the market has 1,500 changed pages a second. With eight gateways on each of three nodes that is 36,000 runs, more than its tasks. Not built |
| **one gateway of each node, by the key's hash** | Chosen. Gateways pass notes through their mailboxes. A cell keeps nothing of a query |

A run is a request like a rule's, and waits in the same queue, which has at most half of the thread. It carries the permit of its watchers, so a process of another build turns it down, and is then asked about each of them.

## Knowing when to run again

The answer has a digest of each object that the run has read, and the gateway subscribes to those objects' digests. If the two differ, it runs again. Either may be the older, so some runs are needless.
But no order between runs and feeds is needed, and a change between the run and the subscription is no special case. 386 wanted positions in each cell's log for that.

The next run may start a tick after the last one's *answer*. From its start, a reply could miss its watchers' own tick by a hair, and wait for a second.

## What failed: running beside the watcher

At first a query ran in the cell that had judged its watcher, and moved after eight changes in a row in another. Until then it took copies and loans of the index's busy leaves and branches, and their writers waited for those to come back.

Three nodes, 100,000 listings, 5,900 tasks a second, 18,000 watchers, 15 s, one run each on a machine that was busy with other work:

| | players' p50 / p99 | changes shown after, p50 / p99 | copies | loans | runs |
|---|--:|--:|--:|--:|--:|
| first version | 266 / 2,378 ms | 48 / 853 ms | 6,065 | 9,999 | 75,825 |
| with both changes below | 15 / 36 ms | 19 / 66 ms | 3,977 | 5,996 | 50,179 |

The counts include the watchers' arrival, and the first row's were read before its end. The two changes went into one build, so neither has a figure of its own.

- **Queries of one name learn from each other.** If their last eight changes were in one cell, a new one starts there, and an old one moves at its first change.
- **An index's branches are not followed.** Each changes once in about 20 writes below it, and woke every query that passed through it. But no key enters a leaf's stretch unless that leaf is written.
  One thing did depend on a branch: whether a page that ends with its leaf has a `next`. A page now looks one key further.

With a million listings, and otherwise the same for 8 s, changes were shown after 16 ms at the median, 61 ms at p99 and 111 ms at worst. The load could open only 20,000 files, hence 18,000 watchers.

## Evidence

The simulator's `live::` has each edit reply with a scan of all lots. So it knows every state, and each watcher's pages must be among those, in order, from no earlier than its `watch`, and end on the last.
Nodes crash, pause, are cut off, and return with either of two builds, whose rules differ. 30 seeds passed, and CI runs three.

| planted fault | found by |
|---|---|
| a newcomer gets the last reply at once | the three seeds |
| a run ignores whose permit it has | the three seeds |
| leaves are not followed | the three seeds |
| a change between a run and its subscriptions is missed | not those, but one of the first 30. The gateway has a test of just that |

That test first failed by a fault of its own: it watched anew while the old watch's value still lay in the client's queue. It now empties that first.

The simulator has one gateway on each node. Notes between two are tested in the gateway's own tests, and by the market on real nodes that are killed.

## What is left

- Each node runs a query, so the runs grow with the nodes. Only three have been tried, and only a packed world.
- A query's first run in a quiet world still takes copies, which writers must revoke once.
- A reply is sent whole. A `SortedMap`'s branches are followed.
