# cast-cuts-a-number: an overflow in a cast rejects no task

**Open.**

## How it shows

A handler works a price out in 64 bits, and casts it with `as u32`. A large order then costs nothing, and commits. Sums wrap in the same way in a crate that has no tasks, if its `overflow-checks` are turned off by name.

## Why it stays

Both are what the game's source asks of the compiler. No code of ours runs there, and the result is a number like any other. [Journal 290](../290-what-cannot-be-fixed.md) has a check of this argument.

## Its test

`known_bug_a_task_whose_cast_overflows_is_rejected`, in the test kit's `casts.rs`. The same product without the cast is rejected. The crate without checks has no test.
