# X2419. `STRING_AGG` of a vocabulary's text panicked the planner

**Found by** a model's reviews of OMOP and of the planner.

**How it showed.** A pathway of drug names exited 2 with "a fault in Trefoil".

**Cause.** A scan's table was sought among the secret tables only.

**Fix.** It is sought among all tables, also for `CHAR` columns.

**Test.** `the_sample_loads_as_it_is_and_gives_postgresqls_answers`.
