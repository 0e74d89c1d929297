# `sizes-are-rounded-beside-a-file`: `--memory 1075MiB` gave 1,024 MiB

Found by an AI model that tested the system and had not written it.

## How it showed

With any `--config` file, each size from a flag or a variable was rounded, by up to 5%.

## Cause

To merge them with the file, the flags were written as TOML and read again. A size is written for people, with one decimal.

## Fix

The file is read over the defaults, and the parser of flags then sets those that were given. Nothing that a user gives is written out.

## What it cost

Nothing.

## Test

`a_flag_is_exact_beside_a_file` fails without the fix.

## Attempts to break it

An AI model that had not written the fix ran the finder's case again, which passed. It then gave nine settings, among them sizes, lists and switches, by file, variable and flag in all seven combinations, with `--config` before or after the flags. In all 63 starts the node acted as it does when the winning value is a flag by itself. For `--insecure-ports` that shows only that the node starts.
