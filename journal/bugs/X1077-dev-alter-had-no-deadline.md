# X1077. `dev alter` had no deadline

**How it showed.** It waited 142 s for a killed coordinator whose lock another process held.

**Cause.** Three of its waits had no end: for that lock, for another `alter`, and for parties that are ready and do nothing.

**Fix.** A killed coordinator has 30 s. Two minutes without a merge that gets on end the call with exit 3 and the cause. `--wait-seconds` bounds the whole call.

**Test.** `parties_that_are_only_ready_are_not_at_work`, `a_change_that_cannot_begin_is_not_waited_for_without_end`.
