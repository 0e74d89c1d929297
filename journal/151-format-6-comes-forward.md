# A folder of format 6 comes forward by a copy

The log is the same in formats 6 and 7. The objects [are not](150-objects-in-files-of-our-own.md), and a folder of 4caf4877 must open in the new build, through a crash at any point.

| | why not |
|---|---|
| Read the old tree as the oldest run, for good | Every path would have two kinds of run, and the tree's garbage would never go |
| Move a cell at a time, and delete it from the tree | It needs less room, but writes to both, and a crash could leave half of each |
| Ask for a clean stop, so that no journal need be read | A node never closes its store |
| **Copy everything, and then write the first manifest** | It needs the objects' size in free space, and the node waits |

The new files lie beside the old ones, where `fjall` ignores them. Until there is a manifest a start deletes them and begins again. Once there is one, the old files are strays like any other,
and go when the log and the objects have been found to match. The manifest takes over the tree's last write number, so the disk keeps its proof. All the old checks run first: torn batches, receipts and the list of tables.

**The refusal comes before the cluster is joined.** A log may have advances, which no build can settle any more. We first meant to look for them while converting. But by then the node has joined, and its map is of format 7,
which the old program refuses. So `check_upgrade` reads the log and the books before anything else. That lets `fjall` recover its journal, as the old program would, so the folder is not the same byte for byte.

## Evidence

The fixture is a folder that `testbed dev` of 4caf4877 wrote until it was killed, with tables and a journal. `a_world_of_format_6_comes_forward_when_a_node_starts_on_its_folder` asks the game for its lists, gold and ids.
`a_folder_of_format_6_comes_forward_whole_through_a_power_cut_at_any_point` cuts the power at every sync of the conversion, and again in the start after that. It failed when we deleted the old files before the manifest.
`crates/store/tests/format6.rs` tears and damages the old files.

With 15 seeds that was 5,687 cuts, and none lost anything. Three nodes of 4caf4877 also played `peak` with 15,000 accounts, and were killed. The new build converted 370 MB on each in 2.9 s, all three on three
busy cores. Each disk kept its proof, and the next run passed its check and its audit. We have not converted a folder of many gigabytes.
