# Undoing a release

**The problem.** A release added one field to the stacks in a player's bag. After its rollback, 153 of 153 trades were rejected as `outdated`, for good, while `status` said `ok`. Nothing had warned of that.

## Learning what a build stores

A game does not list its objects, so `derive(Object)` now registers each type, with `inventory`. None of these was built but the last.

| option | result |
|---|---|
| Compare JSON schemas | Only types that clients see derive one |
| Have the old program read a backup that the new one has written to | That comes too late, and misses what is rarely stored |
| `serde-reflection` | It makes a value of each type, so it needs samples for whatever checks its input, as a `Ref` and a collection do |
| **Follow one path into the type's `Deserialize`, and stop there with an error** | Chosen. It needs no derive, and no value but a map's key or a tuple's earlier parts. Tidefall's comparison with itself takes 16 ms |

Serde lists aliases as if they were fields, so a rename would have looked like a harmless addition. The probe compares the discriminants that two names are read as.
Tagged, untagged and flattened types cannot be seen into. For those it compares JSON schemas, and without any it fails as "not known".
The tests check the verdicts against what the older type really does with the newer one's value.

## Going on without the field

| option | result |
|---|---|
| Keep nested unknown fields | Nothing can follow a stack that a handler moves to another bag |
| A command that rewrites every object | It must list 40 million objects and look inside collections and timers, and trade is down until it ends |
| A setting in the cluster's map | No restart, but it would outlive the build that it was meant for |
| **A node's flag, which leaves the field out as a value is read** | Chosen. A rollback restarts every node anyway. It changes no format, and costs nothing for a value that fits |

A flag that is left on must not cost the newer build its data. So a build that has the field refuses the flag, and even where that cannot be seen, a value is not stripped if the build writes the field back.
What remains is that older nodes drop the field during the next rollout.
