# A bad file of keys kept a replaced secret in use

Found by an AI model that tested the system and had not written it.

## How it showed

A timer saved an error page over the file of public keys. Later the operator replaced a leaked secret in the other file. The leaked one still logged operators in.

## Cause

Files that are read together were taken up all or not at all. So it was for admin and metrics tokens, and for authorities and certificates.

## Fix

`Renewed` keeps each file's last good text, and takes up the largest set of changes that works. We first meant to watch each file by itself, but a certificate and its key can only change together.

## What it cost

While a file is bad, up to seven mixtures are parsed every two seconds.

## Tests

`a_good_change_to_one_file_is_taken_up_while_another_is_bad_or_missing` failed before.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester replaced a secret five times while the file of keys was an error page, missing, empty, not UTF-8 or 3 MB of junk, and a key four times while the file of secrets was bad. Each time, within three seconds, the old credential was refused, the new one worked, and the bad file's last good text still served. A new TLS key beside an expired certificate was not taken up by itself, in two tries.
