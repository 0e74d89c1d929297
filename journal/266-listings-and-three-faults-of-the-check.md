# Checking listings, three faults of the check, and a newcomer's walk

A model that wrote none of the runtime did this, after [the last check](254-the-check-after-the-last-fixes.md).

## Three faults of the check

| seed | what was wrong | what replaces it |
|---|---|---|
| 371034 | After `recover`, the judge let a task have run twice only if it was answered 0.25 s after the cut. That was a guess at an election | It must have been answered after a lost node logged that it leads. With no election there is no such excuse. In a new run the first came after 0.251 s. The four anomalies that are planted around this excuse are still caught |
| 371248 | `dismissed` cut a leader's two directions in either order. If it went deaf first, all its writers waited for entries that the others had | It goes unheard first. The demands are the same |
| 373001 | A second disk was emptied while the first had damage that its node had not read yet | While our damage is in a node's objects, that node is one of the minority, and the next harm goes to it |

For the last we considered waiting until the damage is found. But the scrub begins only ten minutes after a start. That replacement was [undone](280-replaced-tests-checked.md), since it hid a fault of the runtime.
The first two lines passed with their old seeds. That shows little, since a seed does not fix the timing.

## Listings and exports

`--chores listings` lists and exports the players' own objects under faults. An export gives each list's length, and a listing of pages gives it to within 32.
The judge starts from those lengths and from all tasks that were acknowledged before the command. It adds each task's other writes, all that it saw, and its session's earlier tasks. No list may then be longer than it was shown.
Values, order, limits, second pages and counts are judged too. All twelve planted anomalies are caught.

The first run, 371076, failed by our own mistake: its events had a name that the check of stuck timers reads. With those renamed, the same record passes.

## A newcomer's walk

On a clean clone of 298533c1, nothing that we followed was false:

- Both halves of `make demo`. Its check and audit passed, with 62,468 tasks. It missed the tick, at the lowest priority on four cores of a shared machine.
- Every command of the tutorial, with the answers that it prints. Its page was served, and the demo printed its address, but neither was opened in a browser.
- `backup` to a folder, with `--shared` and with `--salvage`, `restore --check`, `cluster up --restore` on five nodes, `list`, `export`, and each step of `recover` after two nodes of three were killed.

Two things may surprise. `watch` prints an unchanged value again when it moves to another node. After `recover`, `status` shows terms of 18 digits.
