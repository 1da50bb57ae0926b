# W2311. pandas' index was stored as NULL

**Found by** a model that followed up other reviews' leads.

**How it showed.** Evenly spaced visit numbers were called a missing column.

**Cause.** pandas writes only their range, in metadata that was not read.

**Fix.** A named range is a column.

**Test.** `an_index_that_pandas_keeps_as_a_range_is_a_column` in `client/src/files/dialect_tests/readings.rs`.
