# A test kit that distrusts handlers, and a tutorial that cannot drift

**The problem.** A game's author had two ways to run a handler: start a server, or write a `Host` by hand, as three of our own
crates had. And the two mistakes that this runtime invites, keeping state outside `tx` and keeping data that serde drops, do not
show on one quiet node. They show when an object moves or a leader changes.

**Options.** These were weighed on paper, and only the last was built.

| the kit runs | against it |
|---|---|
| a simulated cluster | Each call would need virtual time to pass, and an hour's timer would cost an hour of heartbeats. Whether a handler was started twice would depend on where its objects happened to be. |
| each handler once, over a map | It passes the very handlers that fail in production. |
| each handler three times over a map: from bytes, abandoned, and from the cache | It repeats a little of the cell: firing timers, remembering ids, and the order of hooks. A change to those must be made twice. |

**What it costs.** With the tutorial's game, in a new project's unoptimised build, on a busy machine, in one run: the first world
took 0.4 ms to make, and a `dig` took 87 µs, or 32 µs when started only once. So three starts are the default.

**What was in the way.** A debug build already passes each write through serde and back, so that lost data is lost at once. That
hides the loss from a comparison: both attempts see the same damaged object, and agree. The kit therefore asks for objects to be
cached as a release build caches them. Only debug builds look at that switch.

**What it lets pass.** Equal `HashSet`s are encoded in different orders, and break no promise, so comparing bytes would fail good
handlers at random. The comparison ignores order. The price is that a deck shuffled with `rand::rng()` is not noticed.

**Later: every object elsewhere.** One abandoned attempt, whose result was thrown away, never showed whether a handler would *finish* that way. A task that
named an object after a minted key passed the kit, and never committed on a cluster. The first two starts are now one loop: each miss abandons
the attempt, and the next has that object. It replaced them, and did not become an option, since a mode that must be asked for would not have been.
A task gets 2,049 attempts, two for each object that it may touch, and keeps all that was fetched. To fail it as soon as an attempt drops a key would be
quicker, but a handler that walks a `HashSet` does that, and settles. The cost is quadratic: a test of two tasks that each read and then
write 1,024 objects took 2.4 s, in one run on a busy machine.

**Hosts that stay.** The tests of `api` sit below the kit, and look at each request that an attempt makes. The tests of Tidefall's
checker break the world on purpose, as by keeping a timer whose task was undone, which the kit cannot do.

## The tutorial

A newcomer had no way to send a task without first writing a client, so every game's binary now has `call` and `watch`. They also
make the tutorial testable. One test joins its Rust blocks, and compares them with `games/dig`. Another runs its commands, `kill -9`
included, and compares what they print. Only the five lines that make the project are not run, since they compile everything afresh.

Following it by hand, in an empty folder and with no lock file, the first build took 1 min 39 s on 8 jobs without debug information
(7.6 minutes of CPU, so expect about four minutes on two cores). A rebuild took 3 s, and `cluster up` 1 s. That run changed two things:
the text had a real-looking process id that a reader could paste and kill, and `types` called the tutorial's objects `unknown`.

## Following it

Followed to the letter from an empty folder, with the Rust pasted by a script, the tutorial's commands took 75 s, of which the first build took 65 s.
That was with eight jobs on a busy machine, without debug information, and with most crates already downloaded. Every answer was as printed.
