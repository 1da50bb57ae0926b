# W2402. The console followed people who had died before day 0

**Found by** a model's review of studies.

**How it showed.** They added a full year at risk each, so rates were too low.

**Cause.** Outcomes and censoring events were sought only from day 0 on. The reference in R made the same mistake.

**Fix.** A final event counts whenever it is. Every date of a table that is not kept by date is final. For other tables and for cohorts the form has a box, which is ticked for OMOP's `death`.

**Test.** `the_table_follows_the_manual`.
