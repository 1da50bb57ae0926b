# S201. In self-service, a constant that every row was given hid nothing of one patient's value

**How it showed.** `SUM(COALESCE(CASE WHEN one THEN zip3 END, CASE WHEN sex <> 'U' THEN 10000 END))` gave 390231 for a patient whose `zip3` is 231. So did `10000 * indicator`, `MAX(10000)` or `SUM(10000)`
of each patient, and a constant column of an outer join.

**Cause.** Such a constant says that its row is there, so it counts as data. And S111 took only a division for a weight.

**Fix.** A value that is made of a constant, and is not that constant in every row, is a count times the constant. So a choice between it and anything that is scaled otherwise is no plain measure
(`policy/src/self_service/bounds.rs`).

**Test.** `a_constant_that_every_row_is_given_is_no_weight_beside_one_patients_value` in `judge/tests/policy/self_service.rs`, and `nor_do_they_have_fewer_below_a_constant` in `generated.rs`.

**Cost.** A mean of `COALESCE(days, CASE WHEN c THEN 30 END)` needs a steward. `COALESCE(days, 30)` does not.
