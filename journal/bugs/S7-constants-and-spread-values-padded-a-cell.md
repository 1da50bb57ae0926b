# S7. Constants and spread values padded a small cell

**How it showed.** `MAX(GREATEST(CASE WHEN one THEN x END, -1))`, and one patient's value spread by `OVER ()`, a subquery or a grouped join, were
shown as cells of everybody.

**Cause.** The check for constants looked at one expression, and knew two shapes. The patients behind a window, a subquery or an inner grouping were
not counted.

**Fix.** Each column in which a constant can stand in gets a flag that travels with it (`policy/src/constants.rs`). A value that a row takes from
other patients brings their number and one of them along (`policy/src/borrowed.rs`), and those are counted for each cell that reads it.

Arithmetic that happens to be constant, such as `x - x`, still passes for data. That is the padding with decoys that docs/policy.md concedes. `MIN(x)
OVER ()` is shown under a study just where `MIN(x)` is.

**Test.** `a_constant_pads_no_cell_wherever_it_is_put_in` and `one_patients_value_is_not_spread_over_others` in `judge/tests/policy/main.rs`. In
`generated.rs`, PostgreSQL keeps the set of patients behind each value of generated queries, and every shown cell must have 11.

**Cost.** See W1. A query also fails if a cell is made of rows that each have few patients, and that name few different ones, though all together they
may be enough (see W95).
