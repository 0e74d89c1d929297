# Runaway handlers

**The problem.** Gateways resend whatever a dead leader dropped. So a handler that loops, overflows its stack or aborts would take down the next leader
too, and the next. Rust cannot interrupt a function, nor catch any of the three.

| option | why not |
|---|---|
| Handlers in a child process | Every object would cross a process boundary, and decoded values could not stay cached |
| Log each task before it runs | A commit before every task, where now the leader runs ahead |
| Note the task, and restart the process | Clean, with nothing leaked. But every cell and player on the node pays for one task |
| Jump out of the handler from a signal | It skips destructors in the middle of borrowed cell state, which is undefined behaviour |
| **Park the thread for good, and start a new replica** | Chosen |

Parking is sound because nothing is ever freed or resumed, and it needs nothing new of the cell: to the others it is a crash and a restart, which they
already survive. One compare-and-swap decides between an attempt ending and being condemned, so two incarnations never run at once.

**Not blaming the innocent.** The watchdog counts its own ticks and the thread's processor time, with a cap on each tick, so a pause adds nothing. For deaths
that cannot be caught, a mapped file holds the running call. One death only makes it a suspect, and a suspect that finishes is cleared.

**The limit is 250 ms.** I began with 1 s. But the election timeout is 300 ms, so the next leader would have been running the same task before the first
had banned it. An attempt that outlasts the election timeout deposes its leader anyway, so little is lost.

**Traps.**
- Once a thread has called `std::process::exit`, the standard library makes any other thread that exits wait for ever, even by returning from `main`.
  So a node that has parked a thread ends with `_exit`, and a second handler that calls `exit` is caught as one that blocks.
- A parked thread keeps its locks. The node logs through its own copy of standard error, not through the lock that `eprintln!` takes.
- The store turns its engines' panics into a mark for the next start. A hook that ended the process on every panic would have lost that mark.

**What it costs.** Each offence leaks a thread and its replica's memory, so three in ten minutes bar the task for everybody. That hands a player who has found
such a bug a way to switch one task off, which we prefer to endless failovers. A thread parked while it held one of the allocator's few locks could hang
the node, and [did](bugs/runaway-holds-allocator.md). A handler that blocks is given 3 s, so it can hold up more than one leader of its cell before it is banned.
