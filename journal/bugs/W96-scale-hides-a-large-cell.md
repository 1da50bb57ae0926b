# W96. Under a study, a number's scale hid a large cell

**How it showed.** `SUM(x) / 7` over `AVG(CASE WHEN rare THEN 2.5 ELSE zip3 END) OVER ()` was withheld, though all 40 patients stand behind it.

**Cause.** The greatest scale of a sum is an aggregate of its own. In a window, a subquery or an inner grouping, the policy counted the patients whose scale is not zero.

**Fix.** A scale rests on the rows that its number does.

**Test.** `a_scale_hides_no_large_cell` in `judge/tests/policy/scales.rs`.
