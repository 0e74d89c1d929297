# 386. Live queries: the first design

[460](460-live-queries.md) has what was built.

A client should be able to watch "the ten cheapest swords". With [indexes](385-indexes.md) that is a handler of one line which only reads. Nothing here has been measured.

```rust
#[query]
fn cheapest(tx: &Tx, kind: u32) -> Result<Found<Listing>> { Listing::by_price().prefix(kind).page(tx, 10) }

Game::new().query(watch::anyone, cheapest)      // client.watch("cheapest", {kind: 7})
```

**What a result depends on** is the objects that its run has read: the list of indexes, a way down the tree, a leaf or two, and the listings. An absence is a leaf too. So nothing about ranges has to be tracked.
Gateways already follow objects through feeds. They would need to be told a run's read set, and to follow objects that have no view.

| where it runs | for | against |
|---|---|---|
| A gateway follows the read set through its feeds, and sends the query as a task that only reads, at most once a tick | No new state in a cell. It is strictly serializable, and failover is that of feeds | Each gateway runs it: 200 queries × 48 gateways × 20 ticks is 192,000 runs a second if all change all the time |
| A timer stores the result in an object, and clients watch that | One run for the world, and clients need nothing new | It runs though nothing has changed, and logs each result. Something must end it when nobody watches |
| One gateway of each node runs it, and hands the bytes to the others | 12,000 runs a second on three nodes, at worst | A channel between gateways |

Begin with the first, and share among a node's gateways as soon as it is measured. These need care:

- **A change between the run and the subscription.** The run must say at which point of each cell's log it read, and the feed must report anything later. Failing that, run once more whenever the read set has grown.
- **Never backwards.** Keep one run in flight for each query, so that each begins after the last was answered. That also holds across a resume, since the new gateway's first run is later still.
- **The caller.** A run that has called `tx.caller()` cannot be shared. Note that as `is_fickle` notes the clock, and add the account to the key of such a query.
- **The clock.** A query that reads the time changes with no write. Refuse it.
- **Branches** change once in about 30 writes below them, and a root wakes every query. Compare the bytes of the result before sending.
- **Limits.** Count a query's read set against the player's 256 watches, since arguments are the player's to choose, and each new one is a run.
