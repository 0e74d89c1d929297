# late-rejection: a late packet made a leader send a follower what that had acknowledged

**Fixed.** It cost time, and no answer. It was found by [reading Raft's later commits](../185-raft-and-its-upstream.md), and has not been seen in a run.

While it probes a follower, `raft` 0.7 believes a rejection of the very entry that it is probing from, even if the follower has since acknowledged that entry. It then goes back as far as the rejection says.
`Group::step` now drops a rejection of anything that was acknowledged. Its test is in `group.rs`, and failed first.
