# The release notes in full

[The changelog](../CHANGELOG.md) has each release's breaks, upgrade steps and things to check. This page has the smaller changes, and each fix of 0.3 and 0.2 as it was first described.
It says what changed at the time, so some of it has changed again since. [bugs.md](bugs.md) lists every fix.

## 0.4

- A task that runs again after a conflict in its batch gets the same minted names. Only what a handler logged could show the others. ([snapshot-run-mints-other-names](bugs/snapshot-run-mints-other-names.md))
- A player's objects follow the zone, match or guild that it keeps using, and no longer a boss or a lot. A cell sheds load by its thread's time, so a slow machine gets less to do. Below 70% it sheds none, so light loads are less even. See [placement](../docs/concepts/placement.md).
- On eight nodes or more, the default placement [spreads a load](../docs/concepts/placement.md#working-and-resting-cells) before its cell is full: at about 60,000 cheap tasks a second, sooner if it is growing, and at once for 4,000 logins within a few seconds. A smaller crowd that logs in that fast is gathered again 10 to 20 s later. On fewer, a load of cheap tasks stays in one cell, however many cells each node has: use `--placement even` on a few very large machines.
- Busy cells answer sooner: a commit takes about 1 ms less, and an answer no longer waits for its gateway's next round.
- Players can log in while the node that leads the only working cell cannot run `on_login`, as in a rollout. Most timed out, and nothing stored was harmed. ([put-off-login-still-times-out](bugs/put-off-login-still-times-out.md))
- A failover or a handover under load is over in under a second, where it took several. Followers keep the busy objects' bytes up to date, within the same share of `--memory`, and one that has them is preferred in an election.
  On SIGTERM a leader waits up to 9 s for such a follower, so keep `--stop-within-ms` above that.
- [`backup --follow`](../docs/operate/backup.md#following-a-world) stores what has changed every 10 s, folds old cuts into new bases, and `--at` restores any of those cuts. `UnzonedBackupBehind` tells when it has stopped.
- `export`, `list` and `inspect` [read a backup](../docs/operate/backup.md#reading-one) with no cluster, through the game's upgrades. `history` and `diff` [find who gained](../docs/operate/undoing.md).
- Backups are compressed, so 92b0118b refuses them. Earlier backups are read as before.
- [`top`, the console and the metrics](../docs/operate/monitoring.md#the-console) give each task's share of the threads, its running time and its wait. A slow task says why, and names the handler that held it up. A collection's objects show its name.
- `--read-token-file` gives [tokens that can only read](../docs/operate/security.md#the-admin-port). The admin port no longer logs a backup's cuts, or queries that only look.
- **[Live queries](../docs/game/live-queries.md):** `.live_query(rule, task)` lets clients watch what a task that only reads would reply. All three clients have `live`, and an older one can watch the query's key.
- `versions` counts objects by the version of their type. `export --current` prints them as the game reads them, and `export --collection` prints [a map's entries](../docs/operate/monitoring.md#listing-and-export). `status` shows sweeps that are not done.
- **[Indexes](../docs/game/indexes.md):** `#[index(by_price = (kind, price))]` finds objects by their fields, and can be added to a live world. They bring the codes `duplicate` and `unindexed`, the command `drop-index`, and the flag `--had-indexes`. [`games/market`](../games/market/README.md) shows them.
- **[Sweeps](../docs/game/sweeps.md):** `Game::sweep` and the command `sweep` visit each object of a kind once.
- A busy node stalls less. It frees its old log in steps, and keeps fresh memory ready, which adds up to 300 MB to a node with `--memory` of 2 GiB or more.
- Four [metrics](../docs/operate/monitoring.md#metrics) time a packet's waits inside a node, which tells a slow network from a slow node.
- **Short bursts are ridden out.** In a cold start or after a failover, a task may wait in a cell for 800 ms where it got `busy` after 150. Cells limit each other by [credits](../docs/concepts/overload.md#a-cell-that-others-need), so a slow one no longer shuts out tasks for the rest. One that is several times slower [gives its load away](bugs/one-slow-cell-holds-all-down.md) within seconds.
- The rules of watches get at most half of a cell's thread, where they could [keep it overloaded](bugs/renewals-fill-a-cell.md). A slow task [no longer begins afresh](bugs/resume-restarts-a-slow-task.md) at each resume. Neither harmed any data.
- A busy cell also runs timers, hooks, and tasks that have ids, insert, delete or schedule, on several threads.
- `tidefall-load run` takes `--ramp` and `--before-connecting`, and reports [counts for each commit](../games/tidefall-load/README.md#the-report). Nodes also count `mails_sent`, `wants_repeated` and `recalls_repeated`.
- `RESTART=1 bench/play.sh` measured a warm start, since the load tool read the world after the restart. Its figures from before are not those of a cold one.
- After each election or start of etcd, nothing is planned for 2.1 s. So the rolls stay doubted for that long, and a new world opens that much later.
- A cell without a majority held up other cells' outside calls in games that track no accounts, though 92b0118b lists that as fixed, and in any game those from the moment of its loss. None was lost: they went out when the cell returned. ([dead-cell-stops-others-calls](bugs/dead-cell-stops-others-calls.md#it-came-back))
- The manifests for Kubernetes have a component that passes [the generation counter](../deploy/README.md#the-generation-counter) in, by a device plugin. It is off by default.
- The console, `top` and `status` say when a node is slow or tells players `busy`, where they said "healthy" and "ok". A node's `troubles` in `/api/overview` have that too. Percentiles there and in the load tool's `surroundings` are upper bounds, and no longer stop at 10 s. A page that is paused or hears nothing says so. No world was harmed. ([console-contradicts-itself](bugs/console-contradicts-itself.md))
- If a node that stops or drains sends a player away, and the player does not resume, `on_drop` runs after `drop_after`, and no longer at once.
- A restored etcd no longer makes cells wait for `accept-loss` on disks that are newer than it. A disk that has lost writes now stops only the cells that lack them. If a folder of format 7 may return to a machine that it had left, reboot that machine first. ([old-etcd-condemns-new-disks](bugs/old-etcd-condemns-new-disks.md))
- A node that has a cell's only replica, as in `dev`, syncs twice before it answers, so it waits about twice as long for its disk. Other nodes sync once, as before.
- A replica that took over 1.2 s to install a snapshot never caught up with a busy cell. Nothing was lost, but it may have left needless copies in `preserved/`. ([snapshot-again-and-again](bugs/snapshot-again-and-again.md))
- A node whose process never lasts 16 s is replaced after `--replace-after-ms`, even if its disk is sound. ([crash-loop-is-never-replaced](bugs/crash-loop-is-never-replaced.md))
- A node that does clearly worse than its fellows is [shunned](../docs/operate/troubleshooting.md#sick-machines): it gives up its leads and its players, for a slow processor, a slow disk, or a lossy, narrow or half-broken link. `status` and the metrics `shunned` and `lost_time_ratio` say why.
- A node is given only the replicas that fit on its disk, keeps up to 256 MiB free of them, and can start beside its own half-pulled snapshot. A rebuild could fill a disk and stop cells, but lost nothing. ([rebuild-fills-a-disk](bugs/rebuild-fills-a-disk.md))
- A quiet cell frees the space of objects that were deleted or moved away. ([space-stays-after-growth](bugs/space-stays-after-growth.md))
- A leader that is stopped in short slices, or loses packets in a busy world, is shunned. A planned handover no longer holds remote reads for 200 ms, and cells start up to 3 s sooner after a power cut.
- A busy node on a full network gathers forwarded tasks, answers and mail into one write for each node, for up to 16 ms. A network with room is not slowed.
- Players are told to move until answers take 100 ms on average.
- Gateways and the Rust client let TCP's acknowledgements ride on tasks and answers, which saves about a tenth of players' packets.
- An erasure no longer borrows outside calls, and an unfinished sweep keeps no key.
- In a large world, a write to an object that every cell reads no longer [stalls its readers for seconds](bugs/one-write-stalls-all-readers.md). Seeding a world no longer sends much of it to the first cell.
- A node refuses the players who have piled up a backlog even while others are answered promptly, so the tick is back about 3 s after a surge.

## 0.3

### Fixed, and what to check in your world

**Logins, settings and etcd**

- **Security.** A bad file of keys, tokens or certificates no longer blocks a good change to another. Before, a secret that you replaced meanwhile stayed valid. Check that it is refused now, and what was done with it. ([bad-file-blocks-a-revocation](bugs/bad-file-blocks-a-revocation.md))
- **Security.** RSA keys of 1,952 to 2,047 bits logged players in, a secp256k1 key hid a good key after it, and `key_ops` was ignored. Renew such keys. ([weak-login-keys](bugs/weak-login-keys.md))
- **Security.** A node's clients for etcd and for admin ports no longer take up a certificate or an authority that the node has refused. If a running node was ever given a stranger's `ca.pem`, replace the admin token. ([refused-certificate-goes-to-etcd](bugs/refused-certificate-goes-to-etcd.md))
- **Security.** Redirects by a bucket or by etcd are not followed. If yours sent any to a host that you do not trust, renew the session token or etcd's password. ([bucket-follows-redirects](bugs/bucket-follows-redirects.md))
- **Security.** A world has a secret for its tasks' random numbers, which it gains at the upgrade. It is in etcd and the data folders, so keep copies of those from players. ([dice-follow-the-clusters-id](bugs/dice-follow-the-clusters-id.md))

**Disks and starts**

- A player's text can no longer be replayed as a write of the log, also in logs that earlier releases wrote. If nodes once said `the log has no seal` and the world stayed down: stop them, reboot or delete their notes, replace `store/data` by `store/damaged`, delete `store/lost-writes-*`, and start this release. A node that aborted at every start now opens. ([players-text-is-a-log-write](bugs/players-text-is-a-log-write.md))
- A `stat` or read that fails at a start stops the node, and is never taken for a missing file. A lone node on a network file system may have lost its last tasks at a boot, in silence. ([failed-stat-drops-a-log-file](bugs/failed-stat-drops-a-log-file.md))
- A cell is not founded again until enough of its nodes have heard from etcd that their disks lack nothing. If most nodes ever logged a loss of writes and then "made good, or accepted" with no `accept-loss`, tasks were lost. ([known-loss-served-when-etcd-is-late](bugs/known-loss-served-when-etcd-is-late.md))
- A start on a wrong folder no longer makes etcd forget how far the right one had got, and a folder that was left is refused even if etcd was wiped in between. If nodes were ever refused on one copy and then served on another, check that it was the latest. ([wrong-folder-erases-the-milestone](bugs/wrong-folder-erases-the-milestone.md), [refuted-disks-serve](bugs/refuted-disks-serve.md))
- The right folder needs no `accept-loss` after a boot on an empty one, nor does a disk that has caught up while etcd was away. Nothing was lost. ([right-folder-condemned-after-a-boot](bugs/right-folder-condemned-after-a-boot.md), [unchecked-condemns-mended-disks](bugs/unchecked-condemns-mended-disks.md))
- Sound disks are no longer marked as having lost writes after a clock goes back, when etcd is older than a disk, or when a folder returns to a machine that it had left. If you restored a backup on that advice, the old folders had every task. ([clock-back-stops-the-world](bugs/clock-back-stops-the-world.md), [old-etcd-condemns-new-disks](bugs/old-etcd-condemns-new-disks.md), [pod-returns-to-its-machine](bugs/pod-returns-to-its-machine.md))
- After `snapshot restore` of etcd, no node takes a map until the planner has doubted it. A planner that was paused throughout such a restore could have let a cell go on without commits. If you have restored etcd under running nodes, look for `preserved/`. ([paused-planner-outlives-a-restore](bugs/paused-planner-outlives-a-restore.md))
- A machine that is resumed with its memory no longer applies entries that never committed. If one replica reports a fork since then, [choose the branch](../docs/operate/recovery.md#logs-that-have-forked) on which the cell has run. ([heartbeat-commits-a-stale-tail](bugs/heartbeat-commits-a-stale-tail.md))
- `status` says when a replica needs etcd before its vote can count, and names `recover` when most disks are empty.
- A damaged store that has a cell's only replica is left in place, and the node stops. An earlier release moved it to `store/damaged/`: do not delete that. ([lone-node-starts-empty](bugs/lone-node-starts-empty.md))

**Backups, recovery and commands**

- `recover`, when run again, refuses to give up a node that answers, and goes on from its log if that is the better. If you ever ran it twice while a named node was back, that node's last tasks were erased. ([second-recover-erases-the-living](bugs/second-recover-erases-the-living.md))
- Numbers skip after a second `recover` or `accept-loss` even if etcd has not heard of the first, whatever the clocks say. ([lower-era-reuses-numbers](bugs/lower-era-reuses-numbers.md))
- A node refuses a new folder of preserved copies without `--no-proof`. Before, it ignored them from then on. ([scratch-ignores-its-copies](bugs/scratch-ignores-its-copies.md))
- A restore of etcd is noticed even if its snapshot is from just after an earlier restore. With an old disk too, that could lose commits. ([second-restore-of-etcd](bugs/second-restore-of-etcd.md))
- Survivors that are only held give way to a majority that returns, and `recover` and `backup` refuse a cell that has leaders in two eras. A salvage that was taken while lost nodes were back may lack tasks that those nodes still have. ([recover-condemns-a-whole-world](bugs/recover-condemns-a-whole-world.md))
- A replica that `recover` gave up goes to `preserved/` unless its cell has all of it. If the survivor that was being rebuilt has the longest log, `recover` says so, and offers a salvage. ([recover-erases-the-longest-log](bugs/recover-erases-the-longest-log.md))
- After `accept-loss` a cell is held until it has been compared with the others, which its node does by itself. If you have used `accept-loss` in a world of several nodes, audit it: a task may have been undone in one cell only. ([accept-loss-mints-gold](bugs/accept-loss-mints-gold.md))
- A restore loads a cell again if `recover` has taken it back. A world that was recovered while it was being restored may lack objects: restore it again. ([restore-outlives-a-recover](bugs/restore-outlives-a-recover.md))
- Of two backups into one folder, one is refused and the other is whole. Run `restore --check` on backups that may have been started twice. ([two-backups-one-bucket](bugs/two-backups-one-bucket.md))
- **Security.** Backups to a bucket went through any proxy that a node's environment named. With an `http://` endpoint, that proxy could read the whole world: check who runs it. ([bucket-goes-through-a-proxy](bugs/bucket-goes-through-a-proxy.md))
- A first `cluster up` that fails neither stops nor deletes a world that has been founded. ([failed-up-deletes-a-live-world](bugs/failed-up-deletes-a-live-world.md))
- Every command refuses a copied folder until `cluster up` has run on it. Before, it acted on the original. ([copys-folder-commands-the-original](bugs/copys-folder-commands-the-original.md))
- `list --kind` and `export --kind` include the kind's singleton. Earlier exports lack it. ([kind-misses-its-singleton](bugs/kind-misses-its-singleton.md))
- A preserved replica gets a map of its own, so it can be salvaged after its cell is retired, and a salvage of no cell is refused. A copy that gave `0 objects` may not be empty: keep it. ([preserved-copy-cannot-be-salvaged](bugs/preserved-copy-cannot-be-salvaged.md))
- A node's preserved copies can be read together. A salvage `--without` a cell keeps the whole values that were written to objects on loan from it, and names the other loans. Earlier salvages may lack acknowledged writes: salvage again any copy that you still have. ([salvage-drops-what-was-on-loan](bugs/salvage-drops-what-was-on-loan.md))
- Nodes refuse the nodes of a copy of their cluster. Restart an original whose players fail since a copy has run beside it. ([copy-talks-to-its-original](bugs/copy-talks-to-its-original.md))
- Two restores of one backup, or a world that was wiped and founded again, no longer give out the same names of sessions and objects. Before, a device could resume another's session of the same account, and be told that its task had committed. ([restored-twice-shares-sessions](bugs/restored-twice-shares-sessions.md))
- After a restore, listeners get a `gap` and all new messages. Before, those that kept their cursors missed messages in silence. ([restore-mutes-listeners](bugs/restore-mutes-listeners.md))
- If an older backup is restored and then a newer one, listeners get the messages that only the newer has. For that, clients keep a trail. Store all of `client.cursors` in TypeScript and C#, which may now have a `trail`, and keep a `Since::Trail` in Rust, where `Since` has gained that variant. ([later-backup-hides-messages](bugs/later-backup-hides-messages.md))
- A reader that was ahead of the backup gets all of a restored world's events. Before, events were deleted unread. Check what readers stored just after a restore. ([reader-skips-after-a-restore](bugs/reader-skips-after-a-restore.md))
- Readers and listeners get all that follows `recover` or `accept-loss`. Before, new events and messages took the numbers of lost ones, so as many were deleted unread, or missed in silence. Check what readers stored just after a recovery. ([recover-reuses-numbers](bugs/recover-reuses-numbers.md))
- After `recover` or `accept-loss`, no session or object gets the name of a lost one. Before, if a quiet cell had had an election in the lost time, a device could be told `committed`, with another's reply. ([recover-mints-names-again](bugs/recover-mints-names-again.md))

**Running tasks**

- A task could draw new random numbers when it was tried again, so under load an outcome that inserted, deleted, scheduled or needed other objects was rarer than the game said: a drop of 10% could come 1% of the time. The numbers now depend only on which task it is. Compare your rates of drops and wins under load with their design. ([batch-rolls-again](bugs/batch-rolls-again.md), [busy-rolls-again](bugs/busy-rolls-again.md))

**Types, collections, ids and views**

- A new field gets its default even if the object holds another struct with the same name and fields. Before, such a field was stored as zero. Check it. ([namesake-loses-its-default](bugs/namesake-loses-its-default.md))
- A field that moves into a new part without a new version gives `wrong_type`. Before, with a raised revision, or values of format 6, it was read as zero and lost at the next write. Only a backup has it. ([moved-field-becomes-zero](bugs/moved-field-becomes-zero.md))
- A new `Spot` or `Key` field is no longer filled with zeros. If you added one, objects that were written since have an empty key, or a spot with the id 0, which is in no space. ([new-spot-is-all-zeros](bugs/new-spot-is-all-zeros.md))
- A page that ended on a key of `None` looked like the last to a client. If you go through such a map in pages, entries may have been missed. ([none-key-ends-the-pages](bugs/none-key-ends-the-pages.md))
- `check-release` notices an old field that a release may leave out. Before, it passed such a release, and the older build read and stored the field as zero. If you added `skip_serializing_if` beside a default that is not zero, check that field. ([left-out-field-passes-check-release](bugs/left-out-field-passes-check-release.md))
- `check-release` also notices such a field after a tagged enum, a checked type or a collection, and in a tuple struct. A field that it cannot check fails it as "not known", even in an unchanged program: derive `JsonSchema` for the object. If you have rolled such a release back, check that field. ([left-out-field-hides-behind-an-enum](bugs/left-out-field-hides-behind-an-enum.md))
- No number of failovers among clocks that differ shortens an id's life. ([jumps-forget-ids](bugs/jumps-forget-ids.md))
- A program that may be run but not read has a build id of its own. ([unreadable-programs-share-a-build](bugs/unreadable-programs-share-a-build.md))
- A struct with `#[serde(tag)]` can gain a field though `skip_serializing_if` would leave it out. Such objects were `wrong_type`, and lost nothing. ([left-out-tagged-struct](bugs/left-out-tagged-struct.md))
- `--drop-fields` and `drop_field` wait while nodes run different builds, or etcd is out of reach. Before, older nodes dropped what the next rollout had stored. So in a rolling rollback, tasks are `outdated` until the last node is done. Every node needs the flag, and one that has had it waits for etcd at its first start with another build. ([drop-fields-left-on](bugs/drop-fields-left-on.md))
- An erasure takes its events out of readers' sessions, and forgets the `id` of a read that got one. Earlier backups may have such events. For batches that were read before the upgrade, run `mend`. Each read with events now writes one more object. A reader of your own that gets the error `refused` must open a new session. ([erased-event-stays-in-a-readers-session](bugs/erased-event-stays-in-a-readers-session.md))
- An older build no longer swaps the values of an object that is converted `into` a `HashMap` and has fields that it does not know. The bug may have harmed such objects after a rollback or during a rollout. ([kept-fields-change-places](bugs/kept-fields-change-places.md))
- A negative argument for a `u128`, or one too large for an `f32`, is `bad_arguments`. Before, handlers got a huge number, or infinity. ([minus-one-is-the-largest-u128](bugs/minus-one-is-the-largest-u128.md))
- A timer or hook that asks for ranks before `count_entries` is done waits. Before, one that unwrapped the error was used up, and the log has its rejection. ([uncounted-ranks-use-a-timer-up](bugs/uncounted-ranks-use-a-timer-up.md))
- **Security.** `named` never leads to a collection that `new` has made, and takes names that begin with `~`. The bug may have harmed a game that lets players choose the whole name of a collection: they could read and change minted ones of that type. If it stores such handles, remove those whose names begin with `~`. ([named-collection-reaches-a-minted-one](bugs/named-collection-reaches-a-minted-one.md))
- `track-ids` can be run any number of times, and double entries heal. Before, once it had run, an id that was used again after expiring could commit twice. ([track-ids-lists-twice](bugs/track-ids-lists-twice.md), [id-listed-twice-expires-early](bugs/id-listed-twice-expires-early.md))
- Ids outlive a clock that is put forward, and a node whose build has a shorter period. Before, a retry could then commit twice. Cost: an account with ids that expire runs 32 small tasks a period. Time in which the nodes are down no longer ages ids, and ids from before the upgrade start their period again, once. ([clock-forgets-ids](bugs/clock-forgets-ids.md), [jumps-forget-ids](bugs/jumps-forget-ids.md))
- **Security.** A rollout that adds, reorders or changes views or their rules no longer shows a view to those whom only the other build lets in. If a release put a private view where one of the same type had been, or tightened a rule, strangers may have seen it. ([reordered-views-change-places](bugs/reordered-views-change-places.md), [added-view-is-shown-to-strangers](bugs/added-view-is-shown-to-strangers.md))
- **Security.** A watch that began during a rolling restart could outlive the setting that allowed it. The node that shows an object now always asks its own rules. Check whether a rule of yours depends on a setting that you have changed. ([permit-outlives-its-setting](bugs/permit-outlives-its-setting.md))
- **Security.** If a loop added a kind's views in another order on each node, as over a `HashSet`, watchers were shown each other's views. ([looped-views-change-places](bugs/looped-views-change-places.md))
- C# can send null for an `Option` with `#[serde(default = "function")]`. Before, null was taken for the default. ([csharp-null-becomes-the-default](bugs/csharp-null-becomes-the-default.md))
- C# reads a default that a reply skips, where it read null. Update the package, and generate the types again. ([csharp-null-beside-a-skip](bugs/csharp-null-beside-a-skip.md))

**Events, erasures and outside calls**

- Cancelling `$forward_events` stopped a key's events for good. They are still stored: the key's next event, or `mend`, delivers them. A cancelled `$end_session` undid a kick: repeat it. ([cancel-stops-events-for-good](bugs/cancel-stops-events-for-good.md))
- Cancelling `$erase_account` locked the account for good. Erase it again, or run `mend`. ([cancelled-erasure-locks-an-account](bugs/cancelled-erasure-locks-an-account.md))
- After `$expire_ids` was cancelled, an account's ids never expired. `mend` sets that right. ([cancelled-expiry-keeps-ids](bugs/cancelled-expiry-keeps-ids.md))
- A nearly full quota threw a service's answer away. Check calls that ended as `Unknown` with "its node did not report": the service may have answered 200. ([quota-drops-the-answer](bugs/quota-drops-the-answer.md))
- During a rollout or after a rollback, a build that lacked a reader deleted its unread events. They are gone: look for gaps in the numbers that such a reader got. ([old-build-deletes-unread-events](bugs/old-build-deletes-unread-events.md))
- Erasing player 17 deleted the unread events of market 17. They are gone, and left gaps in the numbers. ([erasure-takes-others-events](bugs/erasure-takes-others-events.md))
- **Security.** A player could choose a name whose erasure also took another account's unread events and messages. What was stored before the upgrade stays open to that until it is read or pushed out. ([chosen-name-erases-anothers-data](bugs/chosen-name-erases-anothers-data.md))
- During a rollout or after a rollback, an erasure could end without `on_erase` or `cancel_on_erase`, or not wait for readers. Erase again the accounts that were erased at such a time, unless their names have new owners. ([erasure-skips-on-erase](bugs/erasure-skips-on-erase.md))
- An erasure cancels the timers and calls that a build names which comes while it is under way. It also finds a call that a build without tracking has tried again. Before, they stayed and ran: look for such timers with `export`, and `cancel` them. ([widened-erasure-keeps-timers](bugs/widened-erasure-keeps-timers.md))
- A build with a shorter `keep_empty_channels` deleted channels that another had emptied. ([old-build-sweeps-a-channel-early](bugs/old-build-sweeps-a-channel-early.md))
- An erasure missed events of a removed topic, eyes of a removed space and cancelled calls. Run `mend`, and erase those accounts again. ([erasure-misses-leftovers](bugs/erasure-misses-leftovers.md), [mend-leaves-an-eye](bugs/mend-leaves-an-eye.md))
- **Security.** A key that was removed from a map could stay in a branch of it, so a backup could name an erased account. One that an earlier release left goes when it, or a key beside it, is next set or removed. To clear your own maps, erase those accounts again. To clear the runtime's, [run `mend`](../docs/operate/upgrading.md#work-that-an-earlier-release-has-lost). ([erased-name-stays-in-a-branch](bugs/erased-name-stays-in-a-branch.md))
- After a node stopped during a try, backups had the call's request for an hour, even if its account had been erased. ([erased-account-stays-in-a-session](bugs/erased-account-stays-in-a-session.md))
- A rejecting `on_resume` or `on_leave`, or the `cancel` of a session, no longer leaves the account's list of sessions wrong. A kick or an erasure could miss a session from before `track_accounts`: erase such an account again. `end_sessions` could count sessions that had gone: run `mend` once. ([rejected-resume-escapes-erasure](bugs/rejected-resume-escapes-erasure.md), [kick-counts-the-departed](bugs/kick-counts-the-departed.md), [kick-counts-the-cancelled](bugs/kick-counts-the-cancelled.md))
- If a handler caught `too_large` from `tx.call`, the request could stay stored for good. `mend` deletes it. ([caught-error-leaves-a-call](bugs/caught-error-leaves-a-call.md))
- If a handler caught `bad_name` from `send_to`, its caller's erasure was stuck for good. Such an erasure now ends by itself. A caught `too_large` could leave the recipient's name stored past its erasure: that task now fails. ([caught-send-wedges-an-erasure](bugs/caught-send-wedges-an-erasure.md))
- A service's answer was lost if the try took longer than `--session-ttl-ms`. Such calls ended as `Unknown`. ([answer-outlives-its-session](bugs/answer-outlives-its-session.md))
- After a restore or an outage longer than `give_up_after`, pending calls ended as `Unknown` without a try. ([restored-call-never-sent](bugs/restored-call-never-sent.md))
- `events > file` syncs the file before it lets the cluster delete a batch. If the reader's machine lost power, look for gaps in the file's numbers. ([events-lost-in-a-file](bugs/events-lost-in-a-file.md))
- **Security.** A redirect from one listed service to another was sent with the second one's headers. Check those services' records for requests that the game never made. ([redirect-borrows-a-secret](bugs/redirect-borrows-a-secret.md))
- A redirect that cannot be followed is `Unknown`. Check calls that were `Answered` with a 3xx status, since a payment may have been taken. ([odd-redirect-is-an-answer](bugs/odd-redirect-is-an-answer.md))
- A refusal after a 301, 302 or 303 is `Unknown`. Before, a payment that was redirected to its receipt read as declined, as with 405. Compare declined payments with the service's records. ([redirect-posts-again](bugs/redirect-posts-again.md))

**Clients and sessions**

- In JSON, the Rust client refuses NaN, infinity and maps with compound keys as `BadCall`. Before, an `Option` of such a float reached its handler as `None`. Use MessagePack to send them. TypeScript rejects a `bigint` too large for a float, which used to end the session. ([json-turns-infinity-into-none](bugs/json-turns-infinity-into-none.md))
- No client sends a task whose time to live ran out while its thread was busy. Before, such tasks committed late. Ship the new clients. ([sent-after-its-time](bugs/sent-after-its-time.md))
- A device can no longer take its session back from a later takeover. Clients that have shipped need no change. Before, it could be told that a task had committed which never ran, with another's reply. ([takeover-taken-back](bugs/takeover-taken-back.md))
- After `recover`, a connection whose resume was lost is shut out. Before, a task that never ran could get another device's reply. ([recover-reuses-an-epoch](bugs/recover-reuses-an-epoch.md))
- A device whose takeover a restore or a recovery has lost now ends as `superseded`. Before, a task that never ran could get another device's reply. A resume that jumps to a number of its own, which the protocol never allowed, may be `superseded` too. ([lost-takeover-gets-anothers-reply](bugs/lost-takeover-gets-anothers-reply.md))

### Other fixes

**Logins, settings and etcd**

- A running node changes the players' certificate only to one that is valid now. At its start, it warns of an expired one. ([expired-certificate-replaces-a-good-one](bugs/expired-certificate-replaces-a-good-one.md))
- The largest `--session-ttl-ms` or `--max-waiting` no longer makes a node panic: it is refused at the start. ([huge-settings-panic](bugs/huge-settings-panic.md))
- Running nodes log in again at an etcd with users that has lost its data. ([stale-token-shuts-out-a-new-etcd](bugs/stale-token-shuts-out-a-new-etcd.md))
- A clock beyond the year 9999 no longer ends a node that reads the players' certificate. ([year-10000-with-tls](bugs/year-10000-with-tls.md))
- A starting node is no longer refused for a dead one if etcd holds an election just then. ([upgrade-refused-after-an-etcd-election](bugs/upgrade-refused-after-an-etcd-election.md))
- Sizes from flags and variables are no longer rounded when there is a `--config` file. ([sizes-are-rounded-beside-a-file](bugs/sizes-are-rounded-beside-a-file.md))

**Disks and starts**

- Nodes that join a world with too few replicas are not ready until it has grown. ([ready-before-grown](bugs/ready-before-grown.md))
- A node reads all of its objects after each start, before it is ready. `/servingz` does not wait for that. ([ready-before-scrubbed](bugs/ready-before-scrubbed.md), [scrub-forgets-its-place](bugs/scrub-forgets-its-place.md))
- An unreadable map or identity file is written again from its sound twin. ([bad-sector-under-the-map](bugs/bad-sector-under-the-map.md))
- A file that stays unreadable counts as damaged, so the node mends itself. ([bad-sector-is-never-set-aside](bugs/bad-sector-is-never-set-aside.md))
- A node is unready while a save of its map hangs, and stops if one fails. ([hung-map-write-goes-unnoticed](bugs/hung-map-write-goes-unnoticed.md))
- A node that fails at or just after every start leaves the rolls, and is replaced. ([crash-loop-is-never-replaced](bugs/crash-loop-is-never-replaced.md))
- A node that is slow to start after a full stop is no longer refused for the old build of one that has been upgraded. It harmed no data. ([upgrade-refuses-the-slower-node](bugs/upgrade-refuses-the-slower-node.md))
- A new release touches no folder until etcd has admitted it. ([new-node-not-refused-without-etcd](bugs/new-node-not-refused-without-etcd.md))
- `backup`, `restore`, `recover`, `list`, `export`, `stuck` and `cancel --task` refuse nodes of another wire version, and no longer take a node that they cannot understand for dead. ([new-tool-calls-an-old-world-dead](bugs/new-tool-calls-an-old-world-dead.md))
- `export` and `inspect` show a `Map`'s keys as they are. Before, they were hex, or now and then a wrong value. ([export-invents-map-keys](bugs/export-invents-map-keys.md))
- New backups have format 2, which earlier releases refuse. Older backups are still restored. ([old-release-takes-a-newer-backup](bugs/old-release-takes-a-newer-backup.md))
- An old disk could serve again, if the one that replaced it had begun without etcd and with a clock that was far behind. ([slow-clock-misorders-disks](bugs/slow-clock-misorders-disks.md))
- An old copy of a folder was served if it was started while the right one ran on that machine. `dev` and `cluster up` now give a copied or moved `--dir` notes of its own. Rename a copy that an earlier build has already started. ([twin-drops-the-claim](bugs/twin-drops-the-claim.md))
- A cell no longer waits for `recover` because a newcomer lost power before its first write was synced. One that already waits still needs `recover`, which loses nothing. ([a-cell-is-not-back](bugs/a-cell-is-not-back.md))
- With five replicas, two empty disks are no longer taken for three just after a reboot. ([one-empty-disk-counts-twice](bugs/one-empty-disk-counts-twice.md))

**Slow disks, slow links and unreachable nodes**

None of these lost data.

- Under load, a node with slow syncs or a long round trip now becomes ready and gets its vote. ([slow-disk-never-catches-up](bugs/slow-disk-never-catches-up.md))
- Elections and handovers wait for slow syncs. While syncs take over 100 ms, the lead of a cell in use does not go back to a node that has returned. ([handover-on-slow-disks](bugs/handover-on-slow-disks.md))
- A rebuild over a slow link sends its data once. ([rebuild-drowns-in-repeats](bugs/rebuild-drowns-in-repeats.md))
- The log that a leader keeps for a slow follower is on disk, and no longer outgrows `--memory`. ([memory-over-its-bound](bugs/memory-over-its-bound.md))
- A node that reaches etcd but no other node counts as away: it is given nothing, can be drained, and is replaced. ([unreachable-newcomer-wedges-the-planner](bugs/unreachable-newcomer-wedges-the-planner.md))
- A replaced node's old process, running without etcd, no longer takes or cuts the new one's links. ([old-process-cuts-its-successor](bugs/old-process-cuts-its-successor.md))
- A large object whose loan takes over 100 ms to arrive is not sent a second time. ([repeated-want-lends-again](bugs/repeated-want-lends-again.md))

**Backups, recovery and commands**

- Mail that a cell cannot explain stops that cell, and no longer its node, so such a world can be salvaged. ([accept-loss-tears-the-world](bugs/accept-loss-tears-the-world.md))
- A backup that fails leaves no `backup.json`. ([failed-backup-has-a-manifest](bugs/failed-backup-has-a-manifest.md))
- A new node with `--await-restore` is refused by a world that was not restored. ([await-restore-joins-a-live-world](bugs/await-restore-joins-a-live-world.md))
- `next-turn` and `cluster restart` go by the newest map, and by each node's own word. ([next-turn-by-an-old-map](bugs/next-turn-by-an-old-map.md), [next-turn-asks-one-node](bugs/next-turn-asks-one-node.md))
- `cluster drain` leaves a folder that has preserved data. ([cluster-drain-deletes-preserved](bugs/cluster-drain-deletes-preserved.md))
- `--after` and `inspect` take a key as `list` prints it. ([list-after-skips-keys](bugs/list-after-skips-keys.md))
- A ninth backup, listing or export waits for as long as it takes. ([ninth-backup-fails](bugs/ninth-backup-fails.md))
- A backup to a bucket works over a slow link. ([slow-link-fails-a-backup](bugs/slow-link-fails-a-backup.md))
- A backup to a bucket survives a lost answer to the completion of an upload. ([lost-completion-fails-a-backup](bugs/lost-completion-fails-a-backup.md))
- A survivor that reboots no longer waits for the nodes that were given up. ([reboot-after-recover](bugs/reboot-after-recover.md))
- A trace has a task that takes the number of an `$expired` which never ran. ([stand-in-hides-a-recorded-task](bugs/stand-in-hides-a-recorded-task.md))
- The container image has certificate authorities, which buckets and outside services need. Build yours again. ([image-cannot-reach-a-bucket](bugs/image-cannot-reach-a-bucket.md))
- Commands fail if they cannot write their output. ([full-disk-output-is-a-success](bugs/full-disk-output-is-a-success.md))
- `cluster up --secure` works with `--cluster-name`. ([secure-cluster-cannot-be-named](bugs/secure-cluster-cannot-be-named.md))
- A command finishes its work if its standard error is full or closed. ([printing-to-stderr-panics](bugs/printing-to-stderr-panics.md))

**Running tasks**

- With objects of about 1 MB, a log entry or a loan's return could grow past 64 MiB and never be sent, which stopped a cell or locked an object while `status` said `ok`. Links now carry packets of any length. Nothing was lost, and a world that is stuck so goes on after the upgrade. `status` now reports a leader that commits nothing, and a cell that takes no letters. ([batch-too-long-to-send](bugs/batch-too-long-to-send.md), [return-too-long-to-send](bugs/return-too-long-to-send.md))
- A handler that took between 0.35 and 3 s, or thousands of slow views, caused elections without end. Followers now wait for a leader that is in a handler, and views get at most half of its thread. A world that is stuck so goes on after the upgrade. ([slow-handler-deposes-every-leader](bugs/slow-handler-deposes-every-leader.md), [watches-depose-every-leader](bugs/watches-depose-every-leader.md))
- Many tasks that named objects after one counter were rejected as `unavailable` or `unsettled`. They now wait in line, or get `busy`. Nothing was harmed. ([numbered-objects-starve](bugs/numbered-objects-starve.md))
- An overloaded world of many cells committed less and less, rejected tasks as `unavailable`, and did not recover. Tasks that need a cell which is far behind now get `busy`. No data was harmed. ([collapse-at-full-size](bugs/collapse-at-full-size.md))
- A large object that was late on a narrow link was sent again and again. Nothing was harmed. ([large-letter-sent-again](bugs/large-letter-sent-again.md))
- A task that asked for many objects at once was given up if they took over 5 s to arrive. Timers that `stuck` lists for that reason run after the upgrade. ([prefetch-outlasts-its-deadline](bugs/prefetch-outlasts-its-deadline.md))
- A node no longer bars a call that ran away in another build. Before, a timer or hook could stay stuck after the rollout of its fix, until the next restart. ([old-build-bars-its-fix](bugs/old-build-bars-its-fix.md))
- A cell whose mail fills a narrow link is no longer taken for lost. Timers that were stuck for that reason run after the upgrade, except on [the narrowest links](bugs/prefetch-stalls-on-a-shared-link.md). ([prefetch-silences-a-cell](bugs/prefetch-silences-a-cell.md))
- Timers keep their places in a long line for one object, where they were put off. None was lost. ([timers-turned-out-of-line](bugs/timers-turned-out-of-line.md))
- A cell that granted over 1,280 read copies a second kept ever more of them on record. The record shrinks by itself. ([copies-outrun-the-upkeep](bugs/copies-outrun-the-upkeep.md))
- An overloaded cell that had borrowed watched objects could be kept behind by their recalls, also after the load had ended. ([recalls-for-watchers-swamp-a-borrower](bugs/recalls-for-watchers-swamp-a-borrower.md))
- A drain or a growth fell ever further behind if tasks added objects faster than `--move-rate`. What they add during a move now goes on top of that rate. ([drain-is-outrun](bugs/drain-is-outrun.md))
- In a cell that stayed full, some watches were never shown anything. Nothing was harmed. ([old-asks-wait-one-at-a-time](bugs/old-asks-wait-one-at-a-time.md))
- Many readers of large objects made commits collapse, and nodes take several times their `--memory`. A copy is now sent once, a few MiB at a time, and the excess gets `busy`. Nothing was harmed. ([copies-sent-again-and-again](bugs/copies-sent-again-and-again.md), [readers-swell-the-owner](bugs/readers-swell-the-owner.md))
- In a storm of slow tasks on one object, players who did not use it got `busy`. ([storm-refuses-bystanders](bugs/storm-refuses-bystanders.md))
- A task's second `insert` could get `already_exists` in an attempt that was then thrown away, so a sound handler that tried again was barred as a runaway. Nothing wrong was stored. The restart for the upgrade lifts such bans. ([batch-mints-one-name](bugs/batch-mints-one-name.md), [remote-read-mints-one-name](bugs/remote-read-mints-one-name.md))
- An object that was a very long linked list ended each node that lost the lead of its cell. Nothing was lost. ([deposed-leader-overflows](bugs/deposed-leader-overflows.md))
- A runaway in a batch could leave idle threads behind. ([pool-race-leaks-threads](bugs/pool-race-leaks-threads.md))
- A timer no longer resets a day's quotas while clocks are astride midnight. ([timer-resets-yesterdays-quota](bugs/timer-resets-yesterdays-quota.md))
- A task that is sent again after `busy` keeps its random numbers, even if its arguments are encoded afresh. ([unavailable-rolls-again](bugs/unavailable-rolls-again.md))
- After a drain or a restore, `tick_every` timers and hooks were late by as much as a clock had been ahead. Cancel any timers that still wait, and set them again. ([drain-freezes-ticks](bugs/drain-freezes-ticks.md))
- Watches that an overloaded cell refuses no longer keep it overloaded. They are tried more seldom, so one may begin up to 4 s after the overload has ended. ([overloaded-watch-never-begins](bugs/overloaded-watch-never-begins.md))

**Types, collections, ids and views**

- A new build reads sets and maps whose items differ only in the order of their parts, such as (1, 2) and (2, 1), and sets in flattened enums. Objects that were `outdated` for this are whole, and work again. ([mirrored-pairs-lock-an-object](bugs/mirrored-pairs-lock-an-object.md))
- The items of a hash set or hash map can gain fields and aliases. Nothing was lost. ([new-field-locks-a-hash-map](bugs/new-field-locks-a-hash-map.md))
- A struct that is stored under an alias is read beside a new field of its type. Nothing was lost. ([alias-and-new-field-lock-an-object](bugs/alias-and-new-field-lock-an-object.md))
- A `#[serde(tag)]` struct gains fields as any other does, also under an alias. Nothing was lost. ([tagged-struct-beside-an-alias](bugs/tagged-struct-beside-an-alias.md))
- A NaN no longer keeps an older build from writing an object. Nothing was lost. ([nan-freezes-an-object](bugs/nan-freezes-an-object.md))
- An event may have its whole 16 KiB, and not three bytes less. ([event-lacks-three-bytes](bugs/event-lacks-three-bytes.md))
- The test kit ignores the order of hash maps in collections, timers, messages, events, looks and requests. ([kit-fails-a-sound-handler](bugs/kit-fails-a-sound-handler.md))
- `check-release` notices a new field beside one that may be left out, a change to a tagged type that has a namesake, and a change between types that are stored alike, such as a set and a list. ([check-release-passes-one-way](bugs/check-release-passes-one-way.md))
- IP addresses and UUIDs are typed as the bytes that they are, and unit structs as `unknown`. JSON can send an integer of 128 bits as 16 numbers. ([types-differ-from-the-wire](bugs/types-differ-from-the-wire.md))
- A field that holds a `SocketAddr` is `unknown` in TypeScript and a `Value` in C#. It was typed as a string, which it is not. Run `types` again. ([socket-address-is-typed-as-text](bugs/socket-address-is-typed-as-text.md))
- The TypeScript client, and the Rust client in JSON, unpack values that came as `{"$msgpack": ...}`. ([typescript-gets-raw-bytes](bugs/typescript-gets-raw-bytes.md))
- In generated TypeScript, a name that is taken, such as `MoveInput` beside `Move`, gets an underscore. ([typescript-input-names-clash](bugs/typescript-input-names-clash.md))
- In TypeScript and C#, a map with the keys `None` and `"null"` keeps both. The first is then `"null_"`. ([none-key-meets-null](bugs/none-key-meets-null.md))
- A `Page` ends before its keys make it too large for a reply. ([page-of-long-keys-is-no-reply](bugs/page-of-long-keys-is-no-reply.md))
- A number too large for an `f32` in a tagged, untagged or flattened argument is now `bad_arguments`. It became infinity, which your game may have stored. ([hidden-f32-becomes-infinity](bugs/hidden-f32-becomes-infinity.md), [spare-infinity-hides-an-overflow](bugs/spare-infinity-hides-an-overflow.md))
- After a release changes a space's reach, an eye that has not been set again sees the members that have moved. ([new-reach-blinds-eyes](bugs/new-reach-blinds-eyes.md))

**Events, erasures and outside calls**

- With tracked accounts, `cancel` said `true` of a timer that had just been rejected. ([cancel-finds-a-used-up-timer](bugs/cancel-finds-a-used-up-timer.md))
- Clocks on either side of midnight reset an account's daily quotas again and again. ([midnight-resets-quotas](bugs/midnight-resets-quotas.md))
- A clock that was ahead for a moment stopped `tick_every` timers until that time came. Cancel any that still wait, and set them again. ([clock-blip-freezes-ticks](bugs/clock-blip-freezes-ticks.md))
- After clocks were put back, `on_drop` and `on_leave` ran late by as much. ([clock-back-keeps-ghosts](bugs/clock-back-keeps-ghosts.md))
- In a game without hooks, a session ended up to ten minutes before its hour. It may now last that much longer. ([session-expires-early](bugs/session-expires-early.md))
- A panic on a thread that the game had started ended the node, and so did a clock beyond the year 9999. Such a panic is now only logged, so a background thread that must stop the node has to exit by itself. ([thread-panic-kills-nodes](bugs/thread-panic-kills-nodes.md), [year-10000-ends-a-node](bugs/year-10000-ends-a-node.md))
- After a reader was removed, events that all others had passed were deleted only 256 at a read. The next read now deletes them all. ([passed-events-stay](bugs/passed-events-stay.md))
- A request whose URL is over 64 KiB once it is escaped was tried for a day. It is now `too_large`, and those that are pending end as `Unknown`. ([unsendable-call-churns](bugs/unsendable-call-churns.md))
- One player's calls held up everybody's at that service. Callers now take turns. ([one-player-holds-up-a-service](bugs/one-player-holds-up-a-service.md))
- A cell without a majority stopped the outside calls of other cells. ([dead-cell-stops-others-calls](bugs/dead-cell-stops-others-calls.md))
- An erasure stopped if `on_erase` rejected with the code `missing` and an empty message. If yours does, check that your erasures have ended. ([own-code-missing](bugs/own-code-missing.md))
- If JSON cannot say an event's body, `events` prints only the body as `$msgpack`, and not the whole line. ([event-line-loses-its-number](bugs/event-line-loses-its-number.md))
- `expire_ids_after` missed the ids of `$read_events` and of the runtime's other tasks. For those that are stored already, run `export --kind '$operator_id' | track-ids`. ([reads-ids-never-expire](bugs/reads-ids-never-expire.md))

**Clients and sessions**

- A member of a space no longer goes back to an older state after a jump over a tile, or after its watcher resumes. Nothing stored was wrong. ([member-goes-back](bugs/member-goes-back.md))
- After a recovery that loses tasks, a watch of a space that stayed open no longer lacks a member or keeps a lost one. Nothing stored was wrong. ([member-hidden-after-recover](bugs/member-hidden-after-recover.md))
- A Rust client with no tasks notices a dead connection in about 5 s. Cost: a ping every 3 s for each idle session. ([rust-watcher-never-leaves](bugs/rust-watcher-never-leaves.md))
- If a node has no room when a key gains a second watcher, all three clients try again for 30 s. Before, the first watcher ended at once. ([newcomer-ends-older-watchers](bugs/newcomer-ends-older-watchers.md))
- TypeScript and C# give a long task twice as long after each resume, so it is answered in the end. A session that only gets pushes no longer grows slower to leave a dead connection. ([long-task-never-answered](bugs/long-task-never-answered.md))
- A node no longer closes a connection that is reading a large reply over a slow link. ([slow-reader-cut-off](bugs/slow-reader-cut-off.md))
- With a C# `GameLoop`, an `await` of the client's tasks goes on inside `Poll()`, in order, even with `ConfigureAwait(false)`. ([awaits-leave-the-game-loop](bugs/awaits-leave-the-game-loop.md))
- A C# `await` also goes on inside `Poll()` if the frames run on several threads of the game's own. ([awaits-leave-a-loop-of-threads](bugs/awaits-leave-a-loop-of-threads.md))
- A C# worker's `await` of `LogOut()` stays out of `Poll()`. So do the awaits of a worker that has the id of a dead thread that had polled. ([workers-await-freezes-the-game](bugs/workers-await-freezes-the-game.md))
- In generated C#, a number that its `float` or `double` cannot hold exactly is a `WrongTypeException`. It was rounded. Update the package and run `types` again. In the Rust client it is `BadReply`. ([csharp-rounds-a-widened-float](bugs/csharp-rounds-a-widened-float.md))
- While the game's thread is busy, a C# session with `GetToken` resumes with its last token. ([no-recovery-while-loading](bugs/no-recovery-while-loading.md))
- A trace has a task that took the number of one that never ran, as after a takeover. Older traces may lack such tasks. ([recording-keeps-the-task-that-never-ran](bugs/recording-keeps-the-task-that-never-ran.md))
- `on_drop` runs at once for a connection that closes before `opened`. ([close-before-opened-is-missed](bugs/close-before-opened-is-missed.md))
- The Rust client's wait for a handshake grows to four times `silence`. ([rust-handshake-never-finishes](bugs/rust-handshake-never-finishes.md))
- While builds are mixed, a game is no longer told to retry a task whose time to live ran out. ([expired-told-to-retry](bugs/expired-told-to-retry.md))
- Busy channels no longer shut out a listener's others, and a listener catches up after a pause. ([busy-channel-starves-the-rest](bugs/busy-channel-starves-the-rest.md))
- A node that closes a connection goes on sending while the client reads. Before, it gave up after 2 s, so a client of your own that sent `logout` behind its tasks could lose their answers. ([logout-drops-answers](bugs/logout-drops-answers.md))
- A login that a client has given up no longer runs `on_login`. Before, it could come after the next one, and end that session in a game where the newest login wins. Ship the new clients, or have your own [confirm its sessions](../docs/reference/protocol.md#sessions): older ones work as before, with this fault. In a game with hooks, a login takes one more round trip. ([abandoned-login-kicks-the-player](bugs/abandoned-login-kicks-the-player.md))

## 0.2

### Faster

- [Large clusters](../docs/reference/scale.md#on-a-real-etcd): nodes read only the map's changes, a new cell gets its slots in one round, and leads move for all nodes at once.
- A busy cell runs handlers on several threads (`--handler-threads`). Results are as if tasks ran one at a time.
- A task that travels to another cell takes its objects along in one message.
- When a crowd logs in, a login may wait up to 2 s for the earlier players' objects, so that their first tasks are not refused.
- Packing takes less than half the CPU at light loads. `status` shows how busy each cell is.
- Objects are kept in files of our own, and no longer by fjall. The store takes a third to a fifth of the CPU, and a rebuild a third of the time.
  The log is no longer compressed, so it writes about a sixth more bytes.
- After `busy`, clients widen their window slowly, so a cluster recovers sooner from a surge.
- `dev` no longer hashes its own program as it starts.
- A node has twice as many gateways, which share threads while the load is light.
- Tasks for a hot object [queue apart](../docs/concepts/overload.md#a-storm-on-one-object), so a storm no longer has its bystanders refused. Hot objects that are needed together meet in one cell sooner.
- `certs` makes P-256 keys in place of P-384, which about halves the cost of a handshake. Older certificates still work.
- Links that are not used are closed, and a handshake between nodes may take 20 s.
- A thread with 512 or more players gathers for up to four times `--gather-us`. That saves CPU at light loads, and adds a few milliseconds at the median.
- Followers keep the objects that are in use in memory, so a new leader does not wait for its disk. That takes an eighth of `--memory`, and leaders' caches now have 3/8 where they had half.
- A machine that keeps stalling hands its leads to steadier ones and advises its players to move, and a node that is stopping hands over all of its leads at once.
- A node that is paused or cut off is replaced after about 200 ms, and no longer 300. An idle cell sends a heartbeat every 900 ms, and takes a tenth of the CPU.
- A node that returns does not get a busy cell's lead back, unless another cell works on the node that has it.
- A snapshot goes faster than 64 MiB a second if its cell's log would outrun it. Set `--snapshot-rate` for a strict limit.

### Added

- The Rust client has a `Group`, which serves thousands of sessions from one task, for bots and load tests. An idle session keeps no buffers.
- `next-turn` says which nodes [a rolling restart](../docs/operate/upgrading.md#a-rolling-restart) may stop together, and `cluster restart` goes a zone at a time.
- `recover` lists all nodes that do not answer, and sums up how many cells could lose what.
- [Kicks, bans and erasure](../docs/game/accounts.md): `end_sessions`, `erase_account`, a guard before every task, and ids that expire.
- [Calls to outside services](../docs/game/outside-services.md), retried under one idempotency key and answered exactly once.
- [Events](../docs/game/events.md) that commit with their task, for readers with durable cursors.
- [`RankedMap`](../docs/game/collections.md#ranks), a sorted map with ranks in logarithmic time.
- The nodes can [write and restore a backup side by side](../docs/operate/backup.md#where-it-goes), in a shared folder or an S3-compatible bucket. A backup's work no longer grows with the load.
- [`list` and `export`](../docs/operate/monitoring.md#listing-and-export), by kind and prefix, also in the console.
- [Operators' tasks are logged](../docs/operate/monitoring.md#logs).
- [`/servingz`](../docs/operate/monitoring.md#health-and-readiness), for load balancers.
- [`#[derive(Codec)]`](../docs/game/codecs.md), in place of `Serialize` and `Deserialize`, makes objects faster and stores the same bytes.
- [Spaces](../docs/game/near.md): one watch shows all that is near, with a look for each kind of watcher. [Meadow](../games/meadow) is a small game that uses one.
- `tick_every`, a periodic timer that skips the runs that it has missed, and `outage` in the test kit. Late timers show in `status`, in a metric and in the alert `UnzonedTimersLate`.
- `unzoned-new` makes [a new game's folder](../docs/start/tutorial.md), with a test and a page.
- [`check-release`](../docs/game/changing-types.md#going-back) says whether a release can be undone. After a rollback, `status` shows `outdated` rejections, and `--drop-fields` gives the newer fields up.
- [A C# client](../clients/csharp/README.md), for Unity, Godot and .NET. `types --out Game.cs` writes its types.
- Every client can take a session over on purpose, and [give a task a time to live or a slot](../docs/reference/protocol.md#giving-a-task-up).
- A running world can be given more replicas, by restarting its nodes with a higher `--replicas`.
- A node that is resumed from a snapshot of its memory exits before it sends anything, if its hypervisor has [a generation counter](../docs/operate/disks.md#snapshots-of-virtual-machines).
- `--etcd-login-file`, for [an etcd with users](../docs/operate/security.md#an-etcd-with-users).
- `--token-audience` takes a list. Files of keys may have a BOM and CRLF, and so may the file for `types --check`.
- `node --help` shows about 30 flags, and `--help-all` all.
- `make publish-dry-run` packs the crates and the clients.
- For contributors: `make quick`, `make sweep`, `make audit`, and named modes in the simulator. `bench/bank.sh` replaces `bench/peers/run.sh`, and compares with Aeron Cluster, Valkey and PostgreSQL.
  `bench/features.sh` times what `peak` leaves out. `bench/compact.py` has a new format, so make old lines again from their reports.
- `tidefall-load` reports a storm's participants and bystanders apart, and its own CPU. It has the scenarios `surge`, `plunder` and `decrees`, and `--give-up-after`.

### Fixed

Lost data and wrong answers:

- `recover` could go on from a replica that had only just been rebuilt, and [keep tasks in part](bugs/recover-from-a-filled-store.md). Such a cell now needs a salvage.
- A release build of a game in its own repository let sums wrap round.
- An older build could drop a newer one's field, or read one variant as another.
- An etcd that was restored from an old copy could cost commits.
- A world that had grown from one node kept one replica, and `status` said `ok`.
- A node that knew of lost writes served without them.
- Nodes with empty folders could found a second world in an empty etcd.
- A task could run after a resume had said that it never would.
- The planner compacted away the history of etcd's other users.

Others:

- Damage in what a node had kept of a retired cell stopped that node at every start.
- The planner could order a move of slots that never ended, and so stop a drain.
- One death could [stop a cell of four replicas](bugs/death-in-a-muster.md) while two others were away. Such a cell now waits for one of those two, or for `recover`.
- Runs that a periodic timer makes up no longer hold up other timers, and renewals of watches no longer keep another connection's watch from starting.
- A new project did not compile.
- `cluster up`, `restart` and `drain` failed after a plain `drain`. They now forget the drained node.
- `restore` failed straight after `found`, and now waits. A login at a world that awaits it says so.
- `track-ids` refused input with a BOM.
- A limit on memory was seen only at the root of the cgroup tree.
- On Kubernetes, players were sent to pods that did not serve, and each replaced pod counted as a reboot.
- A log that nobody read stopped its node. Lines are now dropped, and counted in `log_lines_dropped_total`.
- Behind a proxy, a hidden tab was cut off every minute, and a vanished player was not noticed.
- Runaway handlers leaked memory. Three accounts could bar a task for everybody, and three objects a kind's views.
- After a full stop for a new wire, the first new node was refused.
- A replica that had missed two recoveries, or one that was interrupted, never got its place back.
- A replica could pull ever longer snapshots, and never catch up.
- A cell with one dead node and one emptied disk stopped if its third node had restarted.
- `call` reads its arguments by the task's types. The Rust client and nodes try all of a name's addresses.
  The TypeScript client works from CommonJS and inside Vue, and asks again for a token that does not come.
