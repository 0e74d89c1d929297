# Storms and faults, measured

The rows of `bench/storms.sh` on 6e68874c, on three virtual machines of 32 cores. [Another page](453-earlier-figures.md#storms-and-faults) has the tables.
There was not time for three runs of each row, nor for one of each with even placement.

## Method

- Six nodes with `--round-trip-ms 2 --sync-ms 1`, and 20,000 players. `kill`, `pause`, `cut`, the cold starts and the backup had 30,000. The cold starts had delays of 4 and 2 ms and no warm-up, and the backup had no delays.
- To shorten the runs, `play.sh` and `failover.sh` were given `--accounts` twice the players, `--warm-up 8 --seconds 10 --patience 1 --check shrunken`.
- Faults had `FAULT_AT=12 DOWN_FOR=5` and 17 s timed. `sync` came at 14 s, with 12 s timed, and `stutter` at 10 s, with 67. The backup began at 10 s, with 20.
- `surge` had `--storm-rate 500000 --give-up-after 1 --seconds 30`. That is 2.3 times what it committed, and so perhaps less than three times the capacity. `storms.sh` would add 800,000, and give nothing up.
- Every run below passed its check and audit, and no node's log held a panic. But a task that is unanswered a second after the end has an unknown fate, and excuses a write. **Where `unknown` is large, the check says little.**
- One more run of `cut` has no result, because its machine lacked `nft`.

## Where the bottleneck is

This is read from the runs' reports. Nothing was profiled.

1. **Spreading costs more than it gives.** A world in one node costs 50 to 100 µs a task, and 1% of its tasks wait. Spread, it costs 126 to 276 µs, and 38 to 94% wait for another cell.
   In half of the even runs the p99 of a sync was 26 to 68 ms, against 3 to 7 in most packed ones. All replicas share one disk here, so separate machines may do better.
2. **A packed world that falls behind may spread, and then stays behind.** The two kills differ in just that. One stayed packed and was back in 5 s. The other spread, cost 150 µs a task, and never came back.
   On the very noisy host, eight packed runs spread and committed 19,000 to 48,000 a second. The two that did not committed about 130,000, though their host was also somewhat less noisy.
3. **A failover is mostly its backlog.** Players had moved in 0.7 to 1.3 s, which already misses 400 ms. The tick came back 4 to 12 s after that. These players give no task up.
4. **One object takes about 100,000 hits or 62,000 bids a second,** beside ordinary play. Its own queue works: no bystander of a packed world was refused for it.
   `line.py` printed 115,098 for `big-boss`, 122,168 for `excess` and 69,354 for `big-auction`, but that counts answers which came after the end.
   Scaled to the participants' commits that were answered in the timed part, they are about 99,000, 107,000 and 62,000.
5. **Bursts are what `untidy` misses by.** Its other four parts are within the tick. A burst offers 325,000 tasks a second, and the surge shows that about 263,000 commit.
6. **Something happens in the fourteenth second.** It is the worst timed second of most quiet packed runs, and the only late one in both late runs of `boss`. The cause was not found.

## The runs

In the order in which they ran. Rates are a second, and waits are in ms. X is refused, or not answered in time. `busy` counts the timed part.
`waited` is the share of tasks that waited for another cell. `top` is the busiest node's commits over the mean, so 6 is one node doing everything. `sync` is a p99.
`noise` is the seconds that the machine's cores waited for their host, over the seconds that they ran. The manual marks 4% or more with a †.

### A very noisy host

```text
                 commits  offered    p50    p99   µs waited  top    busy  unknown sync  noise
boss               28699   127865      X      X  379  0.55  1.32   37734  1596675   29  599/496
auction            39368   129976      X      X  324  0.62  1.62  153653  1092126   25  303/431
thrash             48032   130103      X      X  238  0.51  1.08  123484  1144835   29  341/396
untidy             38118   129888      X      X  297  0.67  1.17  122215  1341418   24  342/392
crowd              18810   100054      X      X  568  0.70  1.96   28916  1448432   29  522/442
uniform            30025    99856      X      X  374  0.94  1.21   24367  1220243   30  402/392
kill               42770   150044      X      X  277  0.51  1.51  104519  2819174   28  431/608
surge             126700   433312      X      X   74  0.01  6.00  878732        0   10  280/759
cold, new         135995   150014   58.5      X   82  0.02  6.00  157961    21695   14  305/631
cold, restarted    32202   150002      X      X  308  0.43  2.75  253287  1134159   27
boss, even        135327   127865  286.7      X  141  0.47  1.54   82218   112237    8  81/507
```

### A quiet host

```text
boss              128146   128202   18.6  107.8   71  0.01  6.00    2712        0    3  0/388
auction           127105   130030   19.6   30.5   74  0.01  6.00       0        0    4  0/325
thrash            129931   130032   19.6   27.6   72  0.01  6.00       0        0    3  0/327
untidy            122403   122449   18.9  199.3   76  0.01  6.00    1076        0    3  1/348
crowd             100200   100222   23.9   36.9   98  0.01  6.00       0        0    4  0/371
uniform           100051   100182   16.6   23.0   66  0.00  6.00       0        0    3  0/272
kill               98506   149969 2314.2      X  150  0.29  2.17  367321   748433   12  18/710
cold, new         149488   149950   28.5  174.8   75  0.02  6.00    1295        0    6  1/559
cold, restarted   149740   150171   28.4  114.2   72  0.01  6.00       0        0    6
backup            149858   149860   13.8   21.9   74  0.01  6.00       0        0    2  1/625
pause             150048   150041   22.9      X   71  0.01  4.51  138431        0    4  1/563
kill-boss         127955   128000   24.3      X   69  0.01  4.88  125307        0    4  2/443
big-boss          188744   248284  811.0      X   50  0.01  6.00  193368   411793    4  0/353
```

The backup copied 272,596 objects, 1.1 GiB, in 37.5 s, of which only the first 18 were under load. It was restored on eight nodes in 6 s, and passed the audit.

### A host that was noisy at the start and the end

Each figure of noise covers its run and the next.

```text
boss              128115   128133   20.6   56.7   73  0.01  6.00       0        0    7  120/814
boss, even         39788   128013      X      X  276  0.51  1.19  134133  1213399   68
auction           127437   130290   20.9  184.1   71  0.01  6.00       0        0   15  34/784
auction, even      63066   130100      X      X  193  0.54  1.94  180590   618974   26
thrash            129732   129845   20.1   45.9   76  0.01  6.00       0        0    4  6/841
thrash, even      111154   130016 2494.5      X  149  0.43  1.06  265892   123448   30
kill              149851   149841   21.5      X   67  0.01  4.56  126304        0    4  3/1238
kill, even        117062   150039      X      X  145  0.44  1.47  408400  1228101   29
cut               149877   149874   24.5      X   72  0.01  3.26  150492        0    5  10/1411
surge             212648   433417      X      X   54  0.01  6.00  782207        0    5
big-auction       132461   200182 2652.2      X   71  0.01  6.00  402048   408516    4  4/747
excess            185848   547742      X      X   53  0.01  6.00  372956  3454851    5
sync              127294   129815   20.4  150.4   79  0.01  6.00       0        0    4  1/737
roaming           129868   129934   20.2   29.5   76  0.01  6.00       0        0    4
celebrities       130034   130126   20.3   32.1   76  0.01  6.00       0        0    4  1/668
fickle            129941   130025   19.7   30.2   74  0.01  6.00       0        0    4
friends           100049   100013   17.7   27.0   83  0.01  6.00       0        0    3  4/628
bursts             99940   101297   18.1  133.4   85  0.01  6.00       0        0    5
plunder           129287   130134   21.3   40.0   90  0.05  6.00       0        0    4  2/709
decrees           129887   129994   19.4   27.3   73  0.01  6.00       0        0    3
pause-boss        127930   127951   27.0      X   70  0.01  4.61  168422        0    4  1/852
cut-boss          127917   127924   20.4      X   66  0.01  4.18   90289        0    4
stutter            99981    99983   16.6 1276.9   71  0.01  5.62   54426        0    3  4/1515
untidy, even      118307   138459  298.2      X  173  0.68  1.29  167206   118177    8
uniform, even      98640   100115  151.7      X  222  0.94  1.02  139418      137    6  7/1169
crowd, even       113469   100370 1038.8      X  183  0.45  1.10  161555     1530    8
boss              127960   128040   20.2   31.2   75  0.01  6.00       0        0    5  51/702
auction           125004   129871   34.0      X   84  0.01  6.00   63375        0    7
thrash            129864   130033   20.2   39.8   75  0.01  6.00       0        0    5  122/844
excess, even       95146   548214      X      X  140  0.38  2.24  237657  4695601   39
friends, even      91323    99999 1203.2      X  180  0.56  1.02  219109    60660   19  115/1016
big-boss, even    137810   248373      X      X  126  0.43  1.95  209407  1236991   13
sync, even         74926   130006      X      X  208  0.55  1.68  229856   874791   11  131/1008
roaming, even      77635   129916 3080.2      X  180  0.55  1.02  176922   468905   33
celebrities, even  55914   129969      X      X  221  0.58  1.38  198328   899711   37  98/449
```

### The p99 of each second

Packed, on the last two hosts, from the start of the warm-up. The manual's seconds outside the tick are counted from these, because the tool gives no time to recover once the fault has ended first.
It gave one only for `stutter`: 5,500 ms. Two runs of `boss` and both kills are in [storms.txt](../bench/results/storms.txt), from which `bench/plot.py seconds` draws the plot.

```text
boss, second: 116 35 31 27 27 29 34 33 38 36 35 32 37 99 28 45 32 44
auction, first: 87 27 26 26 25 26 25 25 29 28 34 27 33 36 27 25 29 26
auction, second: 100 40 36 37 38 34 69 72 258 213 49 27 47 33 27 68 28 24
auction, third: 100 28 27 28 27 27 42 52 51 86 67 36 59 X X X X 695
untidy: 82 153 24 164 164 24 126 62 25 27 77 23 25 379 27 204 77 191
bursts: 74 25 67 24 60 24 63 24 26 108 24 66 26 139 31 53 23 168
crowd: X X X X X X 39 34 34 38 39 38 36 37 36 37 34 37
cold, new: 277 49 44 41 41 41 41 40 43 43
cold, restarted: 158 46 40 41 41 40 44 39 38 40
pause: 163 30 35 30 29 28 28 30 28 29 30 28 X X X X 1537 225 37 34 35 33 30 30 31
cut: 166 31 30 30 32 30 29 31 29 29 31 31 30 31 30 X X X X X X X 150 34 32
kill-boss: 92 29 29 25 24 26 30 26 27 30 27 X X X X X X X X 1501 657 87 28 28 29
pause-boss: 92 27 27 26 26 28 29 26 27 27 28 X X X X X X X X X X 1426 584 88 26
cut-boss: 76 28 26 25 25 27 26 25 27 26 24 59 29 X X X X 1220 372 28 26 28 29 27 25
sync: 134 30 33 28 26 26 27 39 30 28 37 29 28 28 232 31 28 30 27 26
stutter: 82 28 25 26 25 28 25 24 26 25 122 117 X X 735 59, and then 21 to 33
surge: 123 28 27 26 26 27 25 28, X for 21 s, 23 24 22 22 24 22 23 22 22
```
