# `mend-leaves-an-eye`: no command could erase an old eye of a removed space

Found by an AI model that tested the system and had not written it.

## How it showed

An account opened an eye under 298533c1, and the upgraded build lacked that space. After `mend` and two erasures, `export` still had the eye, with the account's name and position.

## Cause

An erasure knows the build's spaces and the account's listed eyes. Format 7 listed none, and `mend` did not take eyes.

## Fix

`mend` takes the keys that `export --prefix @eye:` prints, and lists each eye with its account. An account that was erased already must be erased again.

## What it cost

One more line in the upgrade's step.

## Test

`an_eye_that_is_on_no_list_and_in_no_space_is_erased_once_it_has_been_mended` failed before the fix. The case that first showed it passes on a real node, though with an eye that a build without tracking had opened, in place of 298533c1.

## Attempts to break it

An AI model that had not written the fix reran the first case, on a world of 298533c1. With the manual's new line for eyes, nothing of the account was left. Without that line the eye stays, as before.
