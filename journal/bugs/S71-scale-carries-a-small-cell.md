# S71. In self-service, a scale carried one patient's value out

**How it showed.** `SUM(CASE WHEN one THEN ROUND(zip3, 22) ELSE zip3 END) / 7` had 22 digits after its point just if that patient was there. More branches would spell a value.

**Cause.** A sum has the greatest scale of its terms. That is a maximum, which self-service does not allow, and no patients were counted for it.

**Fix.** For each scale that a condition can choose, the patients who reach it are counted, and a few mask the cell (`policy/src/scales.rs`).

**Test.** `a_scale_carries_no_small_cell_out_of_self_service` in `judge/tests/policy/scales.rs`.

**Cost.** One more count of patients for a mean such as `AVG(COALESCE(charge, 0))`.

**What cannot be closed.** The mask itself tells whether any patient reaches the scale, as a withheld answer does. The same bit is left in the digits where a quotient chooses the scale,
as in `AVG(charge / 5000.0)`, or a choice between two zeros does. A mask there would hide honest means and tell as much. docs/policy.md has the argument, and
`known_issue_the_digits_of_a_mean_tell_whether_a_term_is_small` shows it.
