# S8. A small cell was shown through an inner LIMIT

**How it showed.** A small cell decided how many rows came before a public row, and only that row was shown. It spelled one patient's area.

**Cause.** A row under a `LIMIT` rested only on its own patients.

**Fix.** It rests on all the rows up to the end of the page: on the weakest in self-service, and on the largest under a study. In self-service the
last `LIMIT` does the same for cells that a join or a window has repeated, or a short page would spell their value.

**Test.** `a_small_cell_does_not_decide_which_rows_a_limit_keeps` in `judge/tests/policy/main.rs`.

**Cost.** In self-service, one small row on an inner page hides that page.
