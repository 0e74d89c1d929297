# Where to cut the cell, and the manual

## The crates

`cell` had 27,000 lines, and the gateway, the store and the control plane depended on all of it for some ids and messages.
The hard part was `Packet`. A gateway makes packets, and a packet can also hold Raft's messages and the mail between cells.

| option | why not |
|---|---|
| Move `Packet` to `wire` | Mail holds letters, and a checkpoint's job held the books. So the rules of ownership would follow it, and so would the muster's, by way of replication's messages |
| Make a cell's message opaque bytes | Packets within a node are never encoded, and large entries are sent from where they lie. Both would cost a copy. This was not measured |
| **The gateway only addresses its requests, and its driver makes the packet** | Chosen. It is one conversion at five call sites |

Three smaller ties were cut in the same way. A checkpoint's job holds something that can be encoded, and not the books. The store is given the function that checks a folder of format 6.
Replication has a `Config` of its own, with the seven settings that it reads. Nothing that is sent or stored changed.

`replica` was meant to have the folders `raft/`, `membership/` and `snapshot/`. But the steward uses the Raft group, which uses the membership, so those folders would have formed a circle. Its files stand in layers instead, which `lib.rs` lists.

## The manual

It had 79,000 words, and the aim was 40,000.

- 17,000 described the simulator, the models, the fuzzers, the fault tests and Tidefall's tools. They now lie beside their code. That moves words, and saves none.
- The architecture had 4,900, and did not say how a failover goes. It now has half of that, with a loan, a failover and a restart as numbered steps. The muster's finer rules are in `crates/replica`.
- The guarantees repeated what four other pages promise. They now link to those.
- What to do when a cell stops was on three pages. It is on one, which begins with what `status` says.

That left 50,700. An earlier attempt to say the rest in fewer words is what had made the pages hard to read. So the second pass removed whole statements, and kept the others plain.

- About 4,000 went. Most had been said twice: the flags that `--help-all` lists, the cases of single methods that rustdoc has, and limits that stood on three pages.
- About 3,800 were thresholds and counts that nobody outside the code can act on. They moved beside their crates and the simulator, which again saves none.

**The aim was missed: 42,700 are left.** What could still go is steps for rare disasters, to which error messages point, or promises that the independent check tests. We kept those.

Reading each page against the others found statements that new features had made false: that a handler cannot disconnect a player or call out, that nothing lists objects, that there is no client for Unity, and that inboxes and ids are never deleted.
Each was on a page other than the feature's own. CI now checks links, but nothing checks such sentences.
