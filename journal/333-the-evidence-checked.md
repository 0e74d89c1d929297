# The evidence of a loss, checked

An AI model that had not written [the change](301-a-loss-is-judged-by-places.md) asked where it serves in silence what 92b0118b refused on sound evidence.
It read the diffs and ran the store's tests. It ran no node, no load and no program of 92b0118b.

## What the change gave up

| case | verdict |
|---|---|
| Four of 343 old copies of format 7 are now served | **Sound.** Their only witness is an etcd from before their disk. They were refused because the earlier disk had made more writes, and so was the right folder. With an empty etcd 298533c1 serves all four. A new test shows that they are still refused unless the maps show that etcd is older |
| A sound folder of format 7 is marked on a machine that it had left | **A stall, and no loss.** It is worse than 92b0118b, which went by the clocks. It is a listed bug, and now has a row in the table of faults |
| A node of an old majority that rejoins alone is excused | **[A bug](bugs/old-majority-excuses-itself.md), and open.** Both releases have served the old state by then, but 92b0118b stops when a witness returns |
| Only `store/` is put back, beside a later map | **[A bug](bugs/map-misleads-an-upgrade.md).** Cured where a milestone of format 8 shows it, and open for format 7 |
| A first start is killed before it opens the store | **A stall,** open on the same page |

## The tests that changed

| test | verdict |
|---|---|
| `evidence.rs` | **Stricter on the whole.** It no longer leaves out wiped etcds, and the clock that it dropped is gone from the store. A folder must now miss entries where it had to miss writes, which is right, since two folders can log the same entry. A mark may outlast its cause until every cell has caught up, as the design says. It has one true log and no muster, so neither it nor the old one covers an old majority |
| `losses.rs`, writes that advance | **As strict.** Two disks with the very same entries have lost nothing to each other. Each verdict is as before, and four expected failures must now pass |
| The clock option and the flag | **As strict.** Both are gone from the store. The tests still demand their verdicts, with a milestone whose time is 0 |
| The two tests that were merged | **Stricter.** 32 cells as before, 33 must now pass, and 300 is new |
| `…_by_an_earlier_etcd_or_note` | **Gentler,** by its two cases with a note, which are the second row above. Its cases with etcd now cover both formats |
| The note's unit test | **Stricter** in size, and by a kill between the writes. The short form is gone, and real notes of format 8 are read in 1,728 cases |
| The milestones of `etcd/milestones.rs` | **As strict.** The numbers, times and assertions are the same. An empty claim keeps them on the path that they tested |
