# `quota-refuses-the-answer`: a paid purchase was stuck at its account's quota

**Fixed.** It was found by an AI model that tested the system and had not written it.

## How it showed

An account had 99,999 timers. Its purchase was paid, and the task that took the answer set two timers. That was stuck as `over_quota`, though the manual says that a quota never refuses such a task.

## Cause

[The earlier fix](quota-drops-the-answer.md) lifted the quota for the runtime's own step, which stores the answer, and not for the game's task after it.

## Fix

That task is counted and never refused, like a hook.

## What it cost

A game in which each answer makes two further calls is no longer stopped by the quota. A player cannot begin such a chain once the account is over it.

## Tests

`an_answer_is_taken_though_its_task_sets_more_timers_than_the_quota_allows`, on a real node.
