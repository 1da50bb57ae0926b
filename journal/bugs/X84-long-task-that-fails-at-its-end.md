# X84. A long task that failed only at its end used all its 32 tries

- **How it showed.** A task of over 15 s whose last write always failed counted as progress each time, so its job ended with exit 3 only after 32 tries.
- **Cause.** Each move of a long task began the 80 s anew. Not to count the moves would give a task up in the try that follows an outage (X15).
- **Fix.** The time of a task's tries that this party has failed itself is added up. From the sixth on it counts as time without progress. That is judged only when a try
  has failed, so none is cut short.
- **Test.** `a_long_task_that_fails_only_at_its_end_is_given_up_between_two_tries`.
- **Cost.** A job ends with exit 3 after six such tries that took 80 s together, where a seventh might have passed. A detached one with checkpoints has 15 minutes.
