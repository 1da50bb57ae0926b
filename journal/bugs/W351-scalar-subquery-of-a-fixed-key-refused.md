# W351. A scalar subquery was refused though its key was fixed

**How it showed.** In self-service with suppression, `(SELECT n FROM by_exposure WHERE exposed)` was refused. So were a key that `IS NULL`, and one of two labels. The advice, to add `LIMIT 1`, led to another refusal.

**Cause.** [S301](S301-error-of-a-masked-cell.md) took only `key = constant` for fixed, and the normal form of these filters is another.

**Fix.** A key is also fixed by a filter that has it true, false or NULL, or picks one of its labels (`ways_to_fix` in `policy/src/self_service/mod.rs`).

**Test.** `a_scalar_subquery_of_groups_is_answered_if_all_its_keys_are_fixed` in `judge/tests/policy/channels.rs`.

**Cost.** None. S301 still refuses a subquery that only the data keeps to one row, such as a subtotal of a `ROLLUP`. A `LEFT JOIN` does the same work.
