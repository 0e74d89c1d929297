# accept-loss-tears-the-world: after `accept-loss`, nodes panicked at every start

Found by an AI model that tested the system and had not written it.

## How it showed

Two disks of three went back by some seconds while the third was down, and the losses were accepted. Nodes then panicked about 80 times in 40 s, with `a leader in office got mail that its books cannot explain`.

## Cause

That of [accept-loss-mints-gold](accept-loss-mints-gold.md): the cells had forgotten letters that others had taken. Such mail was taken for a broken invariant, though an old disk can cause it.

## Fix

After an accepted loss the cell is held, and takes no mail. Any other way to such mail, as when a disk goes back and nothing can tell, now holds that cell for the rest of its leader's term.
Its node and the other cells go on, `status` gives the reason, and a salvage works. The simulator still fails on any such mail.

## What it cost

That second hold is in memory. A new leader serves until the same mail reaches it.

## Tests

`mail_that_a_cell_cannot_explain_stops_that_cell_and_not_its_node`, in `cluster/tests/cluster/accepted_losses.rs`, failed before.

The script that first showed the bug wants every account to be readable, which a held cell does not allow. It now counts no panic.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester tore eight worlds with old disks and `accept-loss`, one of them with `--secure` and four kills just afterwards. No node panicked. Five were then restarted whole: they stayed held, `recover` listed what was missing, and a salvage was made. No run reached the second hold, for mail that the books cannot explain, so that was not tried.
