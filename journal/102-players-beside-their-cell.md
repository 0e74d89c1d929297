# Players sit beside their cell

## The problem

A player's connection stayed at whichever node it had first reached, and its session moves from cell to cell. So on six nodes, 17% of `peak`'s tasks came in at the node
that led their session's cell. The rest went there and back: two hops in a row, and packets that fewer tasks share the more nodes there are.

## What was built

With an answer, a gateway tells the client which node leads its session's cell, and the client resumes there. [The protocol](../docs/reference/protocol.md#moving-to-a-better-node) has the rules.
The cells know nothing of it: a move is an ordinary resume.

| question | chosen | not chosen, and why |
|---|---|---|
| Who gets hints? | A client that says `"moves": true` at its login | Everybody: the older Rust client drops a connection on a message of an unknown type. A message of its own to ask with: an older node calls it `malformed`, which ends that client's session |
| Whose address? | The hint only picks one from the client's own list | Trusting it: `--advertise` may be private, a certificate may not name it, and the client would send its token wherever one node said |
| When is the old connection closed? | After `opened` on the new one | When the resume is sent: a token that has expired since the login would then end a healthy session |
| What does a task wait for? | At most the resume's commit. The resume goes in a lull, with new tasks right behind it | Holding tasks until `opened`, which adds the player's own round trip |
| Where does the resume go? | To the cell in the hint, which is on that very node | To the session's home, as other resumes do, which is one or two hops more |
| When do watches change over? | At `opened` | With the resume: a move that fails could not take back a `listen` |
| Games with hooks? | No hints | See below |

None of the alternatives was built. Nor were the waits tuned: 100 ms at the other node, a connection of 1 s, 3 s after an election, a quarter of the players in a second.

## Measured

`bench/beside.sh`: six nodes on one machine of 32 cores, one cell each, 2 ms added to each round trip and 1 ms to each sync. Off and on took turns, in one build. The machine
ran nothing else, but its host did, so each row says how long its cores waited for the host's. **Compare only rows where that is small.** Every run passed its check and audit. Waits are in ms.

`peak`, 12,000 players, 15 s timed after 12:

| moves | waited for the host, s | beside | moves made | packets | writes | CPU, µs | p50 | p99 | `craft` p50 | `bid` p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| off | 6 | 17% | 0 | 1.42 | 0.85 | 180 | 14.7 | 45.9 | 13.8 | 78.5 |
| on | 1 | 94% | 15,815 | 0.70 | 0.47 | 165 | 12.6 | 44.1 | 11.7 | 76.0 |
| on | 16 | 94% | 15,477 | 0.68 | 0.46 | 173 | 13.4 | 48.4 | 12.3 | 122 |
| off | 67 | 17% | 0 | 1.21 | 0.69 | 197 | 21.1 | 108 | 17.0 | 199 |
| off | 68 | 17% | 0 | 1.24 | 0.70 | 192 | 19.7 | 148 | 15.9 | 251 |
| on | 120 | 93% | 16,303 | 0.59 | 0.36 | 178 | 21.5 | 305 | 15.5 | ∞ |

Packets and writes are between nodes, and like the CPU they are for each task. The last run refused 5,428 tasks. A player moved once in 57 tasks.

So the median gains the round trip and no more, the packets halve, and the CPU falls by about 8% though it now includes a thousand handshakes a second. The slowest 1% hardly gains here.

With 5,000 players, 6 s timed after 6, three runs each, all on a quiet host. That is short, and the world had not settled.

| | moves | beside | packets | CPU, µs | p50 | p99 | p99 to a ship's watcher | to the boss's | players' own lag, p99 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `crowd` | off | 16 to 17% | 2.32 to 2.39 | 304 to 327 | 15.0 to 15.8 | 56 to 60 | 81 to 85 | 84 to 93 | 2 |
| `crowd` | on | 83 to 88% | 1.59 to 1.63 | 290 to 317 | 13.0 to 14.4 | 52 to 61 | 82 to 92 | 93 to 102 | 2 |
| `peak`, TLS | off | 16 to 17% | 2.16 to 2.21 | 303 to 309 | 15.2 to 15.7 | 47 to 50 | | | 2 |
| `peak`, TLS | on | 89 to 91% | 1.01 to 1.12 | 239 to 282 | 33 to 2,136 | 1,469 to 3,463 | | | 1,398 to 3,392 |

In `crowd` the boss's watchers lose about 5 to 10 ms at the 99th percentile, and one node had up to 1,629 sessions, against a mean of 833.

**With TLS the load generator fell seconds behind, so those waits and that CPU say nothing about the servers.** The likely cause, not yet profiled, is that its threads now make
about 700 handshakes a second between their tasks, and their number does not allow for that. That was it. With twelve threads, on 2289260 and with no delays, 5,000 players made about 5,000 moves, and TLS made no difference that one run can show:
328 µs a task and a p99 of 13.4 ms without it, 327 and 13.6 with it on the players' port, and 335 and 13.1 with it everywhere.

## What is left

- **Hooks.** A resume of a session that is present runs `on_drop` and then `on_resume`. To hide a move, `Work::Resume` needs to say that it is one, and the cell must then
  only change the connection of a session that is still present. The old connection's `Drop` is ignored already once another has the session.
- **A storm draws connections too.** Raiders' sessions gather at the boss's cell, and now their sockets follow, to the one node that has least to spare. That node refuses moves
  once its gateway is overloaded or three quarters full. This has not been measured.
- **Moves count as logins.** An address that is not in `--unlimited-from` may make 20 connections a second to a node. Many players behind one address may spend those on moves.
