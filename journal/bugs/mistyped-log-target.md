# `mistyped-log-target`: `--log unzoned_cells=debug` is taken, and logs nothing

**Fixed,** for targets that begin with `unzoned`.

`tracing` learns of a target only when its line is first reached. A list of our crates would have to be kept in step, and would know neither modules nor a game's crates.
But every target is a constant in the program, so the node looks for the text in its own file, and refuses a target that is not there.

A target matches all that begin with it. So `unzoned_cel`, which was first taken for an example of this bug, logs just what `unzoned_cell` does, and passes.
So does a module that logs nothing, if the program has its name for another reason. Other targets are not checked, since one filter may serve programs with different libraries.

The test is `a_mistyped_target_of_the_log_is_refused`.
