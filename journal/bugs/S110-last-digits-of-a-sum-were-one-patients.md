# S110. In self-service, the last digits of a sum were one patient's value

**How it showed.** `SUM(COALESCE(CASE WHEN one THEN charge / 10000 END, dx_group))` gave 400.123456 for a charge of 1234.56. A choice between a number and its rounding
did the same, and so did the smallest quotient in `SUM(charge / 9973)`.

**Cause.** Every patient had a term, so the cell was large. But only one term had digits in those places.

**Fix.** That choice is now refused (S111). For the rest, for each place at which a term can end, the patients whose terms go beyond it are counted, unless the query rounds that place away (`policy/src/scales.rs`).

**Test.** `the_digits_of_a_sum_or_a_mean_show_no_term_that_few_have` in `judge/tests/policy/scales.rs`, and `all_digits_that_self_service_shows_have_eleven_patients`
in `generated.rs`.

**Cost.** A rounding in each row and a count of patients, for each such place. Sums of stored amounts and of whole numbers have none.
