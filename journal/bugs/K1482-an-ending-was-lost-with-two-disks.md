# K1482 (open). The audit lost that a query was answered

**How it shows.** Once, with `scripts/promises/run --corrections` under the default policy, seed 14822 (P62). The query is in the logs, but not as answered.

**Cause.** One party had not noted the query's ending when it was restarted, and the other two then lost their disks together. Why it had not is unknown.

**Test.** None yet.
