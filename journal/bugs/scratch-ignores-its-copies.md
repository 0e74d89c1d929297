# A scratch node ignored its copies after a start without `--no-proof`

An AI model that tested the system and had not written it suspected this, by reading. The author of the fix showed it on real processes.

## How it showed

A node was started on a folder of preserved copies, without `--no-proof`. It ran on an empty store of its own. Copies are read only in a folder that has no store, so the flag came too late after that.

## Fix

A node refuses an unused folder that has copies and no store, unless it has the flag. It changes nothing, and says what to pass. A folder that an earlier build has spoilt still has its copies: make a new one from them.

## Tests

`copies_are_read_though_the_first_start_forgot_no_proof` failed before the fix, which costs nothing.

## Attempts to break it

An AI model that had not written the fix started a node three times without `--no-proof` on a folder of copies, twice with the cluster running. A copy of a whole store stood for the preserved ones. Each start was refused and added only `node.lock`, and the real node kept its proof. With the flag, `recover` and the salvage then worked, and all 8 objects were right.
