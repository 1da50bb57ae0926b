# S662. In self-service, a chosen value can be added to another through a default

**How it shows.** `SUM(COALESCE(CASE WHEN one THEN zip3 END, 0) + hospital_id)` is shown, though the allow-list says that a value that a condition chooses cannot be added to another (P53), and refuses `ELSE 0`.
A patient's own aggregate with a `FILTER`, or an outer join, does the same. Less `SUM(hospital_id)`, that is the one's `zip3`: no more than any [subtraction](../../docs/policy.md#what-it-does-not-stop) gives.

**Cause.** `policy/src/self_service/bounds.rs` takes a choice for a weight only if a constant is among its alternatives. A NULL is none, and `COALESCE` does not ask where its NULL comes from.

**Tried.** A mark on each `CASE` that can give NULL, which a constant in `COALESCE`, `LEAST` or `GREATEST` turns into a weight. That refused the first spelling, and neither of the others.
To mark those too would refuse `COALESCE(inpatient_total, 0) + COALESCE(outpatient_total, 0)` and days to an event or a last date, which have the same form and which the allow-list promises. The mark was not kept.

**Fix.** Each added term that a condition can leave out has a flag, which follows it to the sum (`policy/src/terms.rs`). The sum is small if 1 to 10 patients have that term.

**Test.** `no_chosen_value_of_a_few_is_added_to_another_through_a_default` in `judge/tests/policy/self_service.rs`.
