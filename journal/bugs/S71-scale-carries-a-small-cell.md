# S71. In self-service, a scale carried one patient's value out

**How it showed.** `SUM(CASE WHEN one THEN ROUND(zip3, 22) ELSE zip3 END) / 7` had 22 digits after its point just if that patient was there. More branches would spell a value.

**Cause.** A sum has the greatest scale of its terms. That is a maximum, which self-service does not allow, and no patients were counted for it.

**Fix.** For each scale that a term can have, whether a condition or a quotient chooses it, the patients who reach it are counted, and a few mask the cell
(`policy/src/scales.rs`). A first fix left out the scales of quotients, as in `AVG(charge / 5000.0)`, and of zeros, so as not to hide honest means. Those are now spared
by how they are read: a mean that is rounded to eight places or fewer shows no scale, and nothing is counted for it.

**Test.** `a_scale_carries_no_small_cell_out_of_self_service`, `the_digits_of_a_sum_or_a_mean_show_no_term_that_few_have` and
`a_rounded_mean_of_quotients_is_shown_however_small_a_term_is`, in `judge/tests/policy/scales.rs`.

**Cost.** Some more counts of patients for a mean of quotients that is not rounded, which a few small terms now mask. With S110, `AVG(charge / 7)` takes 31,000 gates a row, and 4,600 if it is rounded.
That mask tells that there are a few, as that of
`COUNT(*) ... WHERE charge >= 5000` does; docs/policy.md has always said so of masks. To refuse such means would tell nothing, but would take them from everybody.
