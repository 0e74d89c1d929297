# `restore-comes-too-soon`: `restore` fails straight after `found`

**Fixed.** Nothing was lost. Found by running the manual's commands.

`found` only leaves an order, and `restore` took nodes that had no world yet for nodes that do not answer. It now waits for up to `--patience-s`, while some node says that it has not joined. If all are down it still fails at once.

A login at such a world was told that the cluster could not be reached. Its cells do answer, with `busy`, and the gateway now names `restore` if they have and the world is a restored one.
It cannot tell that from overload without a new answer on the wire, so the message names both.

The tests are `a_restore_waits_for_its_world_to_be_made_but_not_for_ever` and `a_new_cluster_admits_nobody_until_it_is_restored_and_then_takes_no_other_backup`.
