# close-before-opened-is-missed: on_drop came late for a connection that closed during its login

## How it showed

An AI model that tested the system and had not written it found this. A client sent `resume`, and closed before `opened`. `on_drop` ran only after the whole of `drop_after`, 15 s.

## Cause

Only an open connection told its session of its end.

## Fix

When `Opened` comes for a connection that has gone, the gateway tells the session then. To tell it at the close could overtake the resume.

## What it cost

One request. If `Opened` is lost as well, the session still waits for `drop_after`.

## Tests

`with_hooks_a_session_hears_of_the_end_of_a_connection_that_closed_before_it_was_opened` failed without the fix. On real nodes `on_drop` ran after 256 ms.

## Attempts to break it

An AI model that had not written the fix tried. It ended 400 logins 2 to 40 ms after their first frame, on nodes 20 ms apart: opens, resumes, two resumes in a row, takeovers, and resumes that a good one followed. They ended by a reset, a close or a malformed frame, some with a task or a watch behind. After 2.5 s the count of hooks matched the connection's state in 399. In the other, a takeover with a malformed frame behind it ran no hook, which fits its never having taken effect, since the first connection had been left open.
