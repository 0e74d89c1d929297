# Households follow anchors, and a full cell sheds by its thread's time

## The problem

A cell's load was its tasks a second. So one that a slow host or its loans had filled looked idle, and shed nothing. A household moved after a lead of four votes for a cell, about a second after its player had changed sector.
A quarter of those moves followed a vault, a lot or the boss, and in a storm nearly all did: `boss` moved three times as many households as `peak`, and then overloaded the boss's cell.

## The design

[The cell's README](../crates/cell/README.md) has the rules. They replace 1,024 groups with their votes, a household's votes with three leads, the panel, loads weighted by node, and uses that were forged for each loan.

| part | why it is so |
|---|---|
| A session remembers one object for each of four kinds, with its share of recent tasks | It is 26 bytes, and need not travel: a wrong first guess in the next cell is put right at the next use |
| Each cell scores the kinds by its own residents, and the latest decision rides on every mail | Residents are a fair sample, and visitors to a boss are not counted. A new leader knows the kind at once. Adding counts up was not built |
| A household goes with the task that travels to its anchor, or after one that has borrowed it | Going with the task saves a loan and a return. The plan was to wait for the commit in both cases, which was not built |
| Shedding spends an allowance on what the last 64 tasks used | Nothing is listed or sorted, and the busiest anchors are the likeliest to be among them |
| What tasks wait for is kept apart from real uses | Weight goes by the greater, and shedding by the real ones |

## Figures

One run each of `cells --waits --counted --shrunk --cells 6`, which repeats exactly. `peak` has 10,000 players at `--cpu-scale 1.8`, and the storms 7,000 with `--rate 12000` at 1.5.
*First* is this change alone, with households resting for 2 s, only objects of up to 16 KiB going along, and no pace for a saturated cell. *Last* has all of this page, and [credits](350-credits-between-cells.md) and cheaper visits too.
The storms ran for 3 s before, and for 7 s in the other columns.

| | 6fc2ca1e | first | last |
|---|--:|--:|--:|
| `peak`: tasks that waited | 22.0% | 23.8% | **18.5%** |
| its p99 in the first three seconds, ms | 1,616, 973, 115 | 1,666, 968, 100 | 590, 78, 26 |
| one host 2.5 times slower: its thread, and the p99 | 100%, 26 | 66%, 23 | 63%, 22 |
| `boss`: p99, and refused | 485, 2,671 | 23, 0 | 23, 0 |
| its households moved, for each task | 0.053 | 0.018 | 0.017 |
| `auction`: p99, and refused | 506, 2,598 | 25, 0 | 25, 0 |
| `thrash`: p99, and log bytes a task | 25, 1,295 | 23, 601 | not run |
| `celebrities`: p99 | 29 | **44** | 28 |
| `untidy`: p99 | 169 | 142 | **135** |
| `guilds`, `city`, `meadow`: waited | 5.1%, 7.4%, 11.2% | 4.8%, 6.5%, 11.3% | not run |
| `matches` from a cold start: late seconds | 6 | **8** | not run |
| the default placement: µs a task, and the p99 | 12.2, 9 | 12.2, 8 | not run |

With 600 players on three cells, `matches`, `guilds`, `city` and `meadow` waited in 3.3%, 5.1%, 6.3% and 5.2% of their tasks before, and in 1.1%, 4.2%, 3.1% and **5.6%** at last. `meadow` also has more loans there, 0.093 a task against 0.056.

## What each part gained

From *first*, with one change each. `peak` has 4,000 players at `--cpu-scale 4` here.

| change | before | after |
|---|---|---|
| Objects of up to 128 KiB go along, so no journal is left behind | `peak`: 24.2% waited, 664 log bytes | 21.9%, 592 |
| A household rests for 0.5 s, and not 2 | `peak`: 24.2% waited | 19.8% |
| the same, with those large objects | `celebrities`: 40.9% waited, 0.027 moves a task. `meadow`: 11.3%, 0.010 | 34.5%, 0.030. 9.2%, 0.009 |
| Households move only when a task has borrowed their anchor, and never with one | `peak`: 24.2% waited | **70.5%:** a misplaced player's tasks all travel |
| A cell looks at about 2,500 of its tasks a second, and not 10,000 | not measured by itself. `peak` waited in 18.5% before and after | |

The model had a rest of two seconds, against players on a border. No load here gained from it, so it is half a second.

## What went wrong on the way

- **A kind was learned slowly,** since a session's first use counted as a miss. Its loyalty is now judged only by players who have used the kind before.
- **Nothing was shed to idle cells.** Their answers were 200 ms old at the next look, which is just when a cell stops counting as awake.
- **Each of twelve rooms passed for 62% of its cell.** Slow objects had their uses forged to make them hot, and shedding believed that.
- **A drowned cell shed nothing for three seconds,** since shedding waited for tasks to finish, and hardly any did. So the last 64 are remembered.
- **Players followed strangers** in a world of 64 cells, where places and players' objects are of one kind. Loans doubled. A kind that players own is no longer followed at the first use.
- **A boss moved by chance,** on two loans in a row to one cell. It takes four now.
- **A bystander was sent to the boss, and refused there.** Once nearly all tasks that waited were hits, the boss passed for something that every task of that name needs. A task's own arguments now outrank that.
- A player's key without an object never left its home, so each task that checked it crossed. It follows like the others now.

## What is left

- **A cell that is five times slower than 39 others still holds them down** in the simulator, at about 950 of 1,200 tasks a second. There a letter costs it 12 ms. It notices after 0.8 s, and its households take four more to leave.
  It stays full after that, of wants for objects whose home it is. [The bug](bugs/one-slow-cell-holds-all-down.md) is open.
- `untidy` is late in most seconds, with threads 58% busy. Nobody has traced that.
- A crowded city's households have no cap. With six cells that did no harm, and no more were tried.
- A household still moves in a letter for each object.
- A borrower still keeps what it has used six times in one loan, and `Broker::immovable` still guards an object of slow handlers. Neither was tried without.
- Packing is as it was. It [takes every cell](bugs/split-takes-every-cell.md) for a sudden load, and does not split a full cell of `peak`.
- `placement/` and `heat.rs` have 2,520 lines without their tests, where they had 2,526, and 86 constants for 93.
- None of the figures here is from real nodes.
