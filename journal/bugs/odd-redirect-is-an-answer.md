# A redirect that could not be read counted as the answer

Found by an AI model that tested the system and had not written it.

A service took a payment, and answered 303 with `Location: /reçu/1`. The task got `Answered` with 303, which the manual's example records as declined. A `Location` that was not ASCII, was no address or was missing counted as no redirect.

It is now read as UTF-8, and a redirect that cannot be followed is `Unknown`. That costs nothing. The test of [redirect-borrows-a-secret](redirect-borrows-a-secret.md) has all three cases, and failed before.

## Attempts to break it

An AI model that had not written the fix reports this.

Among 47 calls that were answered with a 3xx, a tester sent a `Location` that was UTF-8, Latin-1, missing, empty, malformed, `mailto:`, `blob:` or 70,000 bytes long. Each was followed, tried again or ended as `Unknown`, and none counted as the answer. A 300 and a 304 are still `Answered`. The first case passed.
