# `line-end-makes-another-zone`: a carriage return in `UNZONED_ZONE` put two voters into one zone

Found by a model that had not written the code.

## How it showed

One of four nodes got its zone from a file with Windows line ends. The planner took `"a\r"` for a fourth zone. When zone `a` went down, two of the four cells lost their majority.

## Cause

Only `--name` had its characters checked. The same slip made another data folder, cluster, game or audience.

## Fix

A node refuses any setting that has a control character, or white space at either end, and names it. The check goes through the settings as they are serialized, so it covers those to come.
A world or a backup whose game's name has such an end still opens, since names of games are compared without it. Zones that differ in case are still different zones.

## What it cost

A list such as `--had-indexes 'a, b'` must now be written without the space.

## Test

`a_line_end_or_a_stray_space_in_any_setting_is_refused_by_its_name` failed with the check taken out.
