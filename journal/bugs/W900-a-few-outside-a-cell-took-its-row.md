# W900. A few patients outside a large cell took its row away

**How it showed.** In self-service with suppression, `SELECT birth_year < 1951, AVG(GREATEST(birth_year, 1901)) FROM patients GROUP BY 1 ORDER BY 2` lacked one of its two large rows, with no error.
One missing value can do that to `AVG(ROUND(charge))` of a whole hospital. [S400](S400-other-ways-to-leave-out-a-few.md)'s fix made it common; with `FILTER` or `CASE` it was so before.

**Cause.** A cell is masked if few of its group's patients are outside it. That support counted as the row's own, so under `HAVING` or `ORDER BY` it left the row out, as a cell of few patients does.

**Fix.** It counts other patients than the cell's, so [W400](W400-a-small-subquery-beside-cells.md)'s rule holds for it: the query fails (exit 2) if it would decide the presence or the place of a large row.

**Test.** `in_self_service_a_few_who_are_outside_a_large_cell_do_not_take_its_row`, in `judge/tests/policy/large_rows.rs`.

**Cost.** That error. It tells that some large cell has few patients outside it, where a mask does not tell that from few inside. Asking for half of the cell has always told as much.
