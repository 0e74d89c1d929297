# A job that waited for a batch was gone

A node panicked under load with "only a waiting job is woken". No answer was wrong. On eight servers with even placement, three did so within 45 s. The independent check met it too, in a storm. It was never released.

**Cause.** A job that is ready stays parked while it waits for the next batch, so that it keeps its pins. If it was woken again first, it ran on the leader's thread. A batch allowed for that, but calling one off did not.

**Cure.** Jobs that have gone are dropped from the list before anything is done with it. The test is `a_job_may_end_while_it_waits_for_a_batch`.

**Why the simulator missed it.** Its leaders took every batch to be worth their threads, so none was ever called off. They now lose their threads now and then.
