# A new game, and the time from an edit to its answer

**The problem.** A newcomer pasted the tutorial's game together, and had no page to play it in. An edit took 11 s to reach `dev`: 5 to build, and 6 in which the node appeared to hash its own 477 MB program, unoptimised.

`unzoned-new` is a crate of its own. As a command of `unzoned`, it would have had to compile the whole runtime before it could write ten files. Its game is the tutorial's very file, so the two cannot differ.

`dev` now tells builds apart by the program's size and date, since no other node has to agree. The new manifest also leaves out the libraries' debug information, which makes the program 56 MB. The two changes were not timed apart.

| on two cores of a very busy machine | s |
|---|--:|
| From saving a rule, through stopping `dev` and `cargo run -- dev`, to the new answer. Five edits | 4.4, 2.2, 2.3, 2.2, 2.8 |
| The build alone, with 200 more types of 14 fields that a task uses. Two edits | 11.1, 14.2 |
| The same, without [the probe](211-undoing-a-release.md) that `derive(Object)` adds | 12.1, 10.0 |
| `check-release` with those types, in a debug build | 0.7 |

So **a large game in one crate still misses 5 s.** The probe added a sixth to the processor time of that crate's first build, 130 s against 111.
