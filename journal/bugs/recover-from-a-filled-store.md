# `recover` went on from objects that were ahead of their log

If a cell lost its majority just after a replica had been filled from the leader's store, and that replica was the survivor, `recover` let the world go on. Some objects then had tasks that the log and the other objects lacked,
though the manual promises that only whole tasks are lost. 4caf4877 fills replicas in the same way, so it probably has this bug too. We found it by asking what else trusts such a store, after [a backup did](backup-from-a-filled-store.md).

**Cure.** Each chunk of a snapshot names the last entry that it may reflect, and the receiver syncs that before it installs the objects. A cell whose survivors' logs end sooner stays held, for a salvage.
If another survivor is sound, `recover` asks for the rebuilt one to be given up. A replica that 4caf4877 filled has no such record.

**What would be better.** The sender could read a frozen store, which ours can now provide. No object would then be ahead of a log, and both cures could go. We did not build that.

**Tests.** `a_survivor_whose_objects_are_ahead_of_its_log_does_not_go_on_in_place`. Without the rule the world went on, and its next task broke serializability. The case of several survivors has no test.
