# 308. What an older build may do with a value that has a newer field

[57](57-changing-a-type.md) had an older build keep the fields that it does not know, so that a release can be undone. That [gave them to the wrong owner](bugs/newer-field-stays-behind.md) in a swap.
A handler gets a `&mut T` or a clone, and nothing can follow the value from there.

| option | swap | copy | `get`, then `discard` | parts that look alike | verdict |
|---|---|---|---|---|---|
| Notice a swap by comparing the written bytes with those that were read | only if the values differ, and are not changed afterwards | no | no | no | A guess. Not built |
| Refuse to write that object | yes | no | no | yes | Leaves the field lost in every move that goes by a copy |
| Refuse any change by a task that has read it | yes | yes | yes | yes | **Built** |

The last is also the shortest rule. Tasks that only read still work, as do watches, and deleting without reading. What the runtime itself writes after the handler, such as a task's id, does not count.

## Opting in

Refusing is safe, but makes every added field cost rejections in its rollout. So a type can promise that its values stay where they are, with `keep_unknown_fields`.

- **The older build says so, and not the newer.** A mark in the stored value would spare the game from thinking ahead. But the promise is about the older build's handlers, and the mark would have been one more thing in every stamp.
- **It covers only the type's own fields.** At first I meant it to bring back all of the old behaviour. But a game that trades swords would opt in for its `Player`, and could not promise anything of the swords. To sell a sword and buy one that looks alike
  left the bytes as they were, and so kept the rune.
- **Parts take a second promise,** `keep_unknown_fields(nested)`. I first built a version that never kept a field further in, which deleted the *frozen* fields of 57 and some 50 lines ([the patch](308-never-keep-inner-fields.patch)).
  Then no game could add a field to a part, such as a player's settings, and roll that out without rejections. Ten of the API's tests rest on that ability, and so does the test of a rolling upgrade on real nodes.
- The runtime's own kinds keep their unknown fields as before, since it never moves them.

## What it costs

An ordinary read pays for one test of a flag, and an attempt for another. By callgrind, `attempt_cost`'s write of two small objects with a codec went from 4,517 instructions to 4,548, with this, the check for players' handles, and [307](307-changed-keys.md).
