# W146. A small cell in the order of a window left its row out

**How it showed.** With suppression, `SELECT sex, RANK() OVER (ORDER BY COUNT(*) FILTER (WHERE rare)) ... GROUP BY 1` had no row for a large group with a few rare patients.

**Cause.** An answer without `ORDER BY` comes in the order of its last window, as PostgreSQL's does. The small cell then decided the row's place.

**Fix.** A statement says which columns only a window has asked to order by. Such a key is masked like any cell, before the rows are ordered, so its row stays and sorts as a NULL.
The other rows keep PostgreSQL's order.

**Test.** `the_order_of_a_window_leaves_no_row_out_and_tells_nothing` in `judge/tests/policy/approved.rs`.

**Cost.** Under a `LIMIT` or an `OFFSET` that would give another page than PostgreSQL's. With suppression, such a query is refused if the key can be masked, and is told to add an `ORDER BY`.
