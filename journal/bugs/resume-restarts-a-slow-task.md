# `resume-restarts-a-slow-task`: a slow task began again at each resume, and never ended

**Open.** The simulator found it, in `slow-handlers+moves+talk/21315503` on 7795c6e4. No answer was wrong.

## How it showed

A task took 530 ms at each attempt, and named objects after a random number and the time. It was still unanswered 100 s after the faults had ended.

## Cause

It was traced only in part. The task needs at least four attempts, since it finds its objects one by one, and the time stands still only once an attempt has been in vain. Its client came back on a new connection every 2 to 3 s,
182 times in all. That seed lets a client bear only 305 ms of silence. Each resume ended the task's job, and the next began with the first object and another time.

No cure was tried. A new job could take over what the old one had found.

## Test

None yet. The seed fails, but any change can send it another way.
