# Small models, one switch for each rule

**The problem.** The design had been attacked only on paper, and each round of that had found an execution that lost an
object or an answer. A simulator samples executions. For the loan protocol and the restart rule we wanted all of them, at
some size. `testing/model/README.md` describes the result.

**Choices.**

- stateright, so that the models are Rust and run with `cargo test`. We use its plain `Model` trait and not its actors: a
  cell with a log and two leaders is not one actor.
- Two layers. One model takes Raft's promise for granted and checks what cells say to each other. The other checks that
  promise for one cell under lost disks. Each reaches millions of states alone.
- The network is the set of all that was ever sent, and a letter leaves it once every leader would drop it. Crashes and
  elections have no counter, so they cost states only where they change something.
- The limit is on uncommitted entries over all cells. Three loans among three cells take 146,283 states with one entry
  ahead and leaders that only crash, and 2,621,200 with two and a deposed leader.
- A deposed leader that can never commit again is the dearest part: 7,266,649 states for only two loans. Most runs drop it
  at that point, and a few keep it.

**What the models showed.**

- No violation with all rules in, up to 17 million states.
- With all rules in, a deposed leader can be sent a letter that contradicts its books: its successor lends x, the borrower
  keeps it, and the Kept reaches the old leader, for whom it is next in number. We had expected "this cannot happen" to hold
  at every leader. It holds only at those that can still commit.
- Naming loans adds no safety once a keeper must settle its move before the next. The reverse is false: with names but no
  settling, the home can end up pointing at the wrong cell.

**Wrong guesses.**

- We expected the first bad execution to be the one that we knew. Without incarnations the shortest is plainer than the
  late acknowledgement: a leader loses its disk and is elected again. So a test may name a few milestones, and the checker
  finds the shortest execution through them.
- The confirm round at first seemed needless: 2,312,765 states without it, and nothing broken. The model always began with an
  election, which used up one of the two allowed, and the bad execution needs two after the musters begin. Beginning with no
  group finds it in 19 steps. A clean run says little unless the same size finds the bug with the rule out, so the tests of
  each muster rule use one size for both.
- The first restart model let a membership count from the moment that it was appended. The replicas wait for its commit, as
  their Raft library does, so the model now does too. That about doubled the states of the muster tests, and broke nothing.
- stateright replaces a discovery by later ones while it still looks for other properties, so its executions are not the
  shortest. For transcripts we search for one property at a time.
