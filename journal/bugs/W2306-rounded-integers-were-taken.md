# W2306. Integers that a float had rounded were stored

**Found by** a model's review of hospitals' files.

**How it showed.** Thousands of patients collapsed into six, and a token lost its last digits.

**Cause.** A rule for R's exponents also matched `%g`, and `.0` was taken at any size.

**Fix.** Both need `--exact-exponents`, unless they are too small to have been rounded.

**Test.** `an_integer_that_a_float_may_have_rounded_is_refused` in `client/src/files/dialect_tests/readings.rs`.
