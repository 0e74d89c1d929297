# guess-makes-a-task-unavailable: a task fails for a lost object that it does not use

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Players struck a boss until it was hot, and then its cell lost its majority. Others sent the same task for blows that miss, which name the boss and do not touch it. Most of those were `unavailable`. If a task of another name had made the boss hot, none was. It ends by itself, after 64 such tasks for each name and cell.

## The cause

`foresee`, in `crates/cell/src/leader/route/travel.rs`, makes the hot object a sure need before any attempt. Only guesses are dropped when their cell is lost, so the task is given up though its handler never ran.

## A cure to try

Foresee nothing if the hot object is out of reach. Or make one attempt before giving up any task that has made none. That has not been built.

## Its test

[`guess-makes-a-task-unavailable.py`](../../testing/open-bugs/cases/guess-makes-a-task-unavailable.py) shows it with one replica and one kill.
