# A device whose takeover was lost got another's reply

Found by an AI model that tested the system and had not written it, and separately by the author of the fix, who also found the second case.

## How it showed

1. A laptop took a session over after a backup. In the restored world the phone was back first, and ran a task. The laptop then resumed, and its own task, which never ran, got the phone's reply. `recover` did the same.
2. If the session had been taken over before, the laptop was refused, but with a `highest` below its own number. By their code, our clients take that for a late resume of their own, and keep trying.
3. A world offered the blocks that a lost one had offered just before, as [standby-takeover-taken-back](standby-takeover-taken-back.md) had left open. The lost holder got in.

## Cause

A session that had made no offer let in any higher even block. And offers began at the world's start by the clock, which each one outran by two seconds.

## Fix

A resume gets in only if it counts on in the holder's block, or if this session has offered its block since the last restore or recovery (`cell/src/state/takeover.rs`). Any other high number is told a `highest` above itself.
So a holder stops, and a taker asks again. Clients needed no change.

Offers no longer go by the clock. The first in each world leaps over at least 2^20 offers, to one of 16 million places that the world's start picks.

## What we considered

| option | why not |
|---|---|
| Answer the lost number with an offer | That opens all blocks below the offer, the lost one too |
| Let only the last offer stand | Three takers in step could shut each other out for ever |
| Multiply the start, so that offers cannot outrun it | Numbers would pass 2^53, and a standby's start would still be too low |

## What it cost

A device whose takeover was lost ends as `superseded`, even if nobody else wants the session. A session that has been asked for stores up to 20 bytes more.
If a loss forgets a session's leap itself, two worlds can pick the same block: about one chance in 16 million for each lost takeover. No session can rule that out, since it knows nothing of the lost world.

## Tests

`a_device_whose_takeover_a_restore_has_lost_is_told_to_stop` has the first two cases, and `a_world_gives_none_of_the_numbers_that_a_lost_one_gave_just_before` the third. Both failed before the fix.
The tester's scripts now pass: the restore in all three clients, and `recover` in TypeScript.

## Attempts to break it

An AI model that had not written the fix ran 555 takeovers of 90 sessions on a lone node, some three at once, through 15 restores of earlier backups and 5 returns to an old folder with `accept-loss`. It mixed the TypeScript, C# and Rust clients of this build, 298533c1 and ffc20696, and two of the three runs began with sessions that those builds had stored. No device got another's reply or hung, and no session had two holders, where a shorter run on ffc20696 failed 9 times. The script that first showed the bug passed with all nine clients. With restarts only, every holder from ffc20696 kept its session, while 7 in a world from 298533c1 ended as `superseded`, which fits the cost that [takeover-taken-back](takeover-taken-back.md) records.
