# After a recovery without etcd, a listener missed its channels' messages

Found by an AI model that tested the system and had not written it, in the fix of [recover-reuses-numbers](recover-reuses-numbers.md).

## How it showed

A listener had heard direct messages that were then lost. It came back, got `listening`, and none of the 20 messages that its channel had had since. A lone node did the same after `accept-loss`.

## Cause

A cursor beyond the inbox's end means a wiped world, unless there has been a recovery. The gateway asked the map about that, which had not heard of it. The fix's test had an etcd.

## Fix

Each push from a cell names the highest era in its books. That costs a byte, or five after a recovery.

## Tests

`a_listener_whose_last_notices_were_lost_keeps_its_channels_though_the_map_knows_of_no_recovery` failed before the fix.

## Attempts to break it

An AI model that had not written the fix ran two chains of a restore and three recoveries of three nodes, with etcd down from the last recovery on. Six listeners of the three clients, in one chain those of 298533c1, had heard direct messages that were then lost, and half of them came back only after new messages. Each kept its channel and got all of its 75 or 80 messages, once and in order. A lone node after `accept-loss` was not tried.
