# S11. A join on a provider counted one side

**How it showed.** Under a study, a self-join on `provider_id` showed one patient's values as a cell of 60.

**Cause.** Any identifier was taken for a visit's, and its rows for those of one patient.

**Fix.** Both sides are counted unless the join is on the patient.

**Test.** `a_join_on_an_identifier_counts_both_sides` in `judge/tests/policy/declarations.rs`.

**Cost.** A join on a visit counts patients twice.
