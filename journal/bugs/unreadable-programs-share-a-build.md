# `unreadable-programs-share-a-build`: programs that could not read their own files counted as one build

A lead of an AI model that tested the system and had not written it, by reading.

## How it showed

All such programs had the build `00000000`. So a rollout between two of them would not count as one, and each would honour the other's permits to watch. It was shown only by the test.

## Cause

A build is known by a hash of its file, and zero stood in for that.

## Fix

Such a program hashes its code and constants where they are loaded (`node/src/program.rs`). Outside Linux it draws a number.
A random number everywhere was considered, and so was the file's date. Either would make one build look like several, and the first would forget the calls that killed the last process.

## What it cost

Two `unsafe` blocks. A program that can read its file has the hash that it had.

## Tests

`programs_that_cannot_read_their_files_have_one_hash_only_if_they_are_the_same` fails without the fix.

## Attempts to break it

An AI model that had not written the fix ran three nodes as a user who could execute their programs and not read them. Two copies of one program had the same build, a slightly different program had another, and a restart changed neither. Nothing broke in that one run.
