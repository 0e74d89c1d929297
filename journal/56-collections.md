# Collections: one wide tree, and a queue with two ends

**The problem.** A leaderboard in one object stops at 1 MiB, and long before that every change encodes all of it. Whatever
replaces it pays a round trip for each object that is not at hand, and gets copies only of objects that are written at most five
times a second.

**Maps.** We chose by those two rules, and built only the last of these.

| | why not |
|---|---|
| An object for each entry, named by its key | One trip and no conflicts, but nothing could list or clear it without an index, which is a tree again |
| A hash trie with computed names | Each split must fetch the absence of its new names. It gives no order, so there would be two structures |
| A B+ tree with counts or linked leaves | Counts give `len` and ranks, but every change writes the root. Links make a split write a neighbour |
| **A B+ tree with neither** | |

With 64 entries in a leaf and 256 children in a branch, a million entries are three levels, and a branch is written once in 32
small inserts at most. A `Map` is the same tree, ordered by a hash and then the key. Values are encoded one by one and kept as bytes, so
a change decodes one value, and an older build cannot damage its neighbours.

**Queues.** A ring of numbered segments has consumers read the producers' counter. A plain linked list has a producer write a
segment that a consumer may be deleting. Instead each end has its own chain, and a consumer that runs out takes over the other
end's whole chain in one step. A test holds the two sides to disjoint sets of objects while there is a backlog.

**A trap.** A collection's first object was to have a name derived from a minted one, so that it could be deleted whenever it was
empty. But a derived name must be looked up on disk, which abandons the attempt, and the next attempt mints another name, for ever.
So `new` mints its objects outright, and they stay until `delete`.

**Measured.** [The figures](../docs/game/collections.md#what-it-costs) are for a million entries. In those two runs, 84,900 and 64,500 of
about 4,200,000 tasks waited for another cell.

**The wrong guess.** We expected the leaves to spread over the cells. They did not. While the map was small its root was a hot
object, all the sessions moved to it, and from then on every leaf was minted there. That is why so few tasks waited, and it also
means that one cell did the work of six. Placement sheds only heavy objects, and no leaf is heavy. Players with objects and places of
their own should stay spread out, but we have not measured that.
