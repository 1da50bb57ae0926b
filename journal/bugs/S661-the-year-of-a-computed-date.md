# S661. In self-service, the year of a computed date passed for a plain value

**How it showed.** `SUM(EXTRACT(YEAR FROM DATE '2000-01-01' + (birth_year - 1901)) - 1999)` gave 39 of 40 (P55). Its term is zero for one patient, and one for all others.

**Cause.** The allow-list of [S400](S400-other-ways-to-leave-out-a-few.md) took the year of any plain date for plain. Of a date that the query has shifted, that is a rounded quotient.

**Fix.** Only the year of a stored date is plain (`gaps` in `policy/src/lineage.rs`).

**Test.** `nor_does_the_year_of_a_computed_date` in `judge/tests/policy/self_service.rs`.

**Cost.** That of S400, for such a year.
