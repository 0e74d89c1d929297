# `events-lost-in-a-pipe`: `events | consumer` deleted events that nobody had read

Found by an AI model that tested the system and had not written it. The manual admitted it, though it also promised each event at least once.

## How it showed

50 events were waiting. The command printed into a pipe whose other end never read, and both were killed. None of the 50 was left for that reader.

## Cause

The command moved the cursors as soon as `write` returned. For a pipe that only means that the kernel has the bytes, up to 64 KiB of them.

## Fix

The cursors move only on proof. A file is synced, as before. A program is named after `--`, is run for each batch, and must read all of its input and exit with 0. Any other output is refused before the command logs in.

| option | why not |
|---|---|
| Wait until the pipe is empty, by `FIONREAD` | That shows that the consumer has the bytes in its own buffer, and not that it has stored them |
| The consumer writes acknowledgements back, on the command's input | A shell has no simple way to join two programs both ways, and each consumer would need code for it |
| A second command that moves a cursor | A read gives only the 256 events after the cursor, so the first would stall until the second ran. It also leaves 16 cursors to the consumer |
| Print into a pipe, and never move the cursors | Scripts would go on in silence, get the same events at each start, and let the world grow |
| Let a terminal pass | `ssh -t` and `docker run -t` make a pipe look like one, and a look at a reader's events would delete them |

An exit status is an acknowledgement that `psql`, `curl --fail` and most other tools give already.

## What it costs

It breaks every `events | consumer`. A consumer starts once for each batch. So that this is not once for each part, the command now reads all 16 parts in one round, and gives their events together.
Their reads shared one session before, and so already waited for each other.

## Two more ways to lose them in a file

An independent test found both, on three real nodes.

- **A line that was cut short swallowed the next.** The file filled up in the middle of a batch's first line. The next command appended that event to the stump, so 49 of 50 could be read.
  The command now ends such a line first. Where it may not read its output, as on macOS, it cannot tell, and adds an empty line at each start. To truncate after a failed write would not cover a kill.
- **A deleted file took events.** A loader renamed the file, read it and deleted it, and the command went on syncing to it: 10 of 60 were gone. The file must now still have a name after the sync.

`the_first_event_after_a_line_that_was_cut_short_has_a_line_of_its_own` and `events_stay_unread_if_their_file_has_been_deleted` failed before.

## What is left

A consumer that exits with 0 before its data is safe loses it, as `-- cat | other` does. If the command is killed while it writes, the consumer's last line may be cut short. That batch comes again.

## Tests

`events_stay_unread_until_a_consumer_or_a_file_has_them` fails with the command of 92b0118b, which takes the pipe. `a_consumer_has_taken_lines_only_if_it_has_read_them_all_and_succeeded` has each way for a consumer to end.
Four tests read the command's output through a pipe. They now add `-- cat`, and check what they did before.
