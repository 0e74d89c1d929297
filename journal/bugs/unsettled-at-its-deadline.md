# unsettled-at-its-deadline: a task that never settles could be called `unavailable`

**Fixed.** If its deadline passed between its hundredth futile attempt and the next, the handler was not blamed, for it seemed to have been already.
`a_task_that_never_settles_is_named_as_the_cause_however_slow_its_attempts_are` failed after a change of timing, and passes with that condition taken out.
