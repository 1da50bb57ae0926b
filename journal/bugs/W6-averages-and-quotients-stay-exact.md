# W6: averages, and quotients under ROUND or a cast, differed in whole numbers

**Seen.** `SUM(ROUND(x / 3.0 * 1.5))` was 466 for 448. `HAVING AVG(x) * COUNT(*) = SUM(x)` counted 8,331 patients for 3,875.

**Cause.** A quotient was rounded only if an analysis of its uses thought that it mattered, and an average never was.

**Fix.** Every `numeric` quotient, average, variance, root, logarithm and power is rounded to PostgreSQL's scale (`operators/src/expression/numeric.rs`).
The exact quotient stands in only where the public ranges prove it equal: `ends_in_time` and `is_cut_alike` have the proofs.

**Test.** `quotients` in `crates/judge/tests/numbers.rs`, and `precision.rs`.

**Cost.** Gates a row, and rounds, at 75 million rows. The last five are budgets of `operators/tests/values/costs.rs`, which were raised by as much.

| | before | after |
| --- | --- | --- |
| the analysts' 30 queries under the policy, geometric mean | 146 | 156 |
| of those, `possession_ratio`, which has a quotient for each patient | 183; 391 | 1,085; 945 |
| `kaplan_meier`, whose planning takes 1.5 s and 650 MB for 0.3 s and 170 MB | 688; 864 | 692; 1,417 |
| `cost_by_exposure`, whose budget in `judge/tests/scans.rs` went from 240 rounds to 312 | 138; 232 | 138; 303 |
| `SUM(.. charge / 12 ..)` | 233; 76 | 5,585; 228 |
| `AVG(charge / length_of_stay)` | 2,367; 1,445 | 5,643; 1,477 |
| `AVG(length_of_stay)`, not rounded | 219; 90 | 219; 161 |
| `AVG(charge)`, not rounded | 401; 110 | 401; 172 |
| `STDDEV(length_of_stay)` | 255; 189 | 255; 506 |
