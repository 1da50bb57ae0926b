# S151. In self-service, a division, an addition or a mean hid whose the last digits were

**How it showed.** `SUM(COALESCE(CASE WHEN one THEN charge END, dx_group) / 1000)` and `SUM(dx_group + COALESCE(CASE WHEN one THEN charge END, 0))` were shown, and had one patient's cents.
So was a rounded sum of patients' means, of which all but one were whole.

**Cause.** S110 took a quotient or a mean to end at its eighth place or later, and a sum to end where its longest term does.

**Fix.** A value that is divided by constants is multiplied by them again, and the places of its dividend are counted too. A sum can end where any of its terms does, and a mean where its values do (`policy/src/scales.rs`).

**Test.** `no_division_addition_or_mean_hides_that_the_last_digits_are_one_patients` in `judge/tests/policy/scales.rs`.

**Cost.** One more count of patients for a sum of terms with different digits, and for a mean of means. A product in each row where a choice among such values is divided.
