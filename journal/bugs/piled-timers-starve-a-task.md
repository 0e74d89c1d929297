# piled-timers-starve-a-task: overdue timers go before a player's task

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Many timers were due together, and wrote six objects in three cells. A player's task that needed all six waited 4 to 7 s, while up to 77,000 overdue timers ran at full speed. The manual says that they run at a trickle while players wait. A task on six other objects took at most 0.2 s. It did not show with all objects in one cell.

## The cause

A timer's age is its due time. So each timer of a pile is older than every player's task, wins every conflict, and takes back what that task has gathered. The brake on timers (`has_time_to_spare`) looks at the cell's queue, and not at tasks that wait for objects.

## A cure to try

In conflicts, give a timer the age of its first attempt. Keep the due time only for the order in which timers start. That has not been built.

## Its test

[`piled-timers-starve-a-task.py`](../../testing/open-bugs/cases/piled-timers-starve-a-task.py) shows it with 90,000 timers.
