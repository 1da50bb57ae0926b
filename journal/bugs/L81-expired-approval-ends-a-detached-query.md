# L81. An approval that expired before a restart ended its detached query

- **How it showed.** `fetch` gave exit 2 for good, "it has expired", though the query would have run to its end without the restart.
- **Cause.** A resumed query was checked like a new one, by the time of the restart.
- **Fix.** A query that was admitted is not checked for expiry again. A withdrawn study or a steward who has left still ends it.
- **Test.** `a_detached_query_outlasts_its_approval_and_a_restart`.
- **Cost.** None.
