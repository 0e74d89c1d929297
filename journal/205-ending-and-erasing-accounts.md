# Ending sessions and erasing accounts, from lists in ordinary objects

## The problem

In a trial game, a banned client that ignored a request to hang up kept its watches, and resumed at another node. After a player was deleted, a backup still had the name in
inbox, usage and id keys, and the name's next owner got the old owner's stored reply. One cause lies under both: sessions, ids and messages cannot be found from their account.

## Options

Only the last was built. The others were judged on paper.

| option | why not |
|---|---|
| Gateways subscribe to a list of recent kicks | It finds no dropped session, so the replies in those would stay for an hour, and a resume needs a lasting mark of the account. |
| Each connection subscribes to its account's object | 300,000 subscriptions, and the same gap. |
| Each task compares the session with a generation in the account | One more object in every task. And the generation is a trace that must stay for ever. |
| Scan the world at each erasure | It reads 40 million objects for one player, and cannot be a task. |
| List sessions in every game | Each login would wait for the account's cell, in games that never kick. |
| **Lists in objects named after the account, in games that ask** | Chosen. Hooks already run in the same entry as a login and a leave. The price is that of hooks, and that earlier ids must be listed once by a command. |

A task does not write the sessions. It sets a timer for each, and the cell that fires it marks the session as ended. So a task can end its own session, and a session in a dead cell
does not block a ban. The kick is then not atomic with its task. The guard is, and an erasure waits until the sessions are gone before the game deletes anything.

A message keeps a hash of its sender, and the account lists where it has sent. Listing each message would grow for ever, though a channel keeps only its last 1,024.

## What went wrong

- The first erasure left the name in the list of somebody who had whispered to the account. The test that searches every object's bytes found it. Two accounts are now on each other's lists.
- A gateway kept its older version of a channel until there was a new message, so it would have served erased messages. It now compares the bytes that are kept too.
- The notice to the gateway is not logged. A partition loses it, and the connection then lives until its next task or heartbeat, about 4 s. We accepted that, since a touch each second would cost 300,000 commits a second. [The session now repeats the notice](bugs/kick-lost-in-a-failover.md).
- One simulated run never ended. The session had ended, but the test's client was never told that its node had died. The harness now tells it.

## What it costs

[The manual](../docs/game/accounts.md#what-it-costs) has the figures. On two shared cores, tracking and a guard together took a fifth to a third of the smallest task's throughput. We did not time them apart:
a task without an id touches no list, so we expect that most of it is the guard's object. One run with ids had a p99 of 0.9 s, which the other two did not repeat, and we did not find out why.
