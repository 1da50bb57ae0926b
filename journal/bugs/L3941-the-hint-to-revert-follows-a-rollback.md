# L3941. The hint to `REVERT TABLE` followed a `DROP` that was rolled back

- **Found by** a model's test of 2fc72f49.
- **How it showed.** `BEGIN; DROP TABLE t; CREATE TABLE t (at TIMESTAMPTZ)` failed with the hint. The rollback had left `t` in place, so following the hint removed its last `INSERT`.
- **Cause.** The hint looked at the session's draft, which the same error then discarded.
- **Fix.** The hint is given only if the drop is committed, and the name is vacant both with and without the draft (`proxy/src/tables/dropped.rs`).
- **Test.** `dropped_tables::revert_is_advised_only_after_a_drop_that_stands`.
