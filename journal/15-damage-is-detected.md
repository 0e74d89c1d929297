# A damaged store comes back as it once was, or empty

A replica with an old or an empty disk is safe, because it catches up before it counts. A *mixture* is not: old objects under a new
checkpoint give wrong answers, and nothing would ever notice. Both engines checksum what they write, and we first assumed that this was enough.
Their recovery code says otherwise:

- `fjall` cuts a journal at the first byte that it cannot parse, even if it is not the newest, and goes on to the next.
- A batch's sequence number is outside its checksum. One flipped bit ranks an old value above all later ones.
- It stores a checksum for the list of its tables, and never compares it.
- `raft-engine` does not notice a missing file, or one cut short between two writes. If the lost write had replaced entries, the old ones return.
- Neither can know that the other was restored from an older copy.

## What we considered

A digest of all objects, checked at every start, would catch everything. It needs a read before each write, and a start that takes as long as
reading the world. Loading sorted tables straight into the tree would do away with its journal, but every small checkpoint would become a
table to merge. We built neither. These four checks cost a few dozen bytes a write:

| check | how it works |
|---|---|
| receipts | Each batch of objects writes a receipt and deletes the last. A lost or reordered batch leaves two |
| the manifest | We compare that checksum ourselves, which is why `fjall`'s version is pinned |
| the seal | Each write to the log carries a digest of every cell's first and last index, terms and state |
| the pairing | Each write of either engine records how far the other had synced |

Every stored value also has our own checksum, over its key as well. Tables are checked when they are read, not at the start. Damage found then stops
the node and marks the folder, and the next start sets the data aside.

## The opposite mistake is worse

A full disk or a power cut can strike every replica at once. If it were taken for damage they would all empty themselves. So an error from the
operating system never counts as damage, even inside a library's panic. A failure of unknown cause only makes the next start read everything. And a last
batch that has its end but not its middle, which `fjall` refuses, is cut off as the torn write that it is.

## Evidence

`crates/store/tests/damage.rs` flips bits, zeroes sectors, and shortens, deletes or backdates files and folders. It then compares all that the store
returns with every state that it ever had. Of 2,500 trials, 1,966 were set aside at the start and 117 after a fault, 405 were unharmed, 12 gave an earlier
state, and none was wrong. We then took each check out, for 1,000 trials:

| without | wrong contents, undetected | tests of a chosen case that fail |
|---|--:|--:|
| the pairing | 72 | 1 |
| the seal | 6 | 1 |
| the receipts | 0 | 2 |
| the manifest's checksum | 0 | 0 |

Random damage seldom finds the few bytes that the receipts guard, so those cases are built by hand. The manifest's check rests on reading the code alone.

`crates/store/tests/failures.rs` kills a writer, fills a real file system (in a user namespace, so without root), has the kernel refuse a write and a
sync, and runs out of file descriptors at each step of opening. No acknowledged write may be lost, and nothing may be set aside.

**Not covered.** No test here cuts real power; torn writes are made by hand. A log and objects from two copies of one folder that both went on
running could pass the pairing. A hole in the middle of the newest log file looks like a torn tail, and gives an earlier state unless objects were written since
([fixed later](bugs/damage-cuts-the-log.md)).
