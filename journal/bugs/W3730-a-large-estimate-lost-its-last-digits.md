# W3730. A large estimate lost its last digits

**Found by** a model's review of the test against R.

**How it showed.** For an outcome of 9 billion and a few cents, `trefoil fit` printed an intercept whose last three digits were noise, of about a thousandth of a standard error.
At 9 * 10^14 it was off by 124 standard errors, and its interval had no width.

**Cause.** The client rounded the estimate, and made its interval, in doubles. The tests read the table before that step. The circuit also divided the outcome's least value by its unit to only 60 bits.

**Fix.** The client keeps the estimate a decimal. The division has as many bits as an estimate. Parquet still holds doubles.

**Test.** `a_large_intercept_keeps_its_last_digits`. The linear models of `a_thousand_models_of_odd_tables_equal_r_or_fail` are now read as they are printed, and compared with exact fractions.

**Cost.** One longer product, in a single row.
