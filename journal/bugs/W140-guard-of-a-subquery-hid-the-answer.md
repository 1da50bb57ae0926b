# W140. Under the policy, the guard of a subquery hid the whole answer

**How it showed.** `SELECT COUNT(*), AVG(COALESCE(x, (SELECT SUM(x) / COUNT(*) ...)))` had both cells masked if one patient's `x` was NULL. With `GROUP BY`, it had no
rows.

**Cause.** Since W73, a subquery that can fail is semi-joined with the rows that read it. The policy took those few rows for patients behind its value.

**Fix.** The columns of that copy are marked, and the policy passes over such a join (`Rel::is_guard`). No value depends on it.

**Test.** `the_guard_of_a_subquery_hides_nothing` in `judge/tests/policy/approved.rs`.

**Cost.** None.
