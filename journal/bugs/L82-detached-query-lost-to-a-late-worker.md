# L82. A detached query was lost if a small worker came back before the large one

- **How it showed.** By reading: after a restart the job was "too large", which was stored as the query's end.
- **Cause.** A new coordinator knows only the workers that it has met (X83).
- **Fix.** For a job that has been open before, that is a passing failure, and is tried again for 15 minutes.
- **Test.** `a_job_that_is_resumed_before_its_large_worker_is_back_is_not_refused_for_good`. It opens the job directly, and has no ticket.
- **Cost.** None.
