# recover-misses-a-leader: `recover` passes over a cell whose leader has not yet stepped down (open)

Nothing is lost by it.

## How it showed

Once, while [erased-without-proof](erased-without-proof.md) was being attacked. The independent check then staged it with an `--election-timeout-ms` of 1,500, 3,000 and 5,000, and it showed each time.
Two nodes of three are killed, and `recover` is run at once. It names four of the six cells that may lose tasks. With `--accept-data-loss` it founds those four again and holds them, waits 60 s for the other two,
and fails with "run this again to finish it". The second run does finish it, in 9 s.

## Cause

`survey` in `backup/src/recover.rs` gives leaders a fixed 2 s to step down, and then drops any cell in which it sees one. A leader without a majority stays for up to two election timeouts.
So it takes a timeout of over 1 s, where 300 ms is the default, and a `recover` within two timeouts of the loss.

## Fix

None yet. The wait could follow the nodes' timeout, or a leader could be believed only once its majority has answered it.

## Tests

`a_cell_is_found_though_its_leader_takes_three_seconds_to_step_down` is expected to fail, and so is the independent check's stage `hasty_recover`.
