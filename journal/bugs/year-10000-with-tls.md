# `year-10000-with-tls`: a certificate ended a node whose clock was beyond 9999

Found by an AI model that tested the system and had not written it, beside [year-10000-ends-a-node](year-10000-ends-a-node.md).

## How it showed

A node with such a clock panicked when the players' certificate was renewed, and at every start.

## Cause

The check that a new certificate is in date asked its library, which makes a calendar date of the clock, and panics if there is none.

## Fix

The check compares seconds since 1970. No other code of ours asks that library for the time.

## What it cost

Nothing.

## Test

`a_new_certificate_is_refused_without_a_panic_while_the_clock_is_beyond_the_year_9999` failed before the fix, with that panic.

## Attempts to break it

An AI model that had not written the fix reran the first case, and the node outlived the renewal and the restart. It then renewed the certificate with the clock 50 years behind, and 8,100 and 100,000 years ahead. The node took none of those and did not panic, and took the next one once its clock was right.
