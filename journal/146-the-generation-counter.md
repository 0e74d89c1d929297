# A machine that is resumed with its memory

**The problem.** Four open bugs had one cause: [a node's memory goes back](bugs/memory-goes-back.md), and it votes as if it had forgotten nothing. With three replicas no rule of the protocol can cure that,
and each rule that narrowed it brought another counter-example.

| option | result |
|---|---|
| Exit on a gap in the clock | Under qemu 7.2 and Linux 6.1, five resumes after 10 s or more showed no gap over 142 ms |
| The kernel's message from `vmgenid` | In those five it came after 0, 1, 1 and 15 lines of output, and once not within 3 s |
| Commit on every replica | Cures it, but each crash stalls writes |
| Four replicas in four zones | Cures it, except while voters change, for a third more log. It is the remedy where there is no counter |
| **The generation counter of `/dev/vmclock0`** | Chosen. The hypervisor changes it before the machine runs again, and reading it is one load from memory |

The counter is also mixed into the boot id in the note. So the next process counts as rebooted, even if the snapshot was taken while no node ran. Firecracker gives the same value to two resumes of one snapshot.
That does no harm, since the note goes back with the memory, and always has an earlier value.

## Where to check

We wanted one place that every write passes. There is none: the node writes through mio, tokio, hyper and reqwest, and reqwest hides its sockets. Replacing libc's `send` and `writev` in the program would catch all, but
it would break in silence if a library made its own system calls. So there is one function, `generation::check`, and it is called

- before a player's socket is written, and before frames, greetings and receipts go to another node;
- before each call to etcd or to another node's admin port, and before each answer of this node's;
- every 25 ms, so that an idle node stops too.

Handshakes of TCP, TLS and WebSocket are not checked, nor are the bytes that a node relays for two others. They hold nothing that it remembers.

**Not tried on a real hypervisor.** The layout comes from the kernel's header, and was compared with Firecracker's device. The tests use a file, and a process that is stopped and continued.
