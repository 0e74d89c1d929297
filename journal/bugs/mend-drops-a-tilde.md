# `mend-drops-a-tilde`: `mend` took the account `~~ann` for `~ann`

Found by an AI model that tested the system and had not written it.

## How it showed

It was a lead, from reading. A test then showed that `mend` left the stranded erasure of `~~annabel` as it was, and reported success.

## Cause

A collection whose name begins with `~` has one more in its key. `mend` took that off every key, also those of accounts and channels, which have none added.

## Fix

Each mender gets the key, and only those of collections take the `~` off. Run `mend` again if you have such names.

## What it cost

Nothing.

## Test

`an_account_whose_name_begins_with_two_tildes_is_not_taken_for_another` failed before the fix. `a_list_is_mended_though_its_key_has_one_more_tilde_than_its_account` is for collections.

## Attempts to break it

An AI model that had not written the fix read the change, and ran `mend` twice over a real node with channels whose names begin with one, two and three tildes. It succeeded, and the channels were still there. They needed no mending, and an account with a tilde was refused at login, so the first case was not reproduced.
