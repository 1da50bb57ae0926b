# W1161: `GROUP BY ALL` lost a row

**How it showed.** `SELECT 'asthma', COUNT(*) ... GROUP BY ALL` gave no row where nothing matched. DuckDB, whose clause it is, gives a row with 0.

**Cause.** The binder left the clause to DataFusion, which takes every output without an aggregate for a key.

**Fix.** The binder writes the keys out: the outputs that read a column of their own SELECT, and have no aggregate or window.
The cases were compared with DuckDB.

**Test.** `judge/tests/behaviour/misread.slt`.
