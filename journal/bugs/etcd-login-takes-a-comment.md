# `etcd-login-takes-a-comment`: a comment became part of etcd's password

Found by an AI model that tested the system and had not written it.

## How it showed

`game:pw # renewed in January` was saved as `--etcd-login-file`. A new node could not log in. Running nodes took the change in silence, and lost etcd when it next restarted.

## Cause

The manual says of all files of secrets that `#` after a space begins a comment. This one's reader dropped only whole lines, on purpose, so that a password could have any character.

## Fix

It follows the manual. We did not try both readings in turn, since a node would then send etcd a password that nobody had given it.

## What it cost

A password that has `#` after a space must be changed before the upgrade.

## Test

`a_login_is_one_line_that_may_end_in_a_comment_and_its_password_is_never_shown` fails without the fix. It had demanded the opposite of the manual.

## Attempts to break it

An AI model that had not written the fix ran the finder's case again, which passed, and started a node against a real etcd with 12 more files. Nine logged in, among them comments after a tab, UTF-16, CRLF, and passwords with a space, a colon or a `#` in them. An empty password and a second login were refused at the start. A `#` after a no-break space still counts as part of the password.
