# A player's text was replayed as a write of the log

Found by an AI model that tested the system and had not written it.

## How it showed

A player stored text that repeated 26 bytes which were also a valid write of one file of the log. The nodes were killed while that file was being written. Two of three then logged `the log has no seal`, and set all their data aside.
With another text they aborted at every start.

## Cause

`raft-engine` wrote over old files, so old entries lay just past the log's end. It replays whatever has a CRC that fits the file's number, and a player can compute that.

## Fix

- Files are no longer written over.
- A start walks the newest file before the engine does (`store/src/log/survey.rs`). Each write must end in a seal that has the store's secret id, and a higher number than the last. The engine is told that the file ends before the first that does not.
  Every earlier release sealed its writes, so this protects their logs too. The id is taken from the file before, which is complete.
- The author of the fix found a second way by reading. If a power cut tears a write's header, the header places the items among the entries, and a player can arrange for the CRC to fit. The lost sector reads as zeros, which no real write has after its header, so the walk stops there too.

The other files were read for the same mistake. Records of objects are found by their places in a manifest, and their checksums cover a random id.

## What we considered

| option | why not |
|---|---|
| Only stop recycling | The first start after the upgrade would still replay the old tail |
| Mask each file with a secret | It does nothing for old logs, nor for a torn header, whose entries unmask as they should |

## What it cost

The log always writes to new files. [An earlier measurement](../14-one-log-and-one-tree.md) had such a sync at 360 µs against 260, before zeros were written ahead. We did not measure it again. A start reads the newest file twice.

## What remains

The rule for torn headers relies on a file system that shows zeros, and not a deleted file's blocks, where a write was lost. For the same reason it does not cover a header that a power cut tore under 298533c1, in a recycled file.

## Tests

The four tests of `store/tests/lookalikes.rs` each failed before.

The script that showed it can no longer find its moment, since no old text lies past the end: it gave up after 1,214 tries. So we had 298533c1 write the folders and be killed at such a moment. Started again with 298533c1, two nodes set their data aside. In a second run, started with the fix, all were ready and had their data.

## Attempts to break it

An AI model that had not written the fix reports this.

A tester upgraded three-node clusters of 298533c1 and of 4caf4877, and a lone node of 298533c1, once each, by killing every node under load, and then killed the new build under load too and removed its notes. After 97,174 acknowledged payments every balance was exact, and no store was set aside. This tried the new walk of the log on real old and new tails; no crafted text or torn write was tried.

Another AI model that had not written the fix tried again later. It killed a lone node at each call that changes a file during its first start on a folder of 298533c1, 230 times in all, and every next start had all the data. Under load it tore 176 writes of the new build by sectors, headers among them, and killed it at 77 other calls; it also opened 59 logs that had been torn or killed under 298533c1. After 235,409 acknowledged tasks nothing was wrong, nor in three upgrades of three nodes with ten power cuts each. No crafted text was tried.
