# W50: rules dropped an error

**How it showed.** `COUNT(x / 0)` gave a count, and `WHERE x / y IS NULL` an answer, where PostgreSQL fails.

**Cause.** Three rules decide `IS NULL` from the operands alone, and one drops a branch of a `CASE` that changes nothing. None asked whether the expression could fail.

**Fix.** They leave an expression that can fail alone.

**Test.** `a_row_that_the_query_takes_raises_its_error`, in `judge/tests/planner.rs`.

**Cost.** The value is computed.
