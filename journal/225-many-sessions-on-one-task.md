# Many sessions on one task

**The problem.** The load generator took 25 to 40 µs a task, which is 8 to 12 of the servers' 32 cores at 300,000 a second. The target was 15. **It was missed: the generator now takes about 20.**

**The roofline.** A C program with 10,000 loopback connections sent 60 bytes on each five times a second, and had 100 bytes echoed, by epoll and in rounds. On four cores of a busy machine:

| µs for a task | epoll | `recv` | `send` | in all |
|---|--:|--:|--:|--:|
| client | 0.6 | 1.0 | 7.3, 7.4 | 9.1, 9.3 |
| server | 0.7 | 1.2 | 9.1, 9.4 | 11.0, 11.4 |

We suspected BBR, which was the machine's default, and its pacing timers. Reno and Cubic were no cheaper. Turning `TCP_QUICKACK` off at the client only moved 1.5 µs from the server to the client.

**The choice.** [The last profile](158-a-generator-for-400000.md) showed the program's half to be cache misses, in some twenty allocations for each session. An event loop of the generator's own would have written
reconnecting, moving and TLS a second time. So the client's driver lost its channels and its timer, and is polled either by a `Client`'s task or by a `Group`, which holds thousands in one array. Every run still tests the real client.

| step | in turn with the old generator, on four crowded cores |
|---|---|
| 1. The group. The node's framing in place of the library's stream. Queues are freed when empty, so the next session gets warm memory | 25.1 µs became 21.0, with 6,000 players. One run each, both overloaded |
| 2. And: a round's sessions are prefetched whole. The usual answer is read in one pass. Small values are stepped over without the library, which copies each string | 29.7 and 28.5 became 18.6 and 17.8, with 3,000 players, and one thread in place of two |

The parts of each step were not timed alone. On a quiet 32-core machine, without link-time optimisation, in turn:

| `peak` | before, µs a task | after |
|---|--:|--:|
| 3,000 players | 29.8, 31.7, and 42.4 on a noisy host | 20.3, 20.7, 18.9 |
| 24,000 players | 30.2, 31.3, and 39.7 on a noisy host | 22.3 (a mistake of ours lost two runs' output) |
| the same with TLS | | 28.1, 27.3 |

**A wrong guess.** Those runs gave each thread up to 25,000 tasks a second, where it had had 12,000. In a spread world, handshakes for players' moves took a task to 32 µs, and to 44 with TLS.
A thread was then full, and sent two seconds late. It now has 15,000.

**What is left.** The kernel has 55%. The rest is flat: copies of large records 4%, tokio's record of each socket 2%, and the first touch of a session 2%.
