# The headline figures

What few big cells hold, beside 4caf4877, the floor and Aeron Cluster. [Another page](453-earlier-figures.md#unzoned) has the tables.
There were two series, each as root on a new virtual machine of 32 cores. No run is left out.
Every run of Tidefall passed the shrunken check and the audit, and its nodes' logs held no panic. Every bank run had the right balances.
A task that is unanswered a second after the end has an unknown fate, so the check says less of the overloaded runs. We did not keep the count of those tasks.

## What they show

Nothing was profiled.

- One node did all the work at every load of packed `peak`, even when overloaded. Its limit within the tick is near 250,000 a second. Offered 300,000, it committed 293,000 to 300,000, late and with refusals.
- From 55,000 players the generator was late too, by 22 to 143 ms at p99. It shares the machine, so these runs do not say whether the cell or the machine is full.
- The late run of 40,000 players lost 30 core-seconds to the host. The late one of 50,000 lost only 6, and its cause is not known.
- Even placement costs about twice the CPU of packed, at the same load.
- All three kills stayed packed and came back, where [one of two had spread and not come back](252-storms-and-faults-measured.md). The tool says NOT RECOVERED since the node returned first, after 5 s. Its SECOND STALL is the first one going on.
- Sixteen transfers in flight gain us no rate within the tick, and Aeron Cluster over four times. So one in flight flatters our ratio. Only 768 clients were tried.
- Most features cost less CPU than on 4ba80ffb, but five have much lower rates through the Rust client: `others-1MiB` had 10,387 a second, `timers-100` 4,848, `map-100000` 27,596, `sorted-100000` 33,842 and `watch-200KB` 4,410.
  Both sides are single runs of a second, on different machines. The first two are slower through TypeScript as well, so they are unlikely to be noise.

## The commands

Tidefall's runs had `--accounts` twice the players, and `--patience 1 --check shrunken`. Their lines give the seed, the warm-up and the time.
The newer generator and bank driver drove both builds, and 4caf4877's bank was given the computing handler. The bank's list of transfers is the same in every run.

| row | command |
|---|---|
| `p3` to `p60` | `bench/play.sh 6 --scenario peak`, with that many thousand players. `p3` had 3 nodes |
| `e20`, `e26` | the same, with `UNZONED_PLACEMENT=even` |
| `plain`, `tls` | 3 nodes and 10,000 players, with the flags of `plain` and `all` in `bench/tls.sh` |
| `boss`, `kill` | as in [entry 252](252-storms-and-faults-measured.md#method) |
| `f40` to `f60` | `peers floor --nodes 6 --seconds 3`, with that many thousand players |
| `bu`, `bz`; `ou`, `oz`; `ae` | `bench/bank.sh --warm-up 3 --seconds 3`, on the new build, 4caf4877 and Aeron Cluster |
| `b16`, `a16` | the same, with `--in-flight 16`, on Unzoned and Aeron Cluster |
| `cl`, `cu` | `bench/bank.sh --systems unzoned --nodes 6 --compute-us 200 --warm-up 7 --seconds 3 --by-second` |
| the plot | in `bench/results/peak`: `../../plot.py load packed=packed.jsonl even=even.jsonl 4caf4877=4caf4877.jsonl` |

## The runs

A round's `noise` is the seconds that the cores waited for their host, over the seconds that they ran. A row begins with how long it took, the core-seconds stolen (`st`), and the threads at nice −10 at one moment (`n`).
Waits are in ms, and X is refused or not answered in time. A bank step gives the workload's initial, clients, transfers a second, p50/p99 and CPU, and for slow handlers the thousands committed in each second.
A run of Tidefall gives these fields of `bench/compact.py`, and then the generator's p99 lateness:

`seed`, `players`, `storm_per_s`, `seconds`, `offered_per_s`, `committed_per_s`, `within_tick`, `p50_ms`, `p99_ms`, `p999_ms`, `server_cpu_us_per_task`, `log_bytes_per_task`, `waited_share`, `warm_up_s`, `most_moved_per_s`, `refused`, `busiest`, `max_rss_mib`, `worst_kind_p99_ms`, `settled_within_ms`, `nodes`, `worst_p99_ms`, `passed`.

```text
4caf4877, round 1: noise 1/1634
p3 25s st0 n0 25301,3000,,10.0,15017,15016,T,5.35,16.6,24.1,465,2439,0.335,10.0,17,0,1.23,1113,23.0,,3,16.6,T lag1
p20 36s st0 n0 25301,20000,,10.0,99812,113780,F,104,X,X,192,2284,0.38,10.0,17,141419,1.03,2714,X,,6,X,T lag13
cl 13s st0 l 1024 52839 20/23.8 316.1us 52 53 53 53 53 53 53 53 53 53;
cu 14s st0 u 1024 38228 26/46.0 449.8us 38 39 39 39 38 38 39 38 38 38;
ou 10s st0 u 4096 165840 23/48.2 124.5us;
oz 16s st0 z 1024 56792 17/29.6 161.2us;h 1024 49057 21/29.3 163.6us;
ad20665f, round 1: noise 48/6036
bu 10s st0 u 12288 524719 23/35.6 30.2us;
bz 30s st0 z 4096 237664 17/24.6 41.8us;z 6144 279880 21/46.7 34.1us;h 4096 210127 19/34.3 30.6us;h 6144 238805 25/42.0 29.0us;
ae 31s st1 u 12288 768308 16/22.0 19.2us;z 12288 792856 15/21.4 18.5us;h 12288 825400 15/19.9 17.8us;
p3 25s st0 n17 25301,3000,,10.0,15017,15014,T,7.56,12.1,14.0,118,555,0.0112,10.0,3,0,3.0,766,13.6,,3,12.1,T lag2
p20 36s st2 n25 25301,20000,,10.0,99812,99836,T,11.5,16.4,20.3,81.2,575,0.0113,10.0,3,0,6.0,1952,18.9,,6,16.4,T lag2
p40 52s st30 n25 25301,40000,,10.0,199885,200037,F,18.9,135,X,72.9,581,0.0114,10.0,3,2488,6.0,3342,143,,6,135,T lag4
p60 89s st0 n23 25301,60000,,10.0,299722,292708,F,140,X,X,55.8,563,0.0102,20.0,3,277155,6.0,4530,X,,6,X,T lag62
cl 13s st0 l 1024 77861 13/22.9 286.8us 65 76 76 79 78 79 74 77 78 79;
cu 13s st0 u 1024 74510 14/20.7 264.8us 19 29 36 50 63 69 74 74 75 75;
e20 33s st6 n0 25301,20000,,10.0,99812,99826,T,11.8,21.8,27.5,159,1887,0.221,10.0,18,0,1.02,2382,28.0,,6,21.8,T lag2
p50 72s st3 n25 25301,50000,,10.0,249877,250174,T,24.4,41.9,49.8,65.2,599,0.00952,20.0,3,0,6.0,3966,47.2,,6,41.9,T lag6
f60 7s st0 299976/s of 300000; 3.5/5.2/6.5; 25.8us
e26 38s st1 n0 25301,26000,,10.0,129840,129924,F,13.6,36.8,53.9,142,1946,0.233,10.0,20,0,1.03,2770,52.2,,6,36.8,T lag4
f40 7s st0 200189/s of 200000; 3.5/5.6/8.1; 24.4us
4caf4877, round 2: noise 6/1567
p3 25s st0 n0 25302,3000,,10.0,15037,15041,T,5.21,12.5,47.6,440,2103,0.25,10.0,12,0,1.03,1177,17.2,,3,12.5,T lag1
p20 34s st3 n0 25302,20000,,10.0,99899,102902,F,21.9,157,X,185,2003,0.278,10.0,17,1354,1.06,2674,403,,6,157,T lag4
cl 13s st0 l 1024 52817 20/23.8 321.3us 51 53 53 53 53 53 53 53 53 53;
cu 13s st0 u 1024 36749 27/47.5 478.3us 38 37 38 37 37 37 37 37 37 37;
ou 10s st1 u 4096 159737 25/46.5 129.4us;
oz 17s st0 z 1024 49624 21/32.7 197.4us;h 1024 37757 27/37.4 224.0us;
ad20665f, round 2: noise 46/5892
bu 10s st0 u 12288 513941 23/37.9 30.8us;
bz 29s st0 z 4096 238386 17/24.7 42.1us;z 6144 302235 20/33.8 32.9us;h 4096 226501 18/32.3 28.9us;h 6144 253125 24/40.1 28.0us;
ae 31s st1 u 12288 822341 15/21.5 18.1us;z 12288 794227 15/20.9 18.4us;h 12288 814191 15/20.8 18.0us;
p3 25s st0 n24 25302,3000,,10.0,15037,15039,T,7.59,10.8,13.5,113,553,0.0112,10.0,2,0,3.0,785,13.6,,3,10.8,T lag2
p20 35s st0 n25 25302,20000,,10.0,99899,99882,T,11.0,16.2,23.6,75.2,575,0.0113,10.0,3,0,6.0,2048,18.7,,6,16.2,T lag2
p40 47s st1 n25 25302,40000,,10.0,199921,199906,T,14.0,26.8,49.7,68.6,580,0.0115,10.0,3,0,6.0,3363,29.7,,6,26.8,T lag2
p60 88s st3 n22 25302,60000,,10.0,300081,299826,F,145,X,X,53.8,548,0.0104,20.0,3,215264,6.0,4569,X,,6,X,T lag22
cl 13s st15 l 1024 64440 16/27.6 309.7us 65 76 74 76 75 71 70 69 61 63;
cu 13s st3 u 1024 70808 14/22.5 270.6us 15 32 34 44 58 63 66 69 71 72;
e20 34s st12 n0 25302,20000,,10.0,99899,99900,T,12.3,23.2,30.0,159,1881,0.222,10.0,19,0,1.02,2437,30.6,,6,23.2,T lag2
p50 73s st6 n25 25302,50000,,10.0,249975,248465,F,53.6,217,X,65.4,614,0.0097,20.0,3,17726,6.0,3879,239,,6,217,T lag20
f60 7s st0 300269/s of 300000; 3.5/5.4/6.3; 25.0us
e26 38s st1 n0 25302,26000,,10.0,129899,129965,T,13.2,34.8,51.3,140,1930,0.229,10.0,35,0,1.03,2800,48.6,,6,34.8,T lag4
f40 7s st0 199964/s of 200000; 3.6/5.9/11.0; 24.6us
4caf4877, round 3: noise 19/1552
p3 25s st0 n0 25303,3000,,10.0,14979,14979,T,5.09,11.0,14.4,423,2033,0.244,10.0,15,0,1.06,1182,15.1,,3,11.0,T lag1
p20 35s st7 n0 25303,20000,,10.0,100199,112460,F,45.2,X,X,173,2167,0.345,10.0,19,31642,1.03,2914,X,,6,X,T lag11
cl 13s st0 l 1024 53073 20/23.6 314.6us 52 53 54 54 54 53 53 53 53 53;
cu 14s st1 u 1024 36735 27/48.4 475.4us 37 37 37 37 37 36 37 37 37 37;
ou 10s st7 u 4096 141203 28/53.4 138.6us;
oz 17s st1 z 1024 46718 22/40.0 221.3us;h 1024 30712 33/46.0 263.5us;
ad20665f, round 3: noise 42/5929
bu 10s st1 u 12288 487740 25/37.8 32.4us;
bz 30s st0 z 4096 216556 19/30.0 47.2us;z 6144 295894 20/34.2 34.0us;h 4096 213821 18/36.4 28.9us;h 6144 190002 31/53.8 31.8us;
ae 31s st5 u 12288 782521 16/22.9 18.9us;z 12288 800647 15/22.3 18.3us;h 12288 803360 15/20.9 18.3us;
p3 25s st0 n23 25303,3000,,10.0,14979,14978,T,7.65,12.8,14.6,132,554,0.0114,10.0,2,0,3.0,781,14.0,,3,12.8,T lag2
p20 38s st9 n25 25303,20000,,10.0,100199,100202,T,12.5,20.8,28.2,84.5,574,0.0112,10.0,3,0,6.0,2069,23.7,,6,20.8,T lag2
p40 50s st18 n25 25303,40000,,10.0,199908,200161,T,18.2,37.7,52.7,74.4,579,0.0114,10.0,3,0,6.0,3266,42.0,,6,37.7,T lag3
p60 83s st0 n21 25303,60000,,10.0,299905,294151,F,89.3,X,X,56.4,607,0.00987,20.0,3,123279,6.0,4419,X,,6,X,T lag89
cl 13s st0 l 1024 80446 13/21.0 278.8us 65 78 76 80 80 81 80 81 80 80;
cu 13s st0 u 1024 77357 13/20.6 260.1us 17 28 40 51 66 73 76 76 78 78;
e20 34s st0 n0 25303,20000,,10.0,100199,100218,T,10.4,19.3,24.6,147,1896,0.221,10.0,15,0,1.02,2490,25.2,,6,19.3,T lag2
p50 71s st1 n25 25303,50000,,10.0,249880,249989,T,19.6,35.6,43.1,65.0,594,0.00966,20.0,3,0,6.0,4014,39.3,,6,35.6,T lag5
f60 7s st0 299354/s of 300000; 3.5/5.5/10.0; 24.1us
e26 38s st4 n0 25303,26000,,10.0,129991,130082,F,14.0,55.2,91.1,140,1974,0.235,10.0,32,0,1.02,2782,70.8,,6,55.2,T lag13
f40 7s st0 200209/s of 200000; 3.5/5.5/6.3; 23.6us
```

On the second machine:

```text
9bb33376, round 1: noise 12/2433
kill 61s st9 25311,30000,,17.0,150019,149986,F,24.6,X,X,70.5,417,0.0112,8.0,3,179616,4.57,2941,X,,6,X,T lag2
  p99/s X 402 37 32 29 33 31 30 32 32 31 29 X X X X X X X 32 36 33 34 33 32
  147346 objects; affected 29316; moved in 824 ms; NOT RECOVERED; p99 before 32.5, after_return 1344.5; SECOND STALL
p55 75s st1 n25 25311,55000,,10.0,275131,281145,F,118,X,X,58.9,584,0.00969,20.0,3,233679,6.0,4145,X,,6,X,T lag29
plain 28s st0 n24 25311,10000,,10.0,49935,49928,T,8.81,15.0,16.6,82.1,564,0.0111,10.0,3,0,3.0,1776,16.5,,3,15.0,T lag2
tls 29s st0 n24 25311,10000,,10.0,49935,49934,T,8.82,15.1,16.8,79.7,561,0.0112,10.0,3,0,3.0,1865,16.0,,3,15.1,T lag2
boss 34s st0 n25 25311,20000,30000,10.0,128090,128019,T,19.8,27.9,34.4,72.4,551,0.00921,8.0,3,0,6.0,1965,35.4,,6,27.9,T lag2
  p99/s 81 27 27 25 25 26 25 27 27 29 28 28 26 29 29 28 26 25; participants 19.7/27.1; bystanders 19.8/28.6
f50 7s st0 250334/s of 250000; 3.5/5.3/6.1; 25.8us
9bb33376, round 2: noise 18/2228
kill 53s st0 25312,30000,,17.0,150029,150015,F,21.3,X,X,65.0,422,0.0111,8.0,3,119585,4.57,2982,X,,6,X,T lag2
  p99/s 242 31 31 29 29 30 29 28 30 28 27 28 X X X X 1007 34 29 31 31 29 27 31 28
  148129 objects; affected 29277; moved in 829 ms; NOT RECOVERED; p99 before 29.0, after_return 30.0; no second stall
p55 72s st6 n25 25312,55000,,10.0,274866,277735,F,44.8,X,X,60.6,604,0.00976,20.0,3,62084,6.0,4265,X,,6,X,T lag143
plain 28s st0 n24 25312,10000,,10.0,50026,50034,T,8.21,13.8,15.8,70.8,564,0.0115,10.0,2,0,3.0,1742,14.7,,3,13.8,T lag2
tls 29s st0 n24 25312,10000,,10.0,50026,50016,T,9.49,15.3,16.7,85.3,567,0.0113,10.0,3,0,3.0,1865,16.9,,3,15.3,T lag2
boss 35s st0 n25 25312,20000,30000,10.0,127979,127964,T,18.7,26.9,33.2,67.1,550,0.00912,8.0,3,0,6.0,2031,34.2,,6,26.9,T lag2
  p99/s 86 27 26 25 26 24 25 25 28 27 24 27 27 29 26 26 26 24; participants 18.7/26.0; bystanders 18.7/27.6
f50 7s st10 249821/s of 250000; 5.2/16.9/22.0; 28.2us
9bb33376, round 3: noise 20/2278
kill 53s st2 25313,30000,,17.0,149978,150044,F,22.5,X,X,69.1,420,0.0111,8.0,3,152916,4.56,2946,X,,6,X,T lag2
  p99/s 146 29 28 28 32 35 30 30 30 33 30 28 X X X X X X 70 34 32 33 30 29 31
  147855 objects; affected 29338; moved in 1009 ms; NOT RECOVERED; p99 before 32.0, after_return 288.3; SECOND STALL
p55 75s st15 n25 25313,55000,,10.0,275071,271729,F,135,X,X,59.4,570,0.00993,20.0,3,257975,6.0,4169,X,,6,X,T lag77
plain 29s st0 n24 25313,10000,,10.0,49935,49933,T,8.76,15.1,16.7,79.9,563,0.011,10.0,3,0,3.0,1762,16.7,,3,15.1,T lag2
tls 29s st0 n24 25313,10000,,10.0,49935,49934,T,9.7,15.5,18.7,85.5,562,0.0111,10.0,3,0,3.0,1771,17.7,,3,15.5,T lag2
boss 35s st1 n25 25313,20000,30000,10.0,127984,127903,T,19.9,30.0,39.5,76.0,551,0.00899,8.0,3,0,6.0,2007,36.9,,6,30.0,T lag2
  p99/s 86 29 28 27 27 27 26 27 27 29 27 26 28 39 30 28 29 29; participants 19.9/29.1; bystanders 19.9/30.6
f50 7s st0 250193/s of 250000; 3.3/5.1/5.8; 25.1us
9bb33376, sixteen in flight: noise 8/1541. There was no time for Aeron Cluster's third run
b16 23s st0 u 768 479541 25/40.4 13.6us;z 768 294069 22/116.7 11.6us;h 768 310736 38/74.2 10.6us;
a16 32s st2 u 768 3294602 3/9.4 3.0us;z 768 3471274 3/7.2 3.0us;h 768 3390885 3/8.2 3.2us;
b16 23s st0 u 768 500176 24/39.5 13.3us;z 768 335306 21/97.6 10.2us;h 768 321760 37/67.6 11.3us;
a16 33s st4 u 768 3564634 3/7.3 3.1us;z 768 3366117 3/9.0 3.1us;h 768 3441941 3/8.7 3.1us;
b16 23s st0 u 768 507808 24/36.9 12.8us;z 768 359488 20/86.0 9.6us;h 768 285440 41/78.4 12.6us;
```

Then `bench/features.sh --seconds 1`, with a noise of 1/825. For Rust and for TypeScript: operations a second, p50, p99, and µs at the nodes and at the client.

```text
object-100B|53884 5 8 42 13|19062 12 26 90 56
object-10KB|45848 6 9 100 18|18331 13 33 90 58
object-1MiB|4162 19 337 2341 41|2948 11 543 1867 134
others-10KB|44174 6 9 66 17|22084 12 22 83 48
others-1MiB|1556 53 835 2965 46|1518 57 787 2686 146
list-5000|23477 12 16 794 18|16965 15 32 753 62
rewrite-10KB|29109 9 13 133 16|19736 12 30 139 54
rewrite-1MiB|244 450 2902 20058 234|254 519 2830 13514 841
swap-200KB|805 143 1978 5658 405|490 654 841 3037 1821
id|30229 8 13 306 18|17954 14 30 474 59
timer-reset|48250 5 8 44 12|27217 9 19 64 39
timers-1|4637 56 59 191 28|4709 54 59 221 92
timers-100|2140 140 188 1859 42|1511 173 207 1747 181
map-50|43935 6 9 53 18|23004 10 27 75 46
map-100000|18275 13 27 194 21|22628 10 26 100 47
sorted-50|51098 5 8 40 13|23999 10 25 64 44
sorted-100000|22081 9 25 150 16|24184 10 23 67 44
queue-100B|43014 6 10 52 18|22940 10 28 76 46
queue-60KB|5685 43 69 734 25|3935 42 127 765 102
channel-100B|4604 56 61 263 37|4882 52 59 266 130
channel-16KB|4659 55 64 491 47|4644 55 66 529 174
channel-all|2451 110 154 374 300|942 292 324 1429 1159
watch-100B|4653 55 59 185 34|4804 53 63 210 108
watch-200KB|3025 87 147 1116 148|1041 258 523 3081 1164
watch-all|4770 55 60 139 34|4997 53 70 205 117
login|5767 47 56 1085 169|1440 185 228 1471 926
login-hooks|4337 61 70 1282 228|1730 147 219 1401 823
```
