# pods-that-do-not-serve: Kubernetes sent players to any pod, and each update counted as a reboot

Fixed in the manifests. Found by reading. They have still not been run on Kubernetes.

**Players.** A pod has one readiness, which its load balancer, its rollout and its disruption budget all go by. `/readyz` says that another node may be stopped, which is false on every survivor while they rebuild a dead node's replicas. So the service ignored it.

| option | why not |
|---|---|
| Let the service go by `/readyz` | One death in four nodes closes the door until the rebuilds end. |
| Ready as soon as the port is open | A rollout stops the next node before this one has its votes back. |
| A label that each node sets on its pod | Nodes would need a client for Kubernetes, and the right to change pods. |
| **`/servingz`: ready in full once, and then but for replicas that have no vote yet** | Chosen. The price: if the dead pod returns before the rebuilds end, the budget allows an eviction that stalls a cell. |

`a_node_takes_players_while_it_builds_a_new_replica_but_not_while_it_is_cut_off` and `a_node_that_has_started_takes_no_players_before_all_of_its_replicas_vote` test it on real processes.

**Reboots.** The note that proves a disk was in the pod's `/dev/shm`. It is now in a folder of the machine's `/run`. Mounting the machine's `/dev/shm` would have needed no init container, but shows the pod what other programs keep there.
A note on the volume would come back with an old copy of it, and prove nothing. A pod that moves to another machine still counts as rebooted, rightly. `deploy/checks/validate.py` checks both settings.
