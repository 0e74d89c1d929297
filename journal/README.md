# Journal

One entry for each decision that mattered: the problem, what was tried, and why we chose as we did.
[bugs.md](bugs.md) lists the open bugs, and the older ones with what found each. The newer ones have a page each in [bugs/](bugs).
AI models did all of this work, the reviews and the attempts to break a fix included. None of it is human review. "The model" by itself is one of [the protocols' models](../testing/model/README.md).

## The goal

- [01](01-the-main-job.md) The main job, and the number that measures it
- [02](02-what-darkstar-taught.md) What Project Darkstar taught us
- [07](07-baseline.md) The baseline that later versions are measured against

## Cells and replication

- [590](590-judge-first-write-afterwards.md) A store is judged first, and written to afterwards
- [03](03-followers-do-not-apply.md) Followers file deltas, and do not apply them
- [04](04-restarts-are-new-members.md) A restarted replica is a new member
- [90](90-the-roll.md) etcd says whom a muster must hear
- [05](05-letters-and-hints.md) Between cells, only what changes a right is logged
- [101](101-advances.md) Advances: lending without waiting for the commit, since removed
- [103](103-rooms.md) Rooms for the leader
- [248](248-crates-and-the-manual.md) Where to cut the cell, and the manual
- [570](570-a-manual-by-reader.md) A manual that is sorted by reader
- [571](571-release-notes-in-full.md) The release notes in full
- [44](44-catching-up.md) A snapshot is worth nothing without the log behind it
- [120](120-packing.md) The load is packed into as few cells as it needs
- [121](121-reading-format-6.md) Deleting advances, and still reading format 6
- [185](185-raft-and-its-upstream.md) `raft` 0.7 and its upstream
- [186](186-warm-successors.md) Warm successors
- [187](187-machines-that-stall.md) Leads leave a machine that keeps stalling
- [188](188-limits-for-a-packed-cell.md) Limits for a packed cell, and the cost of an idle one
- [230](230-idle-cells.md) Idle cells quiesce
- [231](231-a-shorter-failover.md) A shorter failover
- [365](365-a-leader-that-is-ready.md) A leader that is ready

## Handlers

- [10](10-tasks-stay-functions.md) A task stays a function, and calling it describes a call
- [11](11-what-an-attempt-costs.md) What an attempt costs
- [56](56-collections.md) Collections: one wide tree, and a queue with two ends
- [57](57-changing-a-type.md) Changing a type, and what an older build may do
- [92](92-tasks-that-get-nowhere.md) Tasks that get nowhere: made-up names, and silent cells
- [97](97-timers-on-disk-and-quotas.md) Timers on disk, and quotas
- [17](17-runaway-handlers.md) Surviving a handler that loops, overflows its stack or aborts
- [205](205-ending-and-erasing-accounts.md) Ending sessions and erasing accounts, from lists in ordinary objects
- [240](240-timers-and-events-of-an-erased-account.md) The timers and events of an erased account
- [241](241-the-features-beside-4caf4877.md) What `peak` leaves out, beside 4caf4877
- [206](206-calls-to-outside-services.md) A call to an outside service is an object with a timer
- [207](207-events-and-ranks.md) Events go through an outbox, and only a ranked map counts
- [59](59-the-test-kit-and-the-tutorial.md) A test kit that distrusts handlers, and a tutorial that cannot drift
- [130](130-a-declared-revision.md) A declared revision, a stamp, and one comparison
- [147](147-runaways-take-nothing-from-others.md) Runaways that leak nothing, and take nothing from other players
- [131](131-changes-from-the-types.md) Finding what changed from the types
- [746](746-the-compiler-proves-a-keys-order.md) The compiler proves a key's order
- [307](307-changed-keys.md) Noticing that a key's type has changed
- [308](308-newer-fields.md) What an older build may do with a value that has a newer field
- [560](560-the-last-wrong-answers.md) Two wrong answers that no rule could cure
- [561](561-untying-api.md) Untying `api`
- [385](385-indexes.md) Indexes that keep themselves, and sweeps
- [386](386-live-queries.md) Live queries: the first design
- [460](460-live-queries.md) Live queries
- [600](600-the-folder-of-a-follower.md) The folder of a following backup
- [610](610-what-a-live-query-depends-on.md) What a live query depends on
- [611](611-what-watches-may-hold.md) What watches may hold
- [461](461-timing-the-market.md) Timing the market
- [650](650-checking-a-revision-and-since.md) Checking a revision, and an index's `since`
- [740](740-a-draw-binds-its-task.md) A draw binds its task

## Players and gateways

- [06](06-one-request-in-flight.md) One request in flight for each connection
- [12](12-frames-and-a-true-busy.md) Reading frames, and a `busy` that is true
- [13](13-overload-at-the-door.md) Overload at the door
- [40](40-cheap-refusals.md) Cheap refusals, and a door that keeps up
- [32](32-leaving-a-node.md) When a client should leave a node
- [60](60-types-and-numbers-for-typescript.md) Types and numbers for TypeScript
- [61](61-a-person-in-the-demo.md) A person in the demo
- [50](50-watching.md) Watching: feeds that are never repaired, and objects without versions
- [51](51-what-watching-costs.md) What watching costs, and what the simulator found in it
- [135](135-a-lean-gateway.md) A lean gateway
- [180](180-tasks-in-one-buffer.md) Tasks in one buffer, and gateways that share threads
- [181](181-moves-still-pay.md) Moving players still pays
- [182](182-links.md) Links: no copies, no fixed second, and none kept in vain
- [183](183-the-same-clients-for-all.md) The same clients for every system
- [184](184-logins-and-tls.md) 300,000 logins, and what TLS costs
- [225](225-many-sessions-on-one-task.md) Many sessions on one task
- [226](226-longer-rounds.md) Longer rounds, for players who do not wait
- [160](160-a-csharp-client.md) A C# client
- [161](161-one-suite-for-three-clients.md) One suite for three clients
- [745](745-numbers-that-do-not-come-back.md) Numbers that a type reads and does not write
- [313](313-floats-that-serde-copies.md) Floats that serde copies
- [314](314-strings-that-somebody-vouches-for.md) Strings and defaults that somebody vouches for
- [315](315-percentiles-that-are-bounds.md) Percentiles that are bounds
- [162](162-giving-a-task-up.md) Giving a task up
- [200](200-seeing-what-is-near.md) Seeing what is near
- [201](201-creatures-that-tick.md) Creatures that tick
- [210](210-recovering-from-a-surge.md) Recovering from a surge
- [211](211-undoing-a-release.md) Undoing a release
- [212](212-a-new-game.md) A new game, and the time from an edit to its answer

## Storage

- [14](14-one-log-and-one-tree.md) One log and one tree for all of a node's cells
- [15](15-damage-is-detected.md) A damaged store comes back as it once was, or empty
- [91](91-proving-a-disk-is-current.md) A note in memory proves that a disk is current
- [33](33-checkpoints-write-what-changed.md) Checkpoints write what has changed
- [34](34-fjall-against-rocksdb.md) fjall against RocksDB
- [35](35-encodings-and-deltas.md) The encoding of values, and the format of deltas
- [52](52-messages-are-objects.md) Messages are objects, and the client holds the cursors
- [150](150-objects-in-files-of-our-own.md) Objects in files of our own
- [151](151-format-6-comes-forward.md) A folder of format 6 comes forward by a copy
- [630](630-one-account-of-a-disk.md) One account of a disk, and what gives way when it fills

## Nodes and the control plane

- [16](16-wake-ups-are-the-cost.md) Wake-ups are the cost of a node
- [18](18-etcd-without-protoc.md) etcd without protoc, and an etcd that may forget
- [19](19-placement-and-local-clusters.md) Placing replicas, and running a cluster on one machine
- [95](95-rebuilding-and-its-evidence.md) The pace of rebuilding, and holes in the evidence
- [27](27-relays-and-lost-maps.md) Relays round a cut link, and lost maps
- [54](54-hooks.md) Hooks are steps of the session
- [70](70-growing-and-shrinking.md) Growing and shrinking without freezing anything
- [77](77-the-recorder-pulls.md) The recorder pulls, and nodes write nothing
- [78](78-deploying-without-a-cluster.md) Testing deployment files with no Kubernetes at hand
- [55](55-login.md) Strangers' arithmetic stays off the gateway's thread
- [79](79-seats-that-move.md) A muster of seats that have moved
- [72](72-a-backup-is-a-cut.md) A backup is a cut, flattened when it is taken
- [195](195-cut-first-and-copy-later.md) A backup cuts first, and copies later
- [380](380-following-a-world.md) A backup follows the world by changed objects
- [471](471-folding-and-an-index.md) Folding old cuts, and an index for `history`
- [73](73-going-on-from-survivors.md) Going on from survivors
- [75](75-a-closed-door.md) A certificate names a cluster, and the map knows who signs
- [76](76-versions.md) Versions for builds that do not exist yet
- [140](140-a-map-is-believed-for-one-term.md) A map is believed only in the etcd term that wrote it
- [304](304-a-stopwatch-in-etcd.md) A stopwatch in etcd, which shows any restore
- [305](305-a-device-for-a-pod.md) Passing the generation counter into a pod
- [330](330-attempts-on-the-cures-for-old-state.md) Attempts to break the cures for old state
- [331](331-testing-the-cures-for-games.md) An independent test of the cures for events, keys, sweeps and erasure
- [332](332-one-way-to-run-tested.md) One way to run a handler, tested independently
- [375](375-testing-credits-luggage-and-anchors.md) Credits, luggage and warm followers, tested independently
- [480](480-testing-cuts-indexes-and-live-queries.md) Cuts, indexes and live queries, tested independently
- [580](580-the-whole-check-a-fourth-time.md) The whole check from outside, with warm leaders, credits, shunning, indexes and cuts
- [333](333-the-evidence-checked.md) The evidence of a loss, checked
- [190](190-the-map-as-changes.md) The map is kept in etcd as changes
- [191](191-planning-in-few-rounds.md) Joins, leads and restarts in a few rounds
- [235](235-forty-million-objects.md) Forty million objects
- [145](145-growing-replicas.md) Growing a cell from one replica to three
- [146](146-the-generation-counter.md) A machine that is resumed with its memory
- [141](141-etcd-with-users.md) An etcd with users, and later versions of etcd
- [620](620-which-world-and-which-build.md) Which world, and which build
- [640](640-sharing-data-by-its-bytes.md) Sharing data out by its bytes, and what the same names for every attempt would take
- [641](641-which-cells-work.md) Which cells work, and how many for a bulk load
- [642](642-replicas-that-get-nowhere.md) One rule for replicas that get nowhere
- [660](660-a-newcomer-doubts.md) A planner that has seen no other at work doubts the rolls: built, and not kept

## Evidence

- [20](20-checking-a-run.md) Checking every run without a search
- [22](22-simulator.md) The simulator, and what it found
- [23](23-models.md) Small models, with one switch for each rule
- [24](24-fault-tests.md) Fault tests on real processes
- [25](25-fuzzing-and-overload.md) Fuzzing, and overload on real processes
- [53](53-checking-messages.md) Checking messages without trusting their numbers
- [26](26-covering-the-fast-paths.md) Covering the paths that were added for speed
- [71](71-breaking-the-reshaping.md) Trying to break growing and shrinking
- [110](110-what-the-fixes-cost.md) What the fixes since fc20509 cost
- [111](111-suspicions.md) Suspicions from reading, and what became of each
- [112](112-the-first-cases-again.md) The review's own reproductions, on 06d371e
- [165](165-tests-side-by-side.md) Tests side by side
- [376](376-thirty-minutes-of-ci.md) Thirty minutes of CI
- [166](166-long-simulator-runs.md) Long runs of the simulator, and names for its seeds
- [167](167-runs-of-the-independent-check.md) Runs of the independent check
- [168](168-runs-of-faults-fuzzers-and-overload.md) Runs of the fault tests, the fuzzers and the overload tool
- [170](170-the-check-after-the-cures.md) The independent check, after the cures, the new store and packing
- [171](171-a-leader-that-waits-less-for-memory.md) A leader that waits less for memory
- [172](172-handlers-on-several-threads.md) Handlers on several threads
- [173](173-staying-in-one-cell.md) Staying in one cell
- [174](174-batches-take-turns.md) Batches take turns
- [175](175-the-scheduler.md) The bottleneck was the scheduler
- [176](176-splits-that-made-it-worse.md) Splits that made it worse
- [175](175-a-visit-in-one-letter.md) A visit in one letter
- [326](326-one-way-to-run.md) One way to run a handler
- [340](340-the-beat-is-the-batch.md) The beat is the batch, and what a task really costs its leader
- [400](400-a-cheaper-crossing.md) A cheaper crossing, and the second books on another thread
- [430](430-what-a-run-costs.md) What a run costs, and a quarter of it gone
- [500](500-what-stands-in-the-leaders-way.md) What stands in the leader's way: bytes by kind, and three flat profiles
- [501](501-long-round-trips.md) The leader on long round trips: more entries in flight, and a read that lost
- [710](710-a-cheaper-visit.md) A cheaper visit to a hot object: eight cuts, and a leader played alone
- [711](711-what-a-packed-task-costs.md) Why a packed task costs more than in 0.3: wake-ups, and not the leader
- [176](176-logins-wait-for-their-objects.md) Logins wait for their objects
- [220](220-crowds-queue-apart.md) Crowds queue apart
- [221](221-storms-that-fed-themselves.md) Storms that fed themselves
- [222](222-when-a-split-is-dear.md) When a split is dear
- [215](215-the-check-of-batches.md) The independent check of parallel batches
- [245](245-the-check-of-features-and-storms.md) The independent check of the studio's features, of storms and of splits
- [254](254-the-check-after-the-last-fixes.md) The independent check after the pool, the splits and the torn backup
- [265](265-the-log-kept-for-a-slow-follower.md) What holds a leader's memory beside a slow follower
- [266](266-listings-and-three-faults-of-the-check.md) Checking listings, three faults of the check, and a newcomer's walk
- [267](267-the-check-after-rehearsals.md) The independent check after rehearsals and the new resending
- [280](280-replaced-tests-checked.md) Replaced tests, checked
- [281](281-more-replaced-tests-checked.md) More replaced tests, checked
- [282](282-independent-testing.md) Independent testing, and what it left
- [283](283-what-the-fixes-cost.md) What the fixes cost in speed
- [287](287-the-eased-modes.md) The eased modes of the simulator
- [284](284-independent-testing-again.md) Independent testing again
- [285](285-evidence-of-a-loss.md) What a folder has, and what its witnesses claim
- [301](301-a-loss-is-judged-by-places.md) A loss is judged by places in the cells' logs
- [302](302-earlier-witnesses.md) Witnesses of formats 7 and 8
- [286](286-replaced-tests-checked-again.md) Replaced tests, checked again
- [290](290-what-cannot-be-fixed.md) The arguments that a bug has no fix, checked
- [291](291-the-whole-check-again.md) The whole check from outside, again
- [292](292-independent-testing-a-third-time.md) Independent testing a third time
- [293](293-changed-tests-checked.md) The tests that changed after ffc20696, checked
- [294](294-the-whole-check-a-third-time.md) The whole check from outside, a third time
- [295](295-independent-testing-a-fourth-time.md) Independent testing a fourth time
- [670](670-attacks-on-the-fixes.md) What six attacks on the fixes since ac1c0aa7 found, and what they left untried

## Speed

- [39](39-the-bottlenecks-trail.md) The bottleneck, from one place to the next
- [36](36-where-tasks-and-objects-go.md) Where tasks run, and where objects live
- [37](37-beats-and-cells.md) The group commit, and how many cells
- [38](38-the-turnstile.md) Overload made tasks dearer, so it never ended
- [41](41-the-world-was-clumping.md) The world was clumping, and the turnstile was too narrow
- [42](42-trails.md) A hot object's next task needs what the last one brought
- [43](43-memory-is-the-cost.md) What a task costs is mostly memory
- [104](104-sessions-that-do-not-wait.md) A session does not stop and wait
- [106](106-fewer-cells-and-wider-admission.md) Fewer cells, wider admission, and what moves with a player
- [107](107-the-tail-of-a-bid.md) The tail of a bid: shared objects stay, and tasks announce themselves
- [108](108-remote-reads.md) A task that only reads takes no loan
- [109](109-two-ideas-that-lost.md) Two ideas that lost: a warm start, and leaders that leave a stalling machine
- [370](370-one-rule-for-sick-machines.md) One rule for sick machines
- [720](720-a-cell-that-is-alive-is-waited-for.md) A cell that is alive is waited for, and a deposed leader lets others stand
- [721](721-leads-on-hosts-that-steal-time.md) Leads on hosts that steal time: the measure, the whole cluster, and probation

## Measuring

- [21](21-an-honest-load-generator.md) A load generator that cannot flatter the servers
- [30](30-fair-peers.md) Giving other systems their best chance
- [31](31-untidy-traffic-and-the-generators-cost.md) Untidy traffic, and what the generator costs
- [300](300-quick-builds.md) Quick builds
- [320](320-instruments-for-a-spread-world.md) Instruments for a spread world: followers, counted time, a ramp and a slow node
- [321](321-other-games-before-anchors.md) Other games, before anchors
- [323](323-lanes-in-any-order.md) The simulator runs the node's inbox, and lanes in any order
- [350](350-credits-between-cells.md) Credits between cells, and refusing only for a queue that stands
- [355](355-anchors-and-thread-time.md) Households follow anchors, and a full cell sheds by its thread's time
- [410](410-why-tasks-waited.md) Why twice as many tasks waited as had to
- [411](411-spreading-in-time.md) Spreading in time, with no flag
- [510](510-spreading-at-the-logins.md) Spreading at the logins
- [511](511-what-a-long-round-trip-adds.md) What a long round trip adds: lent sectors, and one write that stopped every bid
- [730](730-two-busy-anchors.md) A task that writes two busy anchors: why some wait must stay, and a follower that relays the loan
- [420](420-a-slow-cell-drowns-in-repeats.md) A slow cell drowns in repeats; storms, bursts and surges traced
- [324](324-slow-and-full-cells.md) Scenarios of slow and full cells
- [325](325-tests-that-hang-on-luck.md) Which scenarios hang on their seeds' luck
- [74](74-seeing-inside.md) Seeing inside, without paying for it
- [470](470-time-by-task.md) Time by task
- [249](249-timings-of-single-features.md) Timings of single features
- [80](80-what-grows.md) What grows with the cluster
- [81](81-checking-without-the-history.md) Checking a run without moving its history
- [82](82-first-real-machines.md) The first runs on many machines
- [93](93-routing-round-cuts-sooner.md) Routing round cut links sooner
- [94](94-what-connections-can-hold.md) What connections can hold
- [96](96-the-second-stall.md) The second stall
- [100](100-seeing-the-path.md) A network's delay on one machine, and one command for many
- [105](105-a-commit-near-its-floor.md) A commit near its floor
- [102](102-players-beside-their-cell.md) Players sit beside their cell
- [155](155-the-floor.md) The floor: what the hardware allows
- [156](156-stronger-rivals.md) Stronger rivals
- [157](157-figures-of-many-small-cells.md) The figures of many small cells
- [158](158-a-generator-for-400000.md) A generator for 400,000 tasks a second
- [159](159-what-peak-leaves-out.md) Timing what `peak` leaves out
- [250](250-eight-servers.md) Eight separate servers
- [251](251-full-size-on-separate-machines.md) Full size on forty servers, and its collapse
- [252](252-storms-and-faults-measured.md) Storms and faults, measured
- [253](253-the-headline-figures.md) The headline figures, beside 4caf4877 and Aeron Cluster
- [360](360-what-a-task-costs-outside-its-leader.md) What a task costs outside its leader
- [361](361-the-late-second.md) The late second: deleted logs, fresh memory and stolen time
- [362](362-twelve-servers.md) Twelve servers
- [440](440-a-commit-without-our-waits.md) A commit without our own waits
- [441](441-packets-and-wake-ups.md) Packets and wake-ups in a large cluster
- [450](450-cells-for-each-server.md) How many cells for each server
- [451](451-forty-servers.md) Forty servers, and what players' moves cost them
- [452](452-one-machine-measured.md) One machine, measured beside the last release
- [453](453-earlier-figures.md) Earlier figures, which the manual once had
- [520](520-credits-storms-and-backlogs.md) Credits on a long round trip, a storm's visitors, and a backlog at the door
- [530](530-one-write-for-each-beat.md) One write for each node and beat, and TCP's acknowledgements
- [531](531-what-a-move-costs.md) What a player's move costs: it was the rig
- [540](540-sick-machines-at-peak.md) Faults and sick machines at 100,000 tasks a second
- [541](541-the-figures-of-0.4.md) The figures of 0.4 on one machine, beside 0.3 and the baseline
- [550](550-what-the-network-charges.md) What the rented network charges, and how the loaders flattered it
- [551](551-where-the-time-goes.md) Where the time goes on twelve and forty servers
- [552](552-each-change-on-rented-servers.md) What each change gained on rented servers
- [553](553-storms-and-faults-on-forty.md) Storms and faults on forty servers
- [690](690-the-main-job-at-full-size.md) The main job at full size, on 150 servers: where the time went, and the first trials
- [691](691-one-machine-beside-0.4.md) One machine, beside 0.4: the fixes, and the changes for full size
- [700](700-anchors-on-loan.md) Anchors on loan, slow cells and sick ones
- [701](701-full-size-again.md) The main job at full size, again
