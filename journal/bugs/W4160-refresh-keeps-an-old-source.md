# W4160. `REFRESH TABLE` kept the old definition of a table's source

- **Found by** a model that followed the manual.
- **How it showed.** After an edit of a cohort, a refreshed table of its women had 12,361 rows, where the new cohort had 10,416.
- **Cause.** A table's text has copies of its sources, and a refresh ran that text.
- **Fix.** A refresh replaces the copies, and is refused where the old one may be meant ([the design](../saved-tables-in-time.md)).
- **Tests.** `refreshed_tables::a_refresh_reads_the_present_tables_and_views`, `a_refresh_is_refused_if_the_present_sources_may_not_be_meant` and `a_refresh_after_a_withdrawal_takes_no_other_source_unasked`.
