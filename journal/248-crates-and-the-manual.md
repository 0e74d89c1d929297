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

## A reader that had seen nothing else

One model was given the README, the architecture page, and the names of folders and files. Another checked its answers against the code.

| it was asked | how sure it was | its answer |
|---|--:|---|
| How a loan goes | 85% | Right. It could not say what happens if a third cell wants the object: the owner recalls it |
| A failover | 80% | Right, but it had to guess that what a cell has lent stays lent. The steps did not mention loans |
| A restart | 70% | Right. That one disk may alone have the last commit seemed to contradict "a majority of disks" |
| Which file runs a handler | 95% | Right, because the page names it. **From the names alone it could not have told** `runner.rs` from `attempt.rs`. For a batch it guessed `lane.rs`, and the call is in `trial.rs` |
| Where a player's message arrives, and where the log is written | 55 to 90% | The right folders. It could not choose among their files |
| How handlers can be single-threaded and run on several threads | 75% | Right, but it had to guess that writes stay private, and that side effects are forbidden |
| When a world has several cells at work | 30% | It guessed right. **Neither page mentioned packing,** which decides how a world behaves under load |

It also listed about thirty places with a word that was unexplained, or used before its explanation. The worst was the paragraph on etcd's terms, which gave the rule and not its reason.
Both pages were rewritten at those places. The new text has not been tried on a fresh reader, and no file was renamed.

## Running the commands

The commands of a game's program were run with Tidefall, on clusters of up to six nodes on one machine. Four instructions failed as they were written.

| what was done | what happened | the page now says |
|---|---|---|
| `drain --cluster world n5`, on a cluster of `cluster up` | It worked, but `cluster.json` kept the node, so `cluster up` and `cluster restart` failed from then on | Use `cluster drain` there |
| `restore` straight after `found` | The nodes had not joined yet, and it did not wait | Wait for `status` |
| `etcdctl auth enable` | etcd wants a root user first | Add one |
| Replaying a trace of 5 s | It ended within the warm-up | Shorten `--warm-up` |

That run left out whatever builds Rust, as the tutorial's game and the benchmarks do, and also S3, `ssh`, `systemctl`, the udev rule and `--drop-fields`.
The world had no topic, pending timer or task id, so `events`, `cancel` and `track-ids` had nothing to act on. The salvage was of a node's whole store, and not of a preserved copy.
