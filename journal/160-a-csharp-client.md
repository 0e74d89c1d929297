# A C# client

**The problem.** A slice of an MMO was written from the documents alone, and the first thing that stopped it was that Unity and Godot had no client. A studio would have had to write the resume protocol itself.

## Whose thread

| option | result |
|---|---|
| Everything on the game's thread, in an `Update` that it calls | No lock. But a failover is three steps that each wait for a frame, nothing recovers while a scene loads, and a forgotten `Update` hangs in silence |
| Everything on the thread pool | Every callback must find its own way to the game's thread |
| **The session on the thread pool under one lock, and a queue of callbacks for the thread that connected** | Chosen. Both engines have a `SynchronizationContext`, so there is nothing to call |

The queue had two consequences. A watch keeps only its latest untold value, or a paused game would pile up 20 a second. And there are two sets of cursors, those that go to the next node and those that the game has been told of.
With one, a game that saved its cursors and quit would lose what was still in the queue.

## The socket

`ClientWebSocket` waits on a name's addresses one after another, and in .NET Standard it cannot be told which certificates to trust. So the client dials, does TLS and writes the upgrade itself, in about 100 lines, and leaves frames to
`WebSocket.CreateFromStream`. The cost is that it ignores the system's HTTP proxy. That socket cannot send pings on demand, so liveness is the TypeScript client's design, with `ping` messages, and not the Rust client's.

## Types

Reflection is what ahead-of-time compilers strip, and a source generator is a dependency. So `types` writes a plain method to read and to write each type, from the schemas that TypeScript's types come from.
Tasks are methods of `game.Tasks`, and not extensions of the client, where a task called `dispose` would have hung up. Players keep old clients for months, so new fields are passed over and a new variant is `Unknown`.
`clients/sampler` has every form of serde's under names that collide with C#'s, and the test sends them through a real node and back.

## What was run

The same program runs on .NET 8 and on Mono, 6.12 and once 6.8. Mono found a fault that .NET hid. An argument that held itself was stopped by `EnsureSufficientExecutionStack`, which on Mono did not stop it, so the stack overflowed. The writer now counts.

As the nearest thing to IL2CPP, the tests and all of Mono's libraries were once compiled with `mono --aot=full` and run with `--full-aot`. All 82 tests that need no cluster passed, and so did the timing run against a real node.
TLS failed in that mode, inside Mono's own `MonoBtlsSslCtx`, so the other ten were not run in it. No engine was at hand, so **nothing has run in Unity or Godot**, and no editor has opened the Unity package.

## Times

`scripts/tools.sh --node scripts/csharp.sh time`, three runs in turn. These are **from a busy machine** (a load of 60 to 120 on 32 cores), with the node and the client on three shared cores, the node's data in memory, and Rust in its development profile.
They compare the clients, and say nothing of the cluster.

| µs for a call | small, in turn | 50,000 small at once | 20,000 numbers each way | the client's processor time for all, s |
|---|--:|--:|--:|--:|
| Rust | 1,645 to 1,651 | 9.5 to 13.0 | 2,820 to 3,710 | 1.1 to 1.2 |
| C# on .NET | 1,653 to 1,654 | 16.1 to 19.6 | 3,860 to 4,290 | 4.8 to 6.0 |
| C# on Mono | 1,649 to 1,666 | 100 to 109 | 5,800 to 7,440 | 19.6 to 21.0 |
| TypeScript | 1,653 to 1,657 | 15.6 to 23.0 | 6,140 to 8,450 | 4.2 to 5.2 |
| TypeScript before | 1,644 to 1,656 | 20.2 to 24.3 | 11,170 to 13,800 | 6.0 to 6.5 |

One call at a time is the node's own pace in every client. Mono spends most of its time in the kernel, probably on a write and a change of thread for each frame. That limits one session to about 10,000 tasks a second, far above what a player sends, so it was left.

The gap that a player could feel was TypeScript's large value, which took most of a frame. Two changes, each timed alone on the 20,000 numbers:

| | before, µs | after |
|---|--:|--:|
| Check first whether anything needs the replacer, and if not, call `JSON.stringify` without it | 2,800 to 5,100 | 730 to 1,100 |
| Write `\d{16}` out as sixteen `\d`, in the search for long numbers before a parse | 3,100 to 4,100 | 890 to 1,090 |

The first version of that check used `Object.entries(value).flat()`. It made 2,000 small objects slower, 3,100 µs against 1,170. A `for in` loop takes 520 to 670.
