# A dead cell stopped the calls of living ones

Found by an AI model that tested the system and had not written it.

## How it showed

Two nodes of six died, and 3 of 12 cells lost their majority. About 30% of the 854 calls that committed afterwards were never sent.

## Cause

A node claims calls through 32 sessions of its own. Those in a dead cell were resumed for ever, and their claims came to hold all of a service's places.

## Fix

Such a session is never resumed. When it loses its connection or gets no answer it is dropped, and the task is sent again in a new one, up to eight times.
For that a claim is safe to repeat: it has a random number, and a repeat gets the same try. A report holds no place.

## What it cost

Calls wait for up to about 10 s, once, for each session in a dead cell. A dropped session is stored until it expires.

## Tests

`a_session_whose_cell_never_answers_is_given_up_and_its_tasks_are_told` fails with the fix taken out. In the case that first showed it, all 854 are now sent.

## Attempts to break it

An AI model that had not written the fix paused two nodes of six, so that 3 of 12 cells lost their majority, with a service that failed a third of the tries. In each of two runs, all 462 calls that committed meanwhile were sent during the pause, each under one key. In the first, 9 of all 762 calls did not show exactly one answer 25 s after the nodes went on, probably because pauses between tries reach a minute. The second run waited 70 s, and each had exactly one.
