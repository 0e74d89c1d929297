# Warm successors

**The problem.** Followers kept no objects. A packed cell has the whole working set, so its new leader read all of that from disk, one task's miss at a time. So did the old leader when it came back.

| option | why not |
|---|---|
| Followers apply each delta to decoded values | Each would pay about what the leader pays. A codec [decodes in about 1 µs](131-changes-from-the-types.md), so bytes are enough |
| Leave it to the kernel's cache | A load from there [takes 20 µs](150-objects-in-files-of-our-own.md) and a trip to another thread, and the scrub empties that cache |
| Read everything at the first suspicion | 100,000 loads are two seconds of CPU |
| Followers keep whole bytes, and rebuild them at each checkpoint | It joins the deltas a second time, and copies each changed object |
| **The store keeps the bulk, and the delta that the checkpoint has just made** | Chosen. It costs a lookup for each object and checkpoint |

Only the last was built. The leader says which objects, because the log does not show those that are only read. A lead is handed back only to a replica that has been through its whole cache once.

## Figures

Three nodes and 1,200 players of `peak` shared three cores of a crowded machine, with their data in memory and checkpoints after 4 MiB. The busiest node owned 5,300 objects, at 6,000 tasks a second.
That is a twentieth of the target's objects, and the leader was the one from before its rewrite. **The target itself was not measured.** The same build ran in turn with and without room for warm objects.

| the busiest node is killed | warm | cold |
|---|--:|--:|
| objects that its successor loaded, in the whole run | 15, 18 | 5,005, 4,964 |
| and that it loaded itself, after it came back | 419, 424 | 5,041, 5,013 |
| time to recover, ms | 200, 200 | 200, 300 |
| the affected sessions' p99, ms | 74, 91 | 98, 107 |
| a second stall | yes, no | no, no |

In a third pair the machine was so busy that both were out of the tick before the fault.

**A pause took 500 and 600 ms, and a cut 600 and 600, where 400 is the target.** An earlier pause took 900. Nothing commits for the first 400 ms: followers wait 300 to 350 for their leader, and a client as long for its node.
Warmth cannot help that. A shorter wait was not tried.

## Wrong guesses

- Our first runs showed no gain. They were too short for a checkpoint, so the overlay still had every object whole.
- Three abandoned attempts for each player remained, since a miss ended the attempt before the warm object was taken. The leader now takes them first.
- The leader first named all that had been in its cache in the last minute. In a cold start of 20,000 players, warming then took 0.55 of a core on each node. In a profile, 58% of that thread's time was the kernel's, clearing fresh pages.
  So the cost follows the bytes. Now only objects that are used again a second after they came are named, and the thread rests five times as long as it works. That was not timed again.
