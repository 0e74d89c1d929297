# hidden-misfit: an `unwrap` or a `map_err` lost a timer in a rolling upgrade

## How it showed

After the fix of [timers-used-up](timers-used-up.md), a timer or a hook that met a newer build's number was still lost, if its handler said
`tx.write(ledger).unwrap()` or `.map_err(|_| reject!("there is no ledger"))`.

## Cause

The rule saw only the handler's last word, which was `panicked` or `rejected`.

## Fix

The transaction remembers the first `outdated` or `wrong_type` that it got from an object or a collection's key or value. If a timer's or a hook's attempt then fails, that is its rejection.

## What it cost

- A handler that expects such an error, and later says no for a reason of its own, is stuck for as long as the object does not fit.
- A handler that ignores the error and commits still uses its timer up. That may be meant, as in a sweep that skips what it cannot read.
- Other codes that a handler hides, such as `too_large`, are not remembered. They do not depend on which build runs it, and to say no to one is the handler's own verdict, as [the guide](../../docs/game/handlers.md#timers-that-cannot-run) says.

## Tests

`a_timer_or_a_hook_that_hides_why_it_could_not_read_an_object_runs_once_it_can` and `a_timer_that_hides_why_it_could_not_read_a_maps_value_runs_once_it_can`, in the kit, failed without the fix.

## Attempts to break it

Every place that decodes for a handler was read. **A `Map`'s key broke it:** a timer that unwrapped `page`, over a key that a newer build had widened, was lost. That misfit is now remembered too.
`a_timer_that_hides_why_it_could_not_read_a_maps_key_runs_once_it_can` failed before. A `SortedMap`'s keys are read with their object, so they were covered.
