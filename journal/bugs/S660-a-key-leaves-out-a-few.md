# S660. In self-service, a key left a few patients out of a group unchecked

**How it showed.** `SELECT dx_group = 3 AND charge > 11, COUNT(DISTINCT patient_id) FROM encounters GROUP BY 1` gave 39 of 40 (P55), where the same condition in `WHERE` is masked ([S540](S540-a-filter-drops-rows-of-everybody.md)).
So did sums, and a key after a left join.

**Cause.** With no filter, the complement of a group was the patients of the other groups. That can be everybody, while only one patient has no row in this one.

**Fix.** A group is compared with all the table's patients whenever a patient can be in several groups (`counted` in `policy/src/counting.rs`).

**Test.** `nor_does_a_key_that_puts_some_rows_of_everybody_elsewhere` in `judge/tests/policy/self_service.rs`.

**Cost.** A grouping with no condition also counts its table's patients: 2 to 6 gates a row. The analysts' queries cost what they did. A group of all but 1 to 10 patients is masked, and the query fails if its cells decide the rows or their order.
