# C12. JSON repeated a key

**How it showed.** `SELECT SUM(n), SUM(id)` gave `{"sum": 112, "sum": 3}`, and readers kept one. pandas could not read the Parquet file.

**Cause.** Names were written as they were.

**Fix.** In both formats a repeated name gets a number: `sum`, `sum_2`.

**Test.** `no_format_loses_a_column_of_a_repeated_name` in `client/src/export.rs`.
