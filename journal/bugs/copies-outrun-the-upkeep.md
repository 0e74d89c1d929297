# `copies-outrun-the-upkeep`: a cell's record of read copies grew while it granted over 1,280 a second

**Fixed.** An AI model that tested the system suspected it from the code.

## How it showed

Only in a test. A cell granted copies of 4,000 new objects a second, each to last 250 ms. After 5 s it had 14,048 on record, of which 1,000 were not yet due. The record is in every replica's memory, and in every checkpoint.

## Cause

Old copies are called in by a sweep that looked at 32 keys, forty times a second, however many were granted.

## Fix

A sweep looks at two keys for each copy that has been granted since the last, if that is more. It no longer reads an object from disk only to call in its copies.

## What it cost

A cell that grants many copies sends as many revocations, which it used to leave for later.

## Test

`copies_are_called_in_as_fast_as_they_are_granted` failed before the fix.
