# B4786. A `LIMIT` was advised where it saved nothing

- **Found by** [a newcomer's trial](../first-hour.md#a-newcomers-trial), by a model.
- **Cause.** The notice of a large charge, and the refusals for the budget, gave one advice for every result, also for one of a single row.
- **Fix.** A result of one row gets no such advice. For any other, the message gives the rows that are paid for, and asks for a `LIMIT` far below that. Where every possible key is paid for, a slightly lower one saves nothing.
- **Tests.** `only_a_result_of_several_rows_is_advised_a_limit`, in `protocol/src/query.rs` and in `sandbox/src/planning.rs`.
