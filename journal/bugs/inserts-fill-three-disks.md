# inserts-fill-three-disks: all minted objects lay in one cell

A model that had not written the code found it.

## How it showed

Twelve nodes had disks of 500 MB, which by the manual hold a world of 610 MB. After 478 MB of `tx.insert`, three had stopped with `No space left on device`, and the other nine had 1 MB each. No player got an answer.
Collections, indexes, events and timers went to the same three disks.

## Cause

A minted name is in a slot of the cell that runs the task, and a packed world runs all tasks in its first cell. The planner shared slots out by their number.

## Fix

Leaders report the bytes of their slots, and a cell that has too many trades its fullest slots for others' emptiest. That also evens out a world that an earlier release has left lopsided. An insert still asks no other cell.
[Journal 640](../640-sharing-data-by-its-bytes.md) has the design, what failed, and the cost.

With the same script no node stops. The fullest disk had 1.25 times the mean (1.37 and 1.43 before runs were weighed in pieces).

The same seeding showed that working cells shared their nodes, and that a bulk load was gathered into few cells. [Journal 641](../641-which-cells-work.md) has both.

## Tests

- In `control/tests/planner.rs`: `a_world_whose_data_is_all_in_one_cell_is_evened_out_and_no_byte_moves_twice` and `the_disks_stay_even_while_one_cell_gets_all_new_data_and_that_cell_keeps_its_share_of_slots`.
- In the cell: `an_object_that_has_only_just_been_made_follows_its_slot_and_one_that_is_in_use_stays`, `working_cells_share_no_node_until_they_must` and `a_bulk_load_gets_all_cells_and_keeps_them_though_few_threads_would_do`.

Each failed with its part of the fix taken out. `what_one_cell_has_inserted_moves_to_other_cells` runs the whole way on real nodes, and failed while runs were weighed only whole.
