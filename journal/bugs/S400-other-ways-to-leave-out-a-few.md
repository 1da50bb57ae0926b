# S400. In self-service, an optional side, a union or a factor left a few patients out of a sum unchecked

**How it showed.** The sum over all patients but one was shown (P55), and the total less that is the one's value:

- after `patients LEFT JOIN (... GROUP BY patient_id HAVING ...) USING (patient_id)`, or a full join, where `HAVING`, or an `IN` on that side, drops that patient;
- after a union in which that patient has only a row with a zero or a constant;
- for `SUM(zip3 * LEAST(birth_year - 1900, 1))` or `SUM(birth_year / 1901)`, whose term is zero for that patient alone; and after `LAG`.

**Cause.** [S360](S360-a-sum-leaves-out-a-few.md) counted who adds nothing only where it had seen a condition choose the value. That was a list of the ways to do it, and had no end.

**Fix.** The list is turned round. For every aggregate, those of the group who add nothing of their own are counted, whatever the reason (`passed_over` in `policy/src/complements.rs`).
The exception is a short allow-list of plain values, in which only a stored NULL can leave anybody out (`gaps` in `lineage.rs`). `is_chosen` is gone.

To refuse all that is not plain would take self-service from analysts' queries that sum a default, a `LEAST`, or a column of an optional side. To count for plain values too would mask `AVG(charge)` wherever a few charges are missing.

A patient who still adds something of their own, from other rows or another column, is in the cell. What two such cells differ by is [subtraction](../../docs/policy.md#what-it-does-not-stop).

**Test.** `self_service_shows_no_sum_of_all_but_a_few_however_they_are_left_out` in `judge/tests/policy/generated.rs` puts 14 ways to leave patients out through joins, unions, groupings, windows and defaults.
All but one must be masked, and half must get PostgreSQL's answer. Before the fix, 62 of 140 queries failed. Also `nor_does_a_default_an_optional_side_a_union_or_a_factor` and
`a_stored_null_masks_no_plain_sum_but_takes_no_other_value_with_it` in `self_service.rs`.

`every_shown_cell_has_eleven_patients` demands that a fifth of its cells be shown, and two of its uses reached that only with cells of 22 patients in a group of 30.
It now demands that each such cell be masked, and holds the others to the same fifth, with the same queries.

**Cost.** Nothing more is refused. A cell of a value that is not plain is masked, or withholds the answer, if 1 to 10 patients of its group add nothing to it:
so `AVG(LEAST(x, 30))` if so few are over 30 in all their rows, or a mean after a left join if so few have no match.
On 200,000 generated encounters, that masks one more cell in all the answers to the analysts' queries: a mean of ratios that are capped at 1.
One missing or zero value is enough, if it is a patient's only one: so it is with `AVG(ROUND(charge))`, `AVG(GREATEST(stay, 1))`, and the mean of a stored column after a union or on the optional side of a join.
Such a cell takes its row with it under `HAVING` or `ORDER BY`, as any small cell of a row's own does. Of 84 everyday queries on 300 patients, with 2% of the amounts missing and 2% zero, 13 lost cells or rows to this fix and to S540. None got another number.

**Attacked** by somebody else, with 48 more ways to leave one patient out: see [S660](S660-a-key-leaves-out-a-few.md), [S661](S661-the-year-of-a-computed-date.md) and [S662](S662-a-chosen-value-is-added-through-a-default.md).
What is still shown is a sum in which that patient keeps a stored zero or NULL, or another value of their own. That was so at `8b0ad91`, whose policy counts a stored zero as a contribution, and a patient as in a cell if one row is.
Its code also showed a sum in which a few patients have only stored NULLs. Its text did not say whether they are outside the cell; now it says that they are not.
