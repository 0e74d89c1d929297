# `overloaded-watch-never-begins`: a watch that began in an overload got no value

**Fixed.** The simulator found it on 914b4166, in `overloads+talk+watchers+packed/55213833`, `overloads+talk+watchers+packed+large/55218571`, `overloads+watchers+packed/55227288` and `/55229795`. No answer was wrong.

## How it showed

Work took 20 to 120 times as long as on a server, and a crowd watched. A hundred seconds after the players had stopped, a watch had still not had its object's value. In the third seed a task was still unanswered, behind the renewals of watches.

## Cause

To *ask* is to put a watch to the game's rules. Five things kept the cells full of asks that led nowhere.

1. **Refused asks were repeated without a limit.** An ask that meets silence gives up its place among a connection's eight. If `busy` then came late, it was repeated by the clock, with as many others as the connection had watches. One cell was sent 45,000 a second, and answered 27.
2. **Any answer hurried a refused ask,** also to another cell. So the cells that kept up drove 2,200 asks a second at the one that did not.
3. **Every third copy went to the session's home,** in case the cell had died. That answered with its own permit, which the object's cell turned down again. The watch then began a new ask, so none grew old enough for the place that a full cell keeps for the oldest.
4. **An ask that had waited five seconds got a lease that had ended,** and the next waited as long again. That was half of the answers in the third seed.
5. **A cell kept an old ask for its next free place only if it was full when the ask came,** and not if it filled up before the ask's turn.

## Fix

In `gateway/src/watches.rs`, but for the last:

1. A refused ask is repeated once by its own clock. After that a connection repeats one at a time, and the wait doubles up to 4 s. The others follow as answers come.
2. An answer hurries only an ask that the same cell has refused.
3. A watch that was turned down goes round by the session's home only after silence.
4. After an answer that was too late, the next ask keeps the age of the last.
5. Both refusals are one function, `Dispatch::turn_away`.

The longer back-off alone, which we had guessed at, left two of the four seeds failing. With 3, 4 and 5 as well, one still failed.
We did not build a limit for the whole gateway: asks whose rule needs a hot object would have held up other players' watches.

## What it cost

When an overload ends, a watch that was refused throughout may begin up to 4 s later, where it took up to 1 s. A rule that draws numbers gets the same ones again after an answer that was too late to be used.

## What is left

Renewals still compete with tasks and with new watches: see [renewals-fill-a-cell](renewals-fill-a-cell.md).

## Tests

Each failed without the fix:

- `a_cell_that_stays_full_is_asked_ever_more_seldom_however_many_asks_it_has_refused`
- `one_cells_answers_bring_no_more_asks_to_another_that_is_full`
- `a_watch_that_was_turned_down_waits_for_a_judge_that_is_busy_but_not_for_one_that_is_silent`
- `a_watch_keeps_its_age_only_until_an_answer_comes_within_its_lease`
- `an_old_watch_is_kept_for_the_next_place_also_if_the_cell_has_filled_up_since_it_came`

`a_renewal_that_is_refused_once_is_in_time_beside_asks_that_are_always_refused` guards against what the back-off could make worse.

## Attempts to break it

An AI model that had not written the fix overloaded three real nodes with 12,000 watches under a rule of 1 ms, and banned 16 watchers of a busy object meanwhile (two runs; 44,000 requests were refused in the first). Each was told, and none saw a change that began over 4.8 s after its ban. About 10,800 watches began during the overload, and the 1,200 that were then kept all had values within 4.5 s of its end.
