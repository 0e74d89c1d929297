# move-to-itself: the planner told a cell to give slots to itself

**Fixed.** That move never ended, so the cell could never again give or take slots, or retire. No answer was wrong.

The last open cell gives half of its slots away if it is to retire. It also takes a retiring cell's slots if nobody else can. With both at once, it was its own taker. Now it gives none in such a round, and a stored move of that kind is dropped.

The simulator's seed `reshaping-backups+moves+talk+late-listings/109660556` found it at 863fbd36. `the_last_open_cell_is_not_told_to_give_slots_to_itself` failed without the fix.
