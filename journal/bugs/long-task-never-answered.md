# long-task-never-answered: TypeScript and C# started a long task afresh for ever

## How it showed

An AI model that tested the system and had not written it found this. With nodes 25 ms apart, a task that found 1,000 objects one by one had no answer in 150 s.

## Cause

Both clients left a node that had answered no task for 10 to 20 s, and that time never grew. A resume starts the task afresh. [never-answered](never-answered.md) wrongly says that TypeScript had no such limit.

## Fix

Each such departure doubles the time, until an answer comes.

The opposite mistake was beside it. The allowance for a slow link was taken back only by a reply, so a session that got only pushes waited twice as long after each dead connection, for good. With no task out, a push now takes it back too.

## What it cost

A task is still started afresh until the time suffices, so it may take about three times as long as it needs.

## Tests

The shared transcripts `a long task is given twice as long after each resume, which starts it afresh` and `a session that only gets pushes does not get slower with each dead connection` failed in both. The first case now commits after two resumes: in 99 s in TypeScript, 100 s in C# and 87 s in Rust.

## Attempts to break it

An AI model that had not written the fix tried. It sent two long tasks in a row from each client, of 400 or 700 objects, with pushes coming, short-lived tasks expiring behind them and a node killed. All twelve committed once and in order: the longer pairs after 76 s in Rust, 128 s in C# and 144 s in TypeScript. Six more with 5 s to live were `expired` at the first resume, and never ran.
