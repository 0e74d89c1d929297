# A generator for 400,000 tasks a second

**The problem.** The targets need 400,000 tasks a second from 60,000 connections, on the machine that also runs the servers. The generator had been measured up to 250,000, on a crowded machine
([21](21-an-honest-load-generator.md), [31](31-untidy-traffic-and-the-generators-cost.md)), and no report said what it cost.

**How it is measured.** Every report now has the generator's CPU for each task. `games/tidefall-load/examples/alone.rs` plays against stand-ins that answer at once, so it can go faster than any server does.

**The profile** is flat: 46% in the kernel, 50% in the program, and no function of ours over 3%. The functions at the top do next to nothing: popping an empty channel, popping a queue, dropping a buffer.
They are cache misses. A player sends five tasks a second, so each of the twenty or so allocations of its session is cold every time. The kernel's side is the same: finding the file and the socket are near its top.

| what | gain | kept |
|---|---|---|
| `futures`' channels in the client in place of tokio's, whose head, tail and blocks lie on separate cache lines | 23.3, 24.9 and 24.3 µs became 22.8, 22.4 and 20.9, in turn on three busy cores | yes |
| Room for a thread's history from the start. It grew by copying, up to 64 MB at a time, on the thread that sends | not measured: the runs here were too short to show it | yes |
| A quarter more files for each process, since a player who moves has two connections | none in speed | yes |
| A smaller read buffer, since the WebSocket library zeroes it for each read | not tried: its size also limits each read, so large replies would pay | no |
| An event loop of the generator's own, without the client | not built. The bank's bare sockets cost 13 to 15 µs on the full machine, so it would save about 5 cores of 32 | no |

The last would write reconnecting, moving and TLS a second time, and no run would test the real client any more. It becomes worth that when the servers need over 20 cores for the load.

**On the quiet machine,** 32 cores, 16 threads:

| connections | offered a second | answered | µs a task | lateness at p99, ms |
|--:|--:|--:|--:|--:|
| 60,000, in 4 processes | 399,330, 399,758, 400,026 | 399,188, 399,350, 399,286 | 28.5, 28.5, 25.2 | 2.1, 1.9, 1.7 |
| 16,000, in 2 processes | 598,461, 598,931, 598,482 | 597,651, 598,130, 597,735 | 25.6, 25.3, 25.4 | 13.1, 3.5, 9.8 |

So 400,000 a second take 10 to 11.5 cores, and leave the servers about 50 µs a task. 600,000 take 15, which keeps 16 threads nearly full. No real server was fast enough to try either beside it. A task costs more on the full machine than on three cores of it, probably because the virtual cores share real ones.

**Wrong guesses.** We first gave 600,000 a second to two stand-ins, which answered half of it: the generator was on time, and the waits were the stand-ins'. And after a run with 60,000 players, a plain `connect`
found only 14,000 ports, because closed connections still held the others. Every benchmark's clients now come from 251 loopback addresses.

**The bank's driver** had one runtime of many threads, and gave each session a lookout of its own, which is a timer that fires twenty times a second. Now each thread has its own event loop, lookout and tally.
On bare sockets it drove 850,000 to 1,000,000 transfers a second into the floor. Through Unzoned's client it pays about 10 µs more for each than the rivals' sockets do,
which counts against Unzoned once the machine is full. That path has been shown at 600,000 only by the generator's second row above, which uses the same client.
