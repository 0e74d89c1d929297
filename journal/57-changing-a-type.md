# Changing a type, and what an older build may do

**The problem.** Plain serde refuses a missing field and ignores an unknown one. So adding a field needed an attribute that was
easy to forget, and going back one release silently erased the field from every object that was written. Our derive cannot
change how serde's works, and sees nothing of nested types.

**Noticing.** Every decoding goes through a wrapper that raises a flag when a field is ignored, or when serde buffers a map out of
its sight. Only then, or on an error, does a careful pass run. The other way was to encode each decoded object again and compare,
which by [earlier figures](35-encodings-and-deltas.md) adds 1.2 µs to 3.1. That is now only the fallback.

Measured with `cargo run --release -p unzoned-api --example attempt_cost`, as the least of 16 runs, side by side on a busy machine:

| attempt, in µs | before | after |
|---|--:|--:|
| read one 2 KB object and write two, cached | 0.89 | 0.89 |
| the same, decoding all three | 1.30 | 1.32 |
| write an object that holds 256 small structs, cached | 2.82 | 2.89 |
| the same, decoding it | 11.9 | 12.9 |
| the same, where each of the 256 lacks a field | rejected | 28 |
| the same, cached, keeping an unknown field | dropped it | 61 |

We assumed that the wrapper would compile away. At first the fourth row took 15.6 µs. With `#[inline]` on its methods, one build
gave 12.2 and the next 12.9.

**Filling in.** Serde reports a missing field through its error type. The careful pass gives it one of ours, learns the name, and
decodes again with a zero in that place. So a field with a default of its own is never touched. A zero is not made up for enums and
references, nor beside an unknown field, which is what a rename looks like: a player with no gold is worse than a clear error.

**Keeping or refusing.** To refuse every write would be safe, but would stop an older node from serving anybody whom a newer one had
served. To keep fields at any depth by their place is wrong: swap two swords, and the rune stays behind on the other one. So the
outermost struct's fields are kept, and an outer field with something unknown inside may not change.

**The version** is a MessagePack extension in front of the value, and version 1 has none, so existing worlds are read as they are. A
reserved field name would have been easier to read, but a player could have put that name into an object that is a map.

## Timers

A timer's arguments were read as a client's are. So a field that was added to one of their types used up every pending timer, and a build that was
older than the task did the same: an auction would never have been settled. Now they are read as an object is, and whatever is `outdated` is put off.

It is put off for a day and not for ever, because a task that was removed on purpose looks the same. A periodic timer is not put off: its next time might
then be that of an alarm which is still being cleared. Arguments still have no versions, since a task can be given a new name where an object cannot.
