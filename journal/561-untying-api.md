# 561. Untying `api`

## The problem

47 files of `api` imported each other in one circle. With re-exports and the methods of `Tx` and `Handlers` followed to the files that define them, it was 79. So no feature could be read or added by itself.
And `wire`, `store`, `replica` and `control` were rebuilt after every change to it, for a few types.

## The change

| tie | what replaced it |
|---|---|
| `builtin.rs` listed every feature's tasks, and `Handlers` had a field for each feature's settings | Each feature has a `register`, and keeps its settings in a registry. `handlers/features.rs` is the only list |
| `Handlers` also found the handler for a call | `handlers/dispatch.rs` and `handlers/tasks.rs` lie above the features |
| `host.rs` had the types of the boundary, and re-exported parts of all features | `boundary/` has the former, and `host.rs` is only the public face |
| `Tx` scheduled timers, which accounts list in a map, which needs `Tx` | `timers.rs` has those methods |
| A folder's `mod.rs` had the types that its files need | They have files of their own |
| The reader, the comparison and the writer of `schema` shared their helpers | `notes.rs`, `plain.rs` and `wrapping.rs` |
| Keys, slots, rejections and a few numbers were in `api` | The crate `base`, below `api` and `wire` |

No circle has more than three files now, by either count. The four of three are `Tx`, `Task` and `Handlers`; `Object`, `Storable` and `Reading`; a tree's handle, node and key type; and a space's eye, looks and tile.
Nothing that is stored and no public path has changed. `store`'s tests still need `cell`, and so `api`.

A feature's settings now cost a short search by `TypeId`. Whether accounts are tracked, and the guard, are asked by every task, and so stay fields. No time was measured.

## What was left

The aim was also [quicker builds](300-quick-builds.md). Thin LTO has since been [measured](452-one-machine-measured.md#link-time-optimisation), and the handshake's optional tail has gone. Outlines from before 92b0118b are now refused.

- **A new game still needs about 386 crates.** 26 of them come in two or three versions, most through `raft`, `raft-engine` and `object_store`. Ours are `reqwest` 0.12, whose successor checks certificates in another way, and the small `parking_lot` and `toml`.
- **The reader of format 6 is still in every game.** A converter would have those worlds no longer open by themselves.
- **The test games are still separate programs.** Without LTO, a program no longer compiles the runtime again.
