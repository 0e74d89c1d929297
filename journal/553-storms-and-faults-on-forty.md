# Storms and faults on forty servers

## The question

Do storms, growth, a kill, a silence, a backup, a lost zone and a power cut leave a loaded world of forty servers right, and what do players notice? One machine cannot lose its power under forty nodes, and has no network.

## The answer

**Nothing confirmed was lost.** The shrunken check and the audit passed over all acts, twice: 87 million tasks on 92e2ea5e and 94 million on 63c41a55, each with a known fate. That check does not compare replies or see stale reads.
**The targets for waiting were missed.** No act was within the tick even before its fault, so there was none to get back to.

Each world had three zones, 50,000 players and 200,000 accounts, with the offline ones shrunk. It played 250,000 tasks a second, and a storm added 30,000. The acts are [`run.py`'s](../bench/fleet/README.md#storms-and-faults), in this order, and most were timed for 16 s.
For the last, the provider cut all servers' power, which drops what was not synced, and we started them again about 2 s later.

| act | 63c41a55: p50 / p99 ms | refused | | 92e2ea5e, on other hosts | refused |
|---|--:|--:|---|--:|--:|
| 30 servers grow to 40 | 24 / 1,823 | 8,709 | The ten had cells after 9 s. **They did not take their share:** most ran 1,000 to 2,000 tasks a second or fewer, where the others ran about 7,000 | 36 / 516 | 1,702 |
| calm | 25 / 315 | 0 | | | |
| `boss` | 24 / 212 | 0 | | 45 / 2,464 | 20,914 |
| `auction` | 29 / 453 | 29,101 | 15,802 were the storm's bids. Nearly everybody takes part | 79 / over | 362,386 |
| `thrash` | 26 / 391 | 345 | **283 were bystanders'** | 36 / 255 | 0 |
| a server is killed | 24 / 223 | 0 | 1,851 sessions noticed, and waited 1,036 ms at most | 17 / 115 | 0 |
| another is frozen | 21 / 242 | 0 | 4,256 noticed, and waited 904 ms at most | 20 / 108 | 0 |
| a backup | 20 / 131 | 0 | It took 6 s. It was restored on new nodes in 10 s, and passed the audit | 23 / 227 | 141 |
| a zone is lost for good | 27 / 1,473 | 63,417 | Its 13 servers' players waited up to 8.3 s. It was rebuilt after 73 s. The refusals came about 50 s after the loss | 60 / 884 | 389 |
| all 27 lose power | 75 / over | 436,872 | Commits stopped for about 6 s. 501 tasks were rejected as `unavailable` | 71 / over | 355,404 |

- The killed and the frozen server were the last in the list, and not the busiest. A frozen server's kernel still acknowledges packets.
- With 92e2ea5e the newcomers ran nothing at all until players next logged in, since their cells rested. 75f283e1 has them work at once, but moves no load to them unless another cell is full.
- A first try on 8f676bf4 never played: 6 s was too little for the loaders to get ready.
