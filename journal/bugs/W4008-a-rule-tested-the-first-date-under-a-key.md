# W4008. A console rule tested only the first date, if the table's key was the patient

- **Found by** a model's test of the fix of W3900, on running nodes.
- **How it showed.** "Any in shots, on day -365 to -1" kept 20 patients of 60.
- **Cause.** Rows may share a `trefoil: key`. Even a primary key holds only among one hospital's rows.
- **Fix.** The rule is always an `EXISTS`, and the other form is deleted.
- **Test.** `any_row_meets_a_window_whatever_the_table_s_key`.
