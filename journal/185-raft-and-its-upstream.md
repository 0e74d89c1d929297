# `raft` 0.7 and its upstream

**The problem.** `raft` 0.7.0, of March 2023, is the last release. Its repository has gone on, and we had not looked.

We listed the 29 commits that touch `src` or `proto` between that release and b7a2521, of December 2026, and read those whose subjects suggest a fix.

| upstream | what it changes | for us |
|---|---|---|
| 2fbeee5 | A late rejection could set a follower's next index at or below what it has acknowledged | **Needed.** Our packets can be late and reordered. A leader then sent entries again from as far back as the rejection said, or a snapshot if they were gone. It cost only time |
| f60fb9e | A candidate looks through its unapplied entries a page at a time | Our log is in memory, and the entries' bytes are shared. The look copies a header for each |
| ad13f3d | The buffer of unstable entries shrinks after a burst | It keeps only headers, as many as one poll has brought |
| 3cfa667, a76fb6e, 0d01b20 | Entries may be applied before they are on disk, and two fixes of that | Not in 0.7. A leader already answers at the commit, whatever its own disk has done |
| 63aec46 | Followers can be told not to forward proposals | Only a leader proposes |
| 975ce71, 1fd05e0 | Read indexes | Not used |
| the other 20 | Lints, comments, log lines, interfaces, dependencies and the Prost codec | Nothing |

None of them mends Raft's safety.

| to take the one fix | why not |
|---|---|
| Depend on the repository | A crate with such a dependency cannot be published |
| Keep a patched copy | A whole library to own, for two lines |
| **Do not show Raft such a rejection** | Chosen. `Group::is_stale_rejection` drops what Raft itself drops while it streams |

`a_late_rejection_does_not_send_a_leader_back_behind_what_was_acknowledged` failed first: the leader went back from entry 6 to entry 1.
