# A new `recover` called a healthy cluster of the last release lost

Found by an AI model that tested the system and had not written it.

## How it showed

The new program was run on three ready nodes of 298533c1. `backup`, `list` and `export` said that a cell had no leader. `recover` said that no replica was left, and advised a restore.

## Cause

The commands checked the world's format, which they could read, and not the nodes' wire. A reply that they could not decode counted as silence.

## Fix

A node says which wire it speaks, and for an older one its map does. Every command that questions replicas refuses a node that has no version in common with it.
A node of the cluster that cannot be understood, or does not understand, counts as there and unable to answer, so `recover` stops.

`status`, `top`, `inspect` and `record` were tried on an idle cluster of 298533c1, and were right as they are.

## What it cost

`stuck` happened to work on such nodes, and now needs the old program too.

## Tests

`commands_that_question_replicas_refuse_a_node_of_another_wire_version` and `a_node_whose_replies_make_no_sense_is_not_taken_for_lost` failed before the fix. The case that first showed it now passes.

## Attempts to break it

An AI model that had not written the fix tried. It refused rightly in 18 runs of 18: six commands on a cluster of 298533c1 that was given by one address, had two nodes and etcd down, or had one new node refused. With only an upgraded node's address, and two old nodes running, `recover --lost` named both as answering and changed nothing. There `backup` gave the same warning, but still ended by saying that a cell had no leader or was out of reach, and `list` and a plain `recover` had not ended after 12 s.
