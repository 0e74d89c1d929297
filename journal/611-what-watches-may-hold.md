# 611. What watches may hold

## The problem

Players within their limits [took a node to nine times its budget](bugs/watched-views-swell-a-node.md), and a few accounts could shut everybody else out of live queries. The limits counted watches, and what one holds differs by a factor of 500.

## Options

Only the last was built.

| option | |
|---|---|
| Drop a value once all of its watchers have had it, and keep a digest | It would free the most. But a client that does not read still pins its values, and small watches and a query's reads are not helped. So a count is needed in any case |
| Refuse new watches at a limit in bytes | A value's size is not known when its watch begins, and can grow later. And whoever came first would keep it all |
| A fixed allowance for each account | One that is safe for 100,000 accounts is too small for any |
| **One count for a gateway, and the account with the most gives way** | Nothing is refused until memory is short, and then not to those who hold little |

## How it counts

A watch has a fixed size, and so has each subscription, and to those come the keys and the values. A query runs at another gateway than its watchers', so its runner sends along what it holds, and that is counted where the watcher is.
The node's sum is then bounded, though gateways share no counter. It errs on the high side: a query that two gateways watch counts twice, and so does an object that two queries read.

That did not last: it [cost honest players their watches](bugs/shared-queries-count-at-each-gateway.md), and the gateways now do share a counter.

Nothing is kept for each account. At the limit the gateway looks through all watches, divides what each audience holds among its watchers, and ends watches until a sixteenth is free. So that look is rare, and no value pays for it.

## What is not counted

The tiles that eyes look into, the channels of listeners, and a leader's own record of each subscription. A watcher that changes over to another build's view also keeps its last value until its next turn.
