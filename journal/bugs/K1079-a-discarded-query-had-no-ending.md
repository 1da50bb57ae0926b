# K1079. A discarded query had no ending

**How it showed.** A detached query that was discarded while it ran stayed "asked" in the audit log.

**Cause.** Only its own task recorded its end, and a discard or an expiry drops that.

**Fix.** Whoever stops the task records that the query was abandoned.

**Test.** `a_query_that_is_discarded_while_it_runs_has_an_ending_and_does_not_come_back`.
