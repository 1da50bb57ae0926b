# W95. Under a study, a large group was left out by a count from below

**How it showed.** With suppression, `SELECT enc_type, MAX(n) FROM (daily counts) GROUP BY 1` had no row for 25 patients, four a day, of whom one came every day.
Nothing said that a row was missing. A window, a subquery or a grouped join did the same.

**Cause.** A row that sums up several patients keeps their number and one of them. That gives a lower bound on the patients behind many such rows, and a bound below
the least cell was taken for a small cell.

**Fix.** The parties also work out an upper bound (`policy/src/estimates.rs`). A row is left out only if that is below the least cell. If the least cell lies between
the two bounds, the query fails, and says why.

**Test.** `a_row_that_may_be_large_is_never_left_out_in_silence` and `a_row_that_is_surely_small_is_still_left_out`, in `judge/tests/policy/estimates.rs`.

**Cost.** A query whose row is in fact small can now fail where it had the other rows: three patients who each come on the same six days, for one. A few more narrow
aggregates in such queries. No plan of self-service changes.

**Still open.** A *cell* between the two bounds is masked, in a row that is shown, though it may be large (`known_issue_a_cell_that_may_be_large_is_masked`). The client counts it
among the masked cells. To fail there too would take every running total with a small beginning from a study. An exact count needs ten identifiers for each cell of each
inner row, a sort of the stored rows to find them, and ten times the inner rows to count them. That was not built.
