# Tests side by side

## The problem

`make test` took 16 to 21 minutes on 32 cores, and said nothing of where they went. It ran clippy, rustdoc, the build, about 70 test programs, the browser and the validators one after another.
Most of those leave most cores idle: the end of a build, a program that waits for its slowest test, a cluster that waits for a lease.

## The options

None of the first two was built or timed.

| option | verdict |
|---|---|
| `cargo nextest` | It runs each test as a process of its own, and mixes all programs. Real clusters would then share the cores with simulations at equal priority. It also has to be compiled first on a new machine |
| `make -j`, with a target for each package | `cargo test -p` picks other features than `--workspace`, and so builds again. A new program could be left out unnoticed |
| **A small runner** | Chosen. Cargo is given a runner that only notes each program, its folder and its variables. So the list is cargo's own, and each program runs as it did |

## What runs beside what

1. The build, the lints and the new project, each in a target folder of its own, since cargo locks one. No test begins until all have ended: compilers write enough to slow a cluster's syncs.
2. The small programs and the clients' suites, one for each eight cores. Then the four programs that start many clusters, one at a time, as before.
3. Beside all of 2, the packages that never read a clock, such as the simulator and the models. They run under `SCHED_IDLE`, so they get a core only when nothing else wants it.

A new program counts as one that needs a clock, which is the safe side.

## Times

One run on 32 cores, which other work kept at a load average of over 100, and with a compiler cache: **15:23.** The build, the lints and the new project had ended at 3:07, the small programs and the clients' suites at 9:52,
and the four large programs took 5:31. Two tests of the TypeScript client failed in that run, and each waited three minutes first, on the critical path. No run from a clean clone on a quiet machine has been timed.

On three cores of a machine whose load average was 50 to 80, with the workspace built. The first column's programs had the cores first, and the second's what was left.

| with a clock | took | without | took |
|---|--:|---|--:|
| `unzoned-e2e cluster` | 6:25 | the simulator's seeds | 13:15 |
| `unzoned-node process`, with one test that waited 90 s and failed | 2:52 | its scenarios | 3:17 |
| `unzoned-chaos faults` | 2:47 | the macros' compile errors | 3:17 |
| the browser | 1:23 | the models | 1:50 |
| the store's six programs | 1:25 | doctests | 1:05 |
| `tidefall-load cluster` | 0:24 | | |

`make quick` took 1:59 there, of which the scenarios were 1:53.
Two tests failed in those runs, each for a fault in the code that has been fixed, and neither for the load.
