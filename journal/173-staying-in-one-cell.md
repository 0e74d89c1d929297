# Staying in one cell

**The problem.** On six nodes of one machine, `peak` at 100,000 a second cost 156 µs a task in twelve cells, and 46 to 61 in one. Each of the twelve was half busy with 8,000 tasks a second. That is 240 µs for each task that crosses,
or about 130 when the cells are full. Placement believed 100, and spread any cell that was full for 0.8 s. Every cold start is.

All figures are single runs. Those of six nodes are from the quiet machine, unless they say otherwise.

| what happened | figure | cure |
|---|---|---|
| A cell that was working off a cold start's backlog was spread | 134,000 a second fell to 80,000, and reached 118,000 | A crossing costs 200 µs, at least 15% of tasks are taken to cross, and a split must promise 1.7 times |
| A cell that was full of logins was spread (ten cores) | 72,000 a second, against 166,000 | A cell is full only if tasks fill it |
| Sessions began in every cell, and each household moved twice | refusals for 4 to 10 s | A resting cell passes logins on. A working cell fetches from idle ones, and never travels there |
| Each player's first four tasks waited for an object, at about 45 µs each (ten cores) | 60,000 waits in the first five seconds | A player's objects are fetched at login: 10,000 waits |
| Seeding spread the world, and the players logged in before it had gathered | 36,000 players were overloaded in 12 cells, and in 3 (our machine) | A load that has ended is gathered at once, and resting cells' work alone spreads nothing |
| Half gathered, the first cell was full of loans, and so had no room for the rest | stuck at 65,000 a second | Room is judged by the work that would remain |

## Wrong guesses

- **That a longer period would help many cells.** With 5 ms, longer slices and four times the places, a task went from 91 µs to 85.
- **That the quiet machine would be much quicker than our busy one.** The cell's benchmark gave the same figures on both. Our own, when idle, was the quicker: twelve cells reached 259,000 a second there, at 90 µs, far outside the tick.

## Admission

A cell now refuses after its queue has stood for 150 ms, where it was 50. A refused task misses the tick anyway, and comes back as more work. A cell that only borrowed never widened its places, since it counted only its own loans. Neither was timed alone.

## What is left

Between about 200,000 tasks a second and what dozens of machines hold, neither one cell nor many does well. Only cheaper crossings close that gap. A cold start of 20,000 players is still refused for three seconds, since one thread takes in 400 MB.
