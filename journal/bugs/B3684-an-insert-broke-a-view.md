# B3684. An `INSERT` made the views of its table unreadable

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** A `NUMERIC` column held numbers with one decimal place, and got some with two. Its views were then refused for a change of type.
- **Cause.** The fix of [W3222](W3222-view-changes-with-a-scale-or-a-width.md) compared the scales of saved tables and views too. The planner infers those from the present rows. No release has it.
- **Fix.** Only the scales of the schema's columns are compared. They are noted through views, as padded widths are.
- **Tests.** `postgres::a_view_outlasts_an_insert_with_more_decimal_places`, and `a_scale_is_noted_through_a_view_that_has_been_replaced`.
