# 250. Eight separate servers

## The question

On eight separate servers of 8 cores, does `peak` at 20,000 tasks a second for each (32,000 players) run with nobody refused, a median within
1.5 times [the floor's](155-the-floor.md) and a p99 within 1.25 times? Does it through `boss` too? And does a power cut of all servers under load lose nothing?

One machine cannot answer it. There, one packed cell holds 200,000 tasks a second with 12 threads. Here a server has 8 cores, so the default placement
must either hold 160,000 in one cell or split it, and the split of a full cell has been seen to collapse the throughput for seconds.

## The plan

Eight servers of 8 cores, and six loaders of 4. First one run each of the floor, the default placement and `--placement even`, while reading every node's `/status` and CPU.
Then three runs in turn with the floor, one of 4caf4877, `boss`, and the power cut with its audit. If 160,000 a second overloads the servers, `boss` and the power cut are run at the highest load that holds.
