# Rooms for the leader

**The problem.** `leader/` was 44 files in one folder. Most imported each other, and all shared one struct, `Desk`, so none could be tested alone.
Two functions called `hint` took the same arguments, and only a comment said that one waits for the commit and the other does not.

**What we did.** Nine rooms in a fixed order, which a test enforces. Three cuts broke the circles:

- The broker asks the waiting jobs three questions. Those are now a trait, `Demands`, so lending lies below tasks, and its test needs no job.
- Placement gets the objects as `Usage`, which can change how hot an object is and nothing else. What it wants done, it leaves in a list.
- What may leave at once is one type, `Hint`. All else is accepted for sending only inside `Released`, which only a commit makes.

**Options.**

| | why not |
|---|---|
| Each room owns the one below it | The top room would reach the log through four accessors. That is `Desk` again, with longer names |
| Pass every room as an argument | Right for up to three, and we do that. The scheduler needs five, in twenty functions |
| **A struct of borrows for each job:** `Tending`, `Dispatch`, `Serving` | Chosen. Each lives for one call, and names only the rooms below its own |
| The objects do not hold the draft | Every read of an object asks the books, so every read would take two arguments. `objects.draft` is a public field instead |

**No change of behaviour.** 150 seeds from five stretches gave the same number of steps and the same count of every event before and after.
That is a stronger check than the tests: one more message, or one in another order, changes all that follows.

**Not done.** The constants stay beside the rules that they tune, and none is yet expressed in round trips. `Wish` and `seat` keep their names: they are in the map
that etcd stores, and a seat is not a voter, only where one is wanted.
