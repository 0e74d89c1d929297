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
