# A task that only reads takes no loan

## The problem

`inspect` looks at another player's ship, and changes nothing. It took a loan all the same: three logged entries in two cells, two commits in a row before it could run, and a third before the owner had the ship back.
Its owner's own tasks waited for that. Copies are for objects that are read often, and a stranger's ship is read once.

## The options

| | why, or why not |
|---|---|
| Send the value, unlogged, and run the task here | It would have to be the only object that the task reads, or else be checked again. Values are also larger than answers |
| Let the whole task travel, as for a hot object | Its session has to go along, which is a loan too |
| **Run the handler at the owner, and log only its answer with the session** | Chosen. Nothing is lent, and the session stays |

The read takes effect when the owner runs it. Its answer leaves after the owner's next commit, as any answer does, so a deposed leader cannot give one. The session's next task waits for it, so the order holds.
If anything is amiss, the owner declines, and the task gathers its objects as before: it would write, it needs an object that is not in the owner's memory, or the object is popular enough to be copied.
A lost read costs 100 ms. A task with a caller's id never goes, since the id is a write.

No handler is marked. A cell tries it for a task *name* whose last task only read, and stops for one that is mostly declined.

## The gain

In `peak`, on one machine with delays, 18 tasks in 1,000 became remote reads, and 0.3 were declined. Loans fell from 378 for each 1,000 tasks to 356, and `inspect`'s p99 from 39 ms to 30. That is one run each.

## What we got wrong

- **Recovery did not know of them.** `recover` counts letters to see whether a cell's survivors lack something that another cell has acted on, and a remote read moves no letter. So a world could have gone on in place with an answer
  that showed a lost write. An AI model that read the change found that, and a scenario confirmed it. The session's cell now logs how far the owner had committed, as it does for an advance.
- We expected random seeds to catch `read-remotely-without-confirming`. None of 1,500 does, though most of them make remote reads. It takes a deposed leader whose successor the reader has not heard of, so a scenario stages that.

Remote reads are not in the [models](../testing/model/README.md). The simulator, the fault tests and the independent check judge them like any other task.
