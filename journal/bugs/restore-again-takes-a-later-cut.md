# `restore-again-takes-a-later-cut`: a restore from a folder that was being followed could not be run again

Found on real nodes by an AI model that had not written following backups. No release had it.

## How it showed

The manual says to run a failed restore again. Without `--at`, the second run took the folder's last cut, which was a later one by then. The cluster refused that as part of another backup.

## Fix

Without `--at`, `restore` asks the cluster which backup it has begun to load, and takes that cut if the folder has it.

## Test

`a_restore_that_is_run_again_goes_on_with_its_own_cut_though_the_folder_has_later_ones`. Its first restore has finished, so the second must say that this very backup has been restored.
