# `useless-advice-for-a-plain-view`: `types` said to derive `JsonSchema` for the types in `bool`

## How it showed

With a view such as `|p: &Presence| p.sessions > 0`, the warning said to derive `JsonSchema` for the types in `bool`, and that a socket's address has no type.

## Cause

One warning served for every reason why a value has no type.

## Fix

Each reason has its own. This view is told to add `.describe::<bool>()`.

## Test

`a_plain_view_is_only_told_to_describe_itself` has the words, and follows them.
