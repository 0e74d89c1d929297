# The whole check from outside, again

An AI model that had written neither the check nor the runtime ran every line on ffc20696, for the first time since [page 254](254-the-check-after-the-last-fixes.md). It then wrote the fixes below.

**Of 263 lines, 249 passed, two showed the open bugs that they are marked with, and 12 failed. One failure was a new bug of the runtime, and two were an open one.**

`SEED` was 910000, with eight runs at a time and the folders on disk. The machine was shared, with a load of 60 to 216 on 32 cores. There were 6.1 million commits.

## Each failure

| seed | what failed | whose fault |
|---|---|---|
| 910263 | `runaway_hooks`: one `on_leave` did not run after its fix was rolled out | **The runtime's:** [old-build-bars-its-fix](bugs/old-build-bars-its-fix.md), now fixed |
| 910041, 910058 | After a death, an old disk and a reboot of all, cells waited for `recover` | The runtime's: the open [waits-after-a-wipe](bugs/waits-after-a-wipe.md) |
| 910261 | `takeovers`: a resume with 2^63 + 1 was refused | The check's. But that refusal led to [a bug](bugs/lost-takeover-gets-anothers-reply.md) |
| 910009, 910062 | `messages`, in a recovered world | The check's |
| 910028 | `messages`: a `left` came before the gap of a restore | The check's |
| 910171 | `clock_slip`: one timer never rang | The check's, by inference |
| 910131 | `long_walks` did not end | The check's, brought out by the load |
| 910016, 910043 | The world "did not go on" within 30 s after lost cells were back | Probably the machine's |
| 910107 | `disks_while_growing`: the audit took over 60 s | Probably the machine's |

**Why we blame the machine.** In 910016 and 910043 the median answer took 0.77 and 0.41 s before any fault. During the 30 s it took 0.30 and 0.23 s, and players were told of over 5,000 commits. The prober fetches 80 names one by one, and begins again after 10 s at most.
The same line as 910016 passed as 910030, at a lower load. In 910107 the audit made about 19,600 of its 24,300 reads in time, at a load of up to 182, [as before](245-the-check-of-features-and-storms.md#why-disks_while_growing-kept-failing).
To test that, each of the three ran once more, unchanged and on the same program, at a load of up to 103. All passed, with about twice the commits. They still count as failures.

## The checks that were changed

| check | what was wrong | what it does now |
|---|---|---|
| `takeovers` | No release's protocol lets a client jump to a number of its own, and a session cannot tell one from a lost takeover's | The jump must be refused with a `highest` above it, and a task behind it must not run. The takeover goes on from there, and must get in above 2^63. The later demands are the same |
| `messages`, after `recover` | It knew only the skip of a restore | It demands a recovery's too, but no gap in an inbox that was empty or gets nothing more |
| `messages`, at a `left` | A leave does not make a channel skip, so that membership ended before the gap. The listener had every message | The skip alone may be outstanding. With the last message taken out of that record, it still fails |
| `clock_slip` | It must set no timer while a clock is wrong, but sessions that had begun earlier kept their old choice of tasks. The missing timer was set 1.2 s after a clock was put back by 50 minutes, which a node notices with a delay. We did not read its due time | All sessions stop setting timers, and the clock waits until those tasks are answered |
| `long_walks` | A walker's patience of 30 s fell to 10 s at most once it had run out. Each resume ends the walk, so a slower one never finished | It stays at 30 s |

All three records pass the new judge. It catches the three planted faults of a skip, in 910009 and in 910028. The three stages passed their first run after the change, with the same seeds.
With the fixes, a debug build passed 910009, 910125, 910129, 910261 and 910263. **The whole series has not run with them.**

[Page 280](280-replaced-tests-checked.md) has already checked the replacements of page 266, and the tests that were loosened earlier. It could not find the kit's test that waits 200 ms longer for an erasure, and nor could we.
