# `erased-name-returns-in-a-cut`: a late checkpoint put an erased account's name back into a following backup

Found by reading, while checking that an erased account is gone within `--keep`. No release had it.

## Cause

A cut lists the keys that have gone. Those came from the log, and from each checkpoint since the last cut. A quiet cell may take days to reach its next checkpoint, which then has every key that was deleted meanwhile.
So `customer/annabel` was listed again, in a cut that stayed for all of `--keep` from then. Only keys came back, and no values.

## Fix

A node notes the entry of each key's last change, and a cut takes only those since the cut before.

## Test

`an_erased_account_leaves_the_folder_by_folding_and_no_late_checkpoint_brings_its_name_back` searches every frame of every file, before and after a first checkpoint. It has not been run without the fix.
