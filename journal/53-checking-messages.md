# Checking messages without trusting their numbers

## The problem

It would be easy to check that each listener's numbers rise by one. But the runtime gives out those numbers, so that would pass a message from a
rejected task, a message for somebody who had left, and a gateway that answers every difficulty with a gap.

## What we do

Each task that joins, leaves or sends also appends its mark to a plain list for every channel and inbox that it uses. The lists say which
tasks committed, and in what order. From them `check::messages` works out every membership and every number by itself, and walks each listener's
transcript against that, across its connections and sessions.

- **A gap must be earned.** More than a window of later entries must have been sent before it arrived.
- **Silence is a failure.** Once the faults end, each listener must reach the end of the lists.
- **Only what was heard before the lists were read is judged** in the simulator, since a task of an abandoned session may commit at any time.

Real windows are used. One message in a few is 16,000 bytes long, so four fill one, and gaps came up in 18 of the first 200 seeds. A smaller
window for tests would have been a second configuration, and not the one that ships.

## What it found

Nothing in the runtime so far, in 6,000 seeds, half of them with watchers and hooks too, and in two minutes on real processes with 41 faults,
where 323,049 messages and 1,365 gaps were delivered. Its first failures were in the simulator itself, where talk met hooks: it replaced a task that the
checker of hooks was already counting on, and gave tasks to players who had sent `logout`.

That it can fail is shown three ways: transcripts written by hand, anomalies planted in a real cluster's, and the bug `trust-inbox` in the gateway.
