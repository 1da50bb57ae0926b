# B3945. `REFRESH TABLE` was refused without need

- **Found by** a model's test of 2fc72f49. Only its title survived, so the cases were found anew.
- **How it showed.** A column became a `BIGINT`, and any `SUM` in the table's text stopped the refresh. A new column stopped it if the text had a `*` anywhere, as that of every `DELETE` has.
- **Cause.** The check compared words.
- **Fix.** If the words raise a doubt, the planner reads the definition under both schemas and compares the trees (`sql/src/meaning.rs`).
- **Tests.** `refreshed_tables::a_refresh_is_not_refused_for_a_change_that_cannot_show` and `meaning::tests::only_a_change_that_can_show_is_one`.
