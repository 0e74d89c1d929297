# runaway-holds-backtrace: a handler that ran out of memory hung every node

## How it showed

In the independent check on c1445e6: `glutton --how refused`, seed 80227, with `RUST_BACKTRACE=1` in the environment. A handler's allocation was refused, and it was convicted. Then the thread that supervises the replicas hung, on all three nodes.
The world was down for three minutes. Nothing was lost. A second run showed the stacks in gdb.

## Cause

With that variable, the standard library prints a backtrace when an allocation fails, under a lock. It failed to allocate there too, and aborted, and we parked the thread with the lock. No new thread could be started for the cell, which
should end the node. But that error captured a backtrace as it was made, and so waited for the lock.

It is [runaway-holds-allocator](runaway-holds-allocator.md) with another lock. A handler that is stopped while it makes an error of its own does the same, with no lack of memory.

## Fix

A node sets `RUST_LIB_BACKTRACE=0` as it starts, so no error takes that lock. The usual hook for panics takes it too, so once a thread has been parked, a panic outside any handler is only logged.

## What it cost

Errors in a node carry no backtraces. Nor does a panic outside a handler, after a runaway.
With `RUST_BACKTRACE=1`, a game that makes an `anyhow` error before it starts its node must also be given `RUST_LIB_BACKTRACE=0`.

## Tests

`a_runaway_keeps_no_lock_on_backtraces_though_the_environment_asks_for_them`, on a real node, failed first.
`a_panic_outside_any_handler_stops_the_node_though_a_runaway_has_the_lock_on_backtraces` tests the hook. With the usual one, the node never stops.

## Attempts to break it

Without the variable, the test failed again. By reading, `node` and `dev` make no error of their own before the variable is set. But a game can, and that broke the fix.

**The standard library reads the variable once,** at the first error. If the game's `main` makes one before it starts its node, as for an optional file, the node sets it too late.
Staged on a real node with `RUST_BACKTRACE=1`: one runaway kept the lock, and the next handler that made an error waited for it, and was convicted too.
`errors_take_no_lock_though_the_game_has_made_one_before_its_node_started` showed that.
Nothing makes the library read it again. So the node now looks whether backtraces are still captured, and if so refuses to start. The test demands that refusal, and that its advice works.

Another AI model asked whether that can refuse our own commands. With `RUST_BACKTRACE=1`, they traced the reads of the environment in a build of Tidefall from just before the refusal, whose command line is the same.
`dev`, in a new folder and in an old one, and `node`, with a file of settings and with `--etcd`, all set the variable before anything had read it. So none would be refused. TLS was not tried.

## What is left

By reading, a handler that calls `Backtrace::force_capture` can still be stopped with the lock. Only other such handlers then wait for it.
