# W5: a quotient of a quotient

**Seen.** `ROUND(1000.0 / (1200 / 365.25), 2)` was 304.38 for 304.37. A test rewrote `365.25` to hide it (T1).

**Cause.** A quotient keeps no fewer digits than its operands have. Those of a quotient differ from row to row and were not known, so the second
division stayed exact.

**Fix.** The digits after the point are an expression (`sql/src/convert/scales.rs`). Where a division asks for those of a column, they travel
beside it through projections, unions, windows and aggregates.

**Test.** `quotients` and `scales` in `crates/judge/tests/numbers.rs`; `analysts.rs` no longer rewrites the query.

**Cost.** An average of quotients has one more aggregate, the greatest scale. A quotient with more than 110 digits after its point is an error.
