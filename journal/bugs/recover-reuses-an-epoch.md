# After `recover`, a takeover did not shut out the old connection

Found by an AI model that tested the system and had not written it.

## How it showed

`recover` lost a phone's resume, whose connection stayed open at a living node. A laptop then took the session over, and ran a task. The phone's next task never ran, and got the laptop's reply, in all three clients.

## Cause

A cell knew a session's connection only by its epoch, which counts resumes. The laptop was given the lost one's.

## Fix

Tasks and logouts are served only for the connection that the session has on record (`Session::is_held_by`), in parallel batches too. A connection's name never repeats.

## What it cost

One comparison for each request.

## Tests

`a_connection_whose_resume_was_lost_is_not_served_though_another_has_been_given_its_epoch` failed without the fix: it got the other's reply, and logged the other out. In the tester's script, all three clients now end as `superseded`.

## Attempts to break it

An AI model that had not written the fix reran the first script on five nodes, with the three clients of this build, of 298533c1 and of ffc20696. All nine old connections ended as `superseded`, and their tasks did not run. It then had `recover` lose 12 takeovers whose connections stayed open, and let the first devices resume, with hooks and without. All 24 of those got their own replies, and all 24 takers were ended. Three clients whose last task was lost ended as `rolled_back`.
