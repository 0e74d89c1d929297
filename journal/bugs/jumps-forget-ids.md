# `jumps-forget-ids`: many jumps of a clock shortened an id's life, and other ids lived too long

**Narrowed.** It was found by the author of the fix of [`clock-forgets-ids`](clock-forgets-ids.md), and by AI models that tested the system and had not written it.

## How it showed

- With a jump every 100 ms, an id of 32 s was forgotten after 3.5 to 7 s, so a retry would commit again.
- An outage did not age ids.
- After a release had shortened the period, a new id waited for a tick of the old length.
- After the upgrade from 298533c1, a new id of 20 s was kept for 43 s (`upgrade-doubles-an-ids-life`).

## Cause

The account's clock had only wall clocks to go by, so each tick trusted them for a thirty-second of the period. And a pending timer was taken for a running clock, however far off it was.

## Fix

A tick counts the machine's uptime, in full (`accounts/id_clock.rs`). No jump changes that, and it goes on through a restart of the node. We had rejected a monotonic clock because it ends with its process, but the system's ends only with the boot.
That was too trusting: since [clones-forget-ids](clones-forget-ids.md), each process counts as a boot of its own.

A tick that ends on another machine, or after a reboot, still goes by wall clocks. It counts for one tick at most, and for no longer than that node has seen its clock run without a jump. It is measured from the clock that
was furthest ahead so far, so machines that take turns gain their difference once.

An id that is listed on another machine than the tick began on is dated by the next search. A task with an id replaces a timer that is overdue or too far off. So a long tick can count in full without ageing a new id.

An id has three ticks to spare, so within any id's life no more time than that is counted by wall clocks. Beyond it, such a tick counts for nothing, so no clocks can shorten a period.
Once over one spare tick is used, ticks are a sixteenth as long, and a move loses little. We first allowed three such ticks, whatever each counted. An id of 32 s then lived for 36.5 s among machines that took turns.

Always to count nothing would be simpler. But with whole ticks an active account's ids might never expire, since a timer follows its player, and with short ones every account would pay.
To make up the lost time on a return to the same process was thought through: it would age the ids that were listed meanwhile.

## What is left

A machine cannot tell how long ago another did something, except by their wall clocks.

So an id may be kept too long. The time for which a machine was off looks just like a jump of its clock, and we chose safety. So a tick that ends on a node that has just started counts little, unless it began in the same boot.
And once the spare ticks are used, each move costs a short tick. With a failover every 1.1 s, an id of 32 s lives for 36.2 s.

### Why neither can be fixed

Both are a choice between two runs that no node can tell apart. In each, to be on time in the first run is to forget an id early in the second, and a retry would then commit twice.

| the id is late | the twin, in which it is still young |
|---|---|
| All machines were off for a period | All were rebooted at once, and their clocks were put forward by a period. Disks, etcd and every clock read the same |
| Each tick ends on another node, whose clock is further ahead | The timer moved sooner after each tick began, and the next clock was that much further ahead. The new node reads the same stored tick and the same wall clock |

The first needs a witness that stays up, and there is none. The second holds for what a task can read today. A replica could also note its own uptime when it applies each tick, and so measure a failover's tick by itself.
That takes memory on every follower for each account with ids, and does not help when the account has moved to another cell, or the node has restarted. It would only narrow a delay of a few thirty-seconds of the period, so it was not built.

## What it cost

An account with ids stores two more numbers, and two for each recent move. One whose timer has moved twice within a period runs 16 times as many ticks, but at most ten a second. An id that is listed away from the timer's machine is written twice.

## Tests

These failed before the fix: `no_number_of_jumps_changes_the_life_of_an_id`, `jumps_that_each_come_with_a_failover_or_a_reboot_do_not_shorten_the_life_of_an_id` and
`an_outage_ages_the_ids_from_before_it_and_not_one_that_commits_ahead_of_the_overdue_timer`, in `crates/api/tests/handlers/id_clock.rs`, and the kit's `an_outage_ages_ids` and `a_new_id_goes_on_time_after_a_release_has_shortened_the_period`.
`a_new_id_does_not_wait_for_the_timer_that_format_7_has_set` has that build's bytes, and `an_id_holds_through_fifty_jumps_of_the_clock` runs on a real node.

`an_id_holds_though_each_new_leader_has_long_been_further_ahead_than_any_before` failed until the wall clocks' share was limited. The two `known_bug_` tests in `id_clock.rs` show what is left.

## Attempts to break it

An AI model that had not written the fix tried. It retried 437 ids of 32 s through three nodes with boots and uptimes of their own, during 176 jumps and 6 reboots: 206 expired, after 35 to 45 s. It upgraded a world of 298533c1 with 330 ids of 40 s, added 20, and put the clocks forward 114 times: none went before 45 s. It found a regression on emulated clones of one running machine, which share a boot id but not an uptime. There an id of 600 s committed twice within 2 s, in five runs of five, and in neither of two before the fix (`clones-forget-ids`).

An AI model that had not written the fix retried ids of 16 s for 12 accounts through three nodes, while their clocks were set 32 times, to between a minute behind and a day ahead, and nodes were killed 4 times. 252 ids expired, after 17.5 to 24.3 s. With one clock 100 s behind throughout and 4 kills, 108 expired and none early, but four accounts that only repeated their ids still had one after 65 s.
