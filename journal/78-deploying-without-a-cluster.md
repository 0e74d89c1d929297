# Testing deployment files with no Kubernetes at hand

We had no Docker engine, no Kubernetes and no running systemd. A schema says that a manifest is well formed. It does not say that the node starts, or that an
alert can ever fire, and a rule that names a metric wrongly is silent for ever.

So the checks read the files themselves, and run what they say. [The rehearsal](../deploy/README.md#the-checks) plays the kubelet's part, in about 140 lines. It takes
minutes, since the alerts wait as long as they would in earnest, so `make test` has only the quick validations. Those took 26 s, and 9 s more to install their tools.

## Choices

- **Pods start in parallel.** The default is one at a time, each once the last is ready. No founder is ready until all are there, so it would never start. For the same reason the
  headless service names pods that are not ready.
- **The disruption budget is one node,** at any size, since any two nodes may share a cell. That makes maintenance of a large cluster slow.
- **Stopping does not drain.** A `preStop` hook cannot tell a restart from a scaling down, and to move a node's data at every restart would make an upgrade very slow.
  So shrinking is two commands. An operator program could make it one.
- **No limit on CPU.** Throttling pauses a leader, and its followers wait only 300 ms.
- **Secrets are mounted as folders, and systemd's `LoadCredential` is not used.** A node follows its files, and a single mounted file or a credential is a copy that never changes.
- **A dead node is a warning, and not critical.** The world goes on. What wakes somebody is what players feel: a cell without a leader, and tasks that fail.
- **The rules' tests are stories.** Each is a sound cluster with one thing wrong, and says exactly which alerts fire. So every story also tests that all the other rules stay quiet.

## Traps

- `up == 0` does not find every dead node. Where nodes are found by DNS, a pod that is gone has no `up` at all. A second rule compares the targets with the cluster's own count of its nodes.
- `increase` misses what a counter counted before its first scrape, and a node may find damage as it starts. That rule also looks at young processes.
- We expected a lost majority to raise two alerts. It raises four: the survivor is also cut off, and its cells ask for an operator.
- In promtool's notation `0x200` is 201 zeros. To a YAML parser it is 512, and stories failed for that.
