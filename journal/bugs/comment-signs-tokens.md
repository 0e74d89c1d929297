# comment-signs-tokens: a comment in the file of secrets was a signing key

Fixed.

## How it showed

A review put `# Shared secrets for the login service, newest first` above a secret. A token that was signed with that line got in, as an operator too.

## Cause

There were two readers of such files. The admin tokens' knew comments, and the login secrets' took every line of 32 characters for a key. Neither knew a byte-order mark, which became part of the first secret.
PEM files had four more readers, and a public key that had been commented out still counted.

## Fix

One function reads every such file (`node/src/security/files.rs`), and one more takes secrets from its text.

Knowing `#` would not have been enough. A note that begins with `//`, a title, or a row of dashes would still have been a key. So a secret has no space, and at least 8 different characters, and any other line is an error.
That refuses passphrases with spaces, and our own black-box check's secret, which was one word six times. No rule can tell every secret that is easy to guess.

## Tests

`a_comment_in_the_file_of_secrets_signs_nothing_and_windows_may_have_saved_it` runs a real node, and failed before. `files.rs` has the ways of saving a file, and what is refused.

## Attempts to break it

A model that wrote none of the cure made these, with [the independent check](../170-the-check-after-the-cures.md).
`saved_secrets` signed tokens with each comment of a file in UTF-8 and both UTF-16s, with a byte-order mark and CRLF. Only the secret got in. A stray note, a weak key and no key stopped the start, and no secret was quoted.
