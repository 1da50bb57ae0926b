# B6542. A few patients exactly at the cap withheld a capped sum

- **Found by** a model that tested the release's changes. 0.4.0 answers.
- **How it showed.** In self-service, `SUM(LEAST(days, 365))` was withheld with hundreds on each side, if 1 to 10 patients had exactly 365 days.
- **Cause.** The fix of [S5562](S5562-ties-padded-a-way.md) counted the ties among the contributors, but not among those who have the term. So they were a small group of their own.
- **Fix.** In self-service, a value that ties with a constant is not the patient's own (`in_extreme` in `policy/src/constants.rs`).
- **Test.** `a_few_at_the_cap_count_with_those_beyond_it` in `judge/tests/policy/weights.rs`.
