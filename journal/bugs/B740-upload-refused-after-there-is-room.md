# B740. An upload was refused after a full disk had room again

**How it showed.** A store was full for 50 minutes while a withdrawal waited. An upload 25 s after there was room again got exit 3, "a merge has made no progress". Four minutes are enough.

**Cause.** The scheduler's wait before the next try of the merge's tasks had grown, up to 120 s. And a new call was told of the lack of progress at once, because the *oldest* pending change had waited 30 s.

**Fix.** The tasks of a check or a merge wait at most 15 s. A call is told of a lack of progress only once it has itself waited 30 s, and of a merge that was given up only if that was after it began.
The long waits had also been what made a party notice a job that it had opened again. Now the waits between tries count for that, from the third try on.

**Test.** `a_merge_goes_on_soon_after_its_failures_have_ended_however_long_they_lasted`, `a_new_call_is_not_failed_by_what_an_earlier_one_has_waited_for`,
`a_task_that_fails_at_long_intervals_is_noticed_until_it_gets_on`.

**Cost.** A merge that keeps failing is tried up to about twice as often. Each party counts the tries and the guesses at a proof as before, against the same limits.
A call behind a merge that is stuck gets its exit 3 after 45 s, where it took 15, unless the store is known to refuse writes. The 30 s are those of one connection, but see [B820](B820-a-call-that-reconnects-waited-without-end.md).
A change whose merge was given up for good still stands as failed for 20 s, also for a call that repeats it.

**Tried again** with this fix: after 50 minutes of a full disk, an upload 25 s after there was room went through.
