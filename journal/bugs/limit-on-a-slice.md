# limit-on-a-slice: a node did not see a limit on memory below the root of the cgroup tree

Fixed. Found by reading.

The default of `--memory` came from a library that reads only `/sys/fs/cgroup/memory.max`. That is right in a container with its own view of the tree. Under systemd the limit is on the unit or on a slice above it,
so the node budgeted for half of the machine, and could be killed for it.

`node/src/cgroups.rs` now finds the process's group in each hierarchy, and takes the tightest limit from there up. It counts `memory.high` too. It reads quotas of CPU in the same pass, though Rust's library already does where the tree is in its usual place.

Its tests use trees of files that they make. They fail if only the root is read. No node has been run under a real limit.
