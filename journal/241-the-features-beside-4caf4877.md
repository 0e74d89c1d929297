# What `peak` leaves out, beside 4caf4877

Packing gives one cell the work of many, so any limit for each cell is now a limit for the world. We ran [the cases](159-what-peak-leaves-out.md) again to find such limits.

## The runs

4caf4877 and 65f704e7 in turn, three times, with `--players 64 --warm-up 1.5 --seconds 1.5`. Three nodes and the client shared **one core of a crowded machine,** without LTO, with their data in memory.
Runs differ by a factor of two, so these show only large gaps. All are µs of CPU for an operation.

| case | nodes, from Rust: old | new | nodes, from TypeScript: old | new | the Rust client | the TypeScript client |
|---|---|---|---|---|---|---|
| `object-100B` | 124, 154, 92 | 32, 54, 44 | 209, 155, 90 | 46, 45, 73 | 12, 18, 15 | 28, 30, 48 |
| `object-10KB` | 92, 81, 79 | 53, 81, 36 | 88, 266, 94 | 68, 53, 81 | 16, 24, 12 | 42, 33, 50 |
| `object-1MiB` | 2715, 437, 549 | 754, 673, 521 | 1655, 899, 1767 | 1810, 785, 719 | 38, 38, 27 | 339, 149, 209 |
| `others-10KB` | 316, 276, 148 | 59, 55, 37 | 785, 286, 180 | 61, 61, 55 | 18, 17, 13 | 39, 39, 36 |
| `others-1MiB` | 681, 1046, 664 | 549, 1032, 1501 | 1372, 870, 950 | 2774, 523, 2487 | 25, 25, 59 | 330, 101, 265 |
| `list-5000` | 1321, 835, 900 | 3110, 1918, 2591 | 2037, 1106, 2179 | 2478, 2278, 1610 | 114, 49, 83 | 431, 317, 225 |
| `rewrite-10KB` | 236, 353, 276 | 163, 189, 230 | 296, 373, 383 | 181, 248, 228 | 26, 15, 27 | 80, 88, 70 |
| `rewrite-1MiB` | 18562, 16616, 18925 | 15487, 12512, 19918 | 12879, 20504, 21360 | 10049, 10046, 26814 | 243, 205, 325 | 911, 768, 1571 |
| `id` | 241, 183, 228 | 189, 121, 221 | 383, 226, 166 | 240, 211, 142 | 24, 15, 28 | 81, 65, 44 |
| `timer-reset` | 132, 60, 85 | 81, 52, 55 | 141, 190, 72 | 74, 70, 74 | 23, 15, 14 | 39, 40, 42 |
| `timers-1` | 545, 494, 396 | 284, 262, 276 | 610, 558, 416 | 492, 304, 392 | 44, 33, 39 | 209, 130, 157 |
| `timers-100` | 2982, 1843, 2058 | 2393, 1703, 1118 | 2713, 1618, 2110 | 1967, 1366, 2173 | 90, 81, 37 | 350, 234, 386 |
| `map-50` | 60, 75, 69 | 62, 71, 30 | 177, 94, 128 | 62, 91, 61 | 19, 22, 10 | 37, 52, 42 |
| `map-100000` | 80, 92, 100 | 59, 61, 68 | 108, 169, 121 | 102, 69, 107 | 16, 16, 19 | 58, 39, 57 |
| `sorted-50` | 85, 46, 47 | 44, 37, 57 | 240, 85, 68 | 88, 58, 74 | 14, 13, 19 | 57, 37, 49 |
| `sorted-100000` | 88, 64, 47 | 63, 53, 71 | 79, 141, 111 | 106, 78, 88 | 17, 14, 20 | 57, 42, 48 |
| `channel-100B` | 322, 315, 296 | 385, 306, 335 | 511, 416, 386 | 356, 372, 264 | 61, 44, 39 | 160, 162, 127 |
| `channel-16KB` | 627, 755, 641 | 524, 659, 736 | 560, 563, 1216 | 461, 486, 653 | 61, 56, 64 | 194, 178, 202 |
| `channel-all` | 350, 318, 267 | 274, 254, 279 | 542, 303, 920 | 257, 345, 267 | 120, 109, 122 | 232, 290, 246 |
| `watch-100B` | 426, 361, 317 | 206, 279, 284 | 397, 425, 329 | 267, 344, 273 | 39, 50, 50 | 150, 155, 130 |
| `watch-200KB` | 814, 748, 571 | 1051, 1073, 912 | 1937, 2054, 1948 | 2122, 1979, 2013 | 250, 265, 230 | 1427, 1220, 1233 |
| `watch-all` | 193, 210, 206 | 222, 223, 212 | 268, 322, 257 | 262, 217, 184 | 45, 39, 44 | 155, 117, 104 |
| `login` | 537, 617, 608 | 637, 1030, 791 | 1068, 1361, 1327 | 1112, 1305, 992 | 197, 279, 243 | 1097, 1163, 1076 |
| `login-hooks` | 793, 1409, 992 | 637, 537, 821 | 1571, 1809, 3232 | 894, 1114, 1133 | 184, 157, 234 | 1089, 1129, 1244 |

## What they showed

**Large views had got slower.** A cell made a pass every 10 ms, with at most 1 MiB, and a gateway's window opened only at the next. That is 100 MB/s, which each of several cells used to have.
A cell that is behind now makes its next pass after 2 ms, as long as that takes at most a quarter of its thread. Larger passes would have kept tasks waiting longer, and were not tried.

| `watch-200KB`, 256 players, eight crowded cores, in turn | views a second |
|---|---|
| 4caf4877 | 1,444, 1,394, 1,361 |
| 65f704e7 | 1,040, 1,019, 1,065 |
| with sooner passes, in a debug build that had other changes too | 2,077, 2,163, 2,250 |

**Slow tasks take longer to settle.** We blamed `list-5000` on serde's read-back, whose wrapper stood out in a profile. Slimming it gained only a tenth with LTO: 19.1 and 20.7 µs for 256 structs, against 22.0 and 22.7.
Most of the gap was the start. The new world packs first, and then takes about 8 s to spread, where the old one settled in 4. After 13 s the two cost 1,050 and 832 µs on one core, and 1,051 and 1,218 on four.

**Two cases measured nothing,** and are left out above. `swap-200KB` always stored the same text, which 4caf4877 did not log at all, so it looked two to seven times cheaper. `queue-60KB` popped in the task that had pushed. Both are mended, and have not been timed since.

Still the dearest: an object of 1 MiB that is replaced, and a large view in TypeScript. There, turning 200 KB into a string and parsing it take 510 µs in Node itself.
