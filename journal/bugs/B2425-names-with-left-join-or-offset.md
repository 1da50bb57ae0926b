# B2425. Names are refused with `LEFT JOIN` or `OFFSET` (open in part)

**Found by** a model's review of the planner.

**How it showed.** At two million concepts, the manual's query was refused with either.

**Cause.** The look-up was then not left to the client.

**Fix.** An `OFFSET` works under a left join, and the manual says which code to group by.

**Still open.** Grouping a left join by the vocabulary's key, where all unknown codes are one group, and an `OFFSET` under an inner join, where the client would not see an unknown code among the skipped rows.

**Test.** `judge/tests/omop/names.sql`, and `known_issue_some_names_are_not_left_to_the_client`.
