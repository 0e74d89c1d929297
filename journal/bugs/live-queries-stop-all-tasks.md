# live-queries-stop-all-tasks: thousands of new live queries keep all tasks out

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Three nodes had 200,000 small objects. Within five seconds, 500 players each began to watch eight queries that read 200 objects one by one. No task committed for 52 to 56 s, in three runs of three, while every node was ready and every cell `ok`.

With 100 objects for each query, tasks waited 8 s. With 50, or with all objects in the cache, they did not wait.

## The cause

This is by reading. Only a query's first attempt is charged to the watchers' half of the thread (`give_rulings`). Its further attempts run like any job that has been woken, and go first. Thousands of those make the cell look full, so it refuses tasks, but it goes on starting queries.

A query that has had no answer for 5 s is sent to another cell, where it begins again. So the resting cells fill too, and little is finished.

## A cure to try

Charge all attempts of a watch to its half, and let only a few dozen queries gather at once. Have a cell say `busy` for a query that it is still working on, so that it is not begun elsewhere. That has not been built.

## Its test

[`live-queries-stop-all-tasks.py`](../../testing/open-bugs/cases/live-queries-stop-all-tasks.py) ends once a bystander has waited 7 s.
