# B4300. An order by a narrow column made joins on it and on a wide one cost three times as much

- **Found by** counting the workload with an order by `hospital_id`.
- **How it showed.** `drug_ordered_in_admission`, which joins on the hospital and the encounter, went from 137 gates a row to 417. Its answer was the same.
- **Cause.** Of the columns that had an order, the plan took the first. It then had to tell the encounters apart in the hospital's order, which it could not, and fell back on a sort.
- **Fix.** Folds, windows and equality keys take the widest column that has an order.
- **Test.** `an_order_by_a_narrow_column_makes_no_join_on_a_wide_one_dearer`.
