# `queued-watch-passes-for-silence`: in a world that renewals keep full, a watch got no new value

**Fixed.** It came with the queue for watches' asks, and was in no release. No answer was wrong.

## How it showed

The kept seed `overloads+talk+watchers+packed/55213833` failed on cc2ff1c0: a watch had not been shown its object's last value after 178 simulated seconds. Later builds passed it, but only after 78 s.

## Cause

An ask may wait for 800 ms in its cell, and its copies were dropped without a word. The gateway took that for silence, and sent the third copy to the session's home. That cell's permit is turned down by the object's cell, so the watch began again.
This is the third cause of [overloaded-watch-never-begins](overloaded-watch-never-begins.md), whose cure relied on a full cell saying `busy`.

A trace of the run that took 78 s shows that object's asks going to and fro in this way. We did not trace the failing run, so that it had the same cause is an inference.

## Fix

A copy of an ask that is waiting is told `busy`, and the first keeps its place.

| simulated seconds until the seed had passed | before | after |
|---|--:|--:|
| `overloads+talk+watchers+packed/55213833` | 78 | 53 |
| `overloads+talk+watchers+packed+large/55218571` | 33 | 14 |
| `overloads+watchers+packed/55227288` | 46 | 50 |
| `overloads+watchers+packed/55229795` | 121 | 99 |

Renewals still fill those worlds, and **three of them still take 50 s or more.**

## Test

`a_watch_that_is_asked_for_again_while_it_waits_is_told_busy_and_keeps_its_place`, in `crates/cell/src/leader/gate/crowds/tests.rs`.
