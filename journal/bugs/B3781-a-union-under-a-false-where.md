# B3781 (open in part). A failing constant in a `UNION ALL` was raised under a false `WHERE`

- **Found by** a model's test of the fix of B3731.
- **How it showed.** `1 / 0` in one branch, beside a `SMALLINT` in the other, gave an error where PostgreSQL answers.
- **Cause.** Every `UNION ALL` counted as planned before the `WHERE`. In 1,368 queries, PostgreSQL 15 planned a branch so early only if all branches had the same types, and that branch had no `WHERE`, join, grouping or limit.
- **Fix.** The union notes for each branch when it is planned (`sql/src/convert/sets.rs`). One that is sorted, limited or materialized keeps all its outputs.
- **Left.** `VARCHAR` and `TEXT` are one type here, so a union of the two still counts as one of like types. To tell them apart would take a second type of text in every function and cast, for one needless error.
  `known_issue_a_union_of_varchar_and_text_spares_no_constant` shows it.
- **Test.** `a_false_where_spares_the_constants_of_a_union_all_of_unlike_types`, `an_unread_constant_is_spared_below_a_plain_operand_of_a_union_all`, and `judge/tests/behaviour/unreached.slt`.
