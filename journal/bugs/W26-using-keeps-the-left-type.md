# W26. `USING` kept the left type

**How it showed.** An integer merged with a `bigint` was summed and divided as an integer: 12 for 12.73.

**Cause.** The binder knows no types, and the converter could not tell the merged column from the left one.

**Fix.** The converter notes which merged columns need a wider type, and the query is bound again with those apart. The refusal to divide
such a column is gone.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.

**Cost.** Such a query is read twice.
