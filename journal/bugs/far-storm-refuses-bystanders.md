# far-storm-refuses-bystanders: with long round trips, a storm on one object gets bystanders refused

**Open.** A model that had not written the code found it, on real processes of ac1c0aa7.

## How it showed

Round trips took 60 ms, and each node had one gateway thread. 600 players wrote only their own objects, while 600 others stormed one object. The bystanders got 629 to 2,354 `busy` for about 25,000 tasks, in three runs of three. They got none at 2 or 30 ms, or without the storm. With two gateway threads it did not show under this load.

## The cause

`Promptness::note_answer`, in `crates/gateway/src/limiter.rs`, calls an answer prompt only if it took under a fixed 50 ms. The rest of the limiter allows for the cluster's base latency. So in a far cluster nobody counts as a bystander, and all are held to the limit that the storm has pushed down. By reading, slow syncs do the same.

## A cure to try

Judge promptness by the base latency plus 50 ms. That has not been built.

## Its test

`known_bug_a_player_whose_answers_take_only_a_long_round_trip_is_a_bystander`, in that file, shows the misjudgement. It does not stage the storm.
