# W563. `n>-1` was refused

**How it showed.** "the operator >- is not supported", and likewise `>=-`, `<=-` and `<>-`. PostgreSQL answers.

**Cause.** The tokenizer reads the comparison and the sign as one operator.

**Fix.** They are taken apart (`sql/src/tokens.rs`).

**Test.** `judge/tests/behaviour/slips.slt`, against PostgreSQL.

**Cost.** None.
