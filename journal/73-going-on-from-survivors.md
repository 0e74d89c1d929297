# Going on from survivors

**The problem.** A muster needs every seat, so one dead machine can stop a cell for ever. And a survivor may lack the last commits. In a single Raft group that
only loses them. Here other cells may have taken letters that the survivor never sent, or dropped letters that it has forgotten taking, and the books' assertions
would stop every leader in turn. With the comparison taken out, 18 of 400 seeds ended in exactly that.

**Options.**

| | |
|---|---|
| Always salvage into a new world | Safe, and needless when a majority survived, or when nothing that was lost had left the cell. |
| Repair the channels in place | It means guessing about live objects, inside the code that must never guess. |
| **Compare, then go on in place or salvage** | Chosen. The guesses are made offline, and are listed. |

In 2,500 seeds, 771 worlds went on in place, 473 of them from a minority, and 199 were salvaged. Those seeds often make the survivor lag on purpose, and some have one replica.

**Found first, compare second.** Comparing first needs the books of a replica that has no leader, replayed into an uncommitted tail, and a fence that can be lifted if
the comparison fails. Instead the survivors found the cell at once, *held*: a leader that commits notes and nothing else. It may not even return its loans, since those letters
would take the numbers of the lost ones and hide the gap. From there every step only goes forwards, and the salvage is an ordinary backup.

**Counting letters is not enough.** We found three ways round it by thinking:

- A survivor that was a deposed leader has other letters under the same numbers. So a cell logs each new term that it hears from another.
- `AlarmDone` is a hint. Had the timer's run been lost, its alarm would be gone and it would never fire. So that hint logs the sender's place.
- A retired cell cannot be asked. The survivor must have said farewell to it, unless it was born later. The simulator corrected this rule: a cell that is
  closing when another is born may go without that one's farewell.

**The lost come back.** An *era* in the high half of the term puts the survivors above anything that the old majority can elect. Other cells refuse mail from earlier eras,
and a replica of one erases itself. Catching up would not do: Raft never looks behind a follower's commit. Without these two rules, 87 of 400 seeds failed.
Nothing can stop a majority that is alive and out of reach from serving its own players, so the guide says to switch it off.

**Wrong guesses.** We took a follower's word that its cell had a leader, and a heartbeat that arrived long after its sender had died made the tool skip a cell. Now only the
leader's own word counts. And we looked for a cell only where the map wants it, but a survivor may be a replica that was about to be replaced.
