# W105. A number was replaced by an equal one with other digits

**How it showed.** A quotient had other digits than PostgreSQL's if its dividend was an outer column that the subquery's `WHERE` equates with an inner one, or the column of an inner join's `USING`. W71 had mended only the subqueries that are computed for each outer value.

**Cause.** The outer column was replaced by the inner one, scale and all. And `USING` always kept the left column, where PostgreSQL keeps the one that needs no cast.

**Fix.** The replacement keeps the outer column's scale, and is not made if that varies. `USING` keeps the `numeric` beside an integer.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** An inner join `USING` two `numeric`s with different digits is refused, since PostgreSQL's choice depends on their declared precisions. `ON` is answered.
