# Independent testing a third time, on ffc20696

This follows [284](284-independent-testing-again.md). Four more AI models that had not written the system tested it, for up to an hour each. The machine's load was mostly over 100, so no timing here means anything.
They reported 24 bugs. About half were holes in earlier fixes. Again the soaks under random faults found none. [The whole check from outside](291-the-whole-check-again.md) found one more.

One report was not taken for a bug. A timer's own task is told `true` if it cancels that timer. It is pending until the task commits, and a game that settles a lot `if tx.cancel(..)?` relies on that. The manual now says so, and a test holds it.

## The core

Of 166 promises, 58 held, 69 held in the part that was checked, 10 were broken and 29 were not checked. Three of the ten were broken by known bugs.

- 20 recorded soaks had 2,879,020 tasks, 159 rounds of faults and no violation. The checker caught all 11 planted anomalies.
- None of 17,679 tasks rolled two different numbers. 640 ids expired through kills, skew and the upgrade, none early. 151 erasures left no trace.

**Not checked:** T1 to T11, P11 to P13, P15, size and tick, format 4, and soaks with TLS.

## Clients and connectors

- 11,644 commits by clients of 298533c1 and 13,201 by new ones, under faults. All three clients listened through nine recoveries.
- 36,896 events and 16,647 calls, through 48 faults and four restores.
- Nine backups in parts, of which seven restored whole and two [failed openly](bugs/lost-completion-fails-a-backup.md).

**Not tried:** the console, TLS, the rotation of keys, and Mono.

## Operations

Each of these ran once: format 6 upgraded in place through 12 interrupted starts, and its backup restored with `--secure`; three rounds of full disks; a salvage of a secured cluster.

**Not tried:** formats 5 and 4, `mend` after old cancels, and the changelog's steps for `the log has no seal`.

## The fixes of those bugs

Six more AI models had 20 to 30 minutes each. Each fix's page tells of the attempt. Two fixes caused worse bugs than they cured, and were undone:
[that of the upgrade without a proof](bugs/upgrade-condemns-disks-without-a-proof.md), and most of [that of C# workers](bugs/workers-await-freezes-the-game.md). [That of twins](bugs/twin-drops-the-claim.md) was undone when it failed an older test.
One find was left as it is: ffc20696, which is no release, calls a newer backup of a restored world damaged.

**No attempt was made on** [widened-erasure-keeps-timers](bugs/widened-erasure-keeps-timers.md), the erasure of reads' ids, the healing of bounds by `mend`, [roaming-object-starves-its-watcher](bugs/roaming-object-starves-its-watcher.md), the container image, or the mendings of what these six found. The one on [numbers after `accept-loss`](bugs/lower-era-reuses-numbers.md) did not reach the new code.

## Leads

The first three and the last were seen. The others are from reading.

- With one clock 100 s behind and four kills, 4 of 12 accounts that only repeated ids of 16 s still had one after 65 s.
- In two soaks, a few calls were still pending 25 and 45 s after a recovery or a restore. That may have been their backoff.
- After a second reboot, a simulated muster repeated an unanswered summons for 3 s.
- A closing connection drops unsent answers after 2 s.
- The recorder takes a successor for a copy, if its task is identical.
- An interrupted `export` leaves its copy in `TMPDIR`.
- C# gets a skipped `u128` default as a number, and a sent one as bytes. It reads a skipped default as null if a string in it looks like an address, or a key like a number. Each was seen once.
