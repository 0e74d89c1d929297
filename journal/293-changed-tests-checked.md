# The tests that changed after ffc20696, checked

Each was read by an AI model that had not written the change.

| test | verdict | what came of it |
|---|---|---|
| The five [checks from outside](291-the-whole-check-again.md#the-checks-that-were-changed) | Each was wrong, and is as strict now. The manual lacked one exception that the judge makes | The protocol says that an empty inbox jumps without a `gap` |
| The simulator's drains, outages and kept seeds | Stricter | |
| The simulator's signs of life | No check changed. They cost no bandwidth, which is a little kinder than a node | |
| A floor of twelve places in the cell | **An easing of every seed, in the product's code** | [Taken out](bugs/one-place-keeps-objects-apart.md). Only storms with talk get twelve |
| `contention.rs`, which allowed 75 s in all | **Weaker for no reason** | It allows 25 s each again |
| More auditors on slow cores | [As strict](287-the-eased-modes.md#what-came-of-it) | |
| The rollback's test, which retried any `outdated` | **A little weaker** | The first try must commit while the nodes are in touch with etcd |
| The split test of early ids | As strict, but no passing half had a ceiling | It has one |
| `fields_whose_defaults_cannot_be_seen_pass…` | It demanded the bug. Its replacement is stricter | |
| The test of erased events, with five readers | Stricter | |
| The C# test of a loop that has moved | **Weaker, and it hid [a regression](bugs/awaits-leave-a-loop-that-waits-first.md)** | Put back |
| `a_new_disk_that_never_had_a_proof…` | **Narrower** | Put back, as an expected failure |
| `etcd_copies.rs` and `preserved.rs` | As strict | |
| `a_return_to_the_old_disk…` | It was wrong, and the new one fails without the fix | |
| `evidence.rs`, with more checkpoints | **Weaker, and it hid [a regression](bugs/retired-cell-marks-a-sound-disk.md)** | Put back |

The new test in `relapses.rs` first allowed 3 s, failed, and was given 7 s by its author. Without its fix the wait is 16 s.

## A test that sent no task

`mail_that_a_cell_cannot_explain_stops_that_cell_and_not_its_node` failed once in `make test`, and then in 20 of 84 crowded runs. Its `call` named no account, so it never sent a task, and the error was ignored.
By reading, it passed only if a new leader's one receipt reached the other cell. It now names an account, and its demands are the same. An AI model that had not proposed that change checked it.
