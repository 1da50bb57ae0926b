# W3224. Views and tables of 6f922d06 keep W2220 and W2225

**Found by** a model's test of the fixes of saved tables.

**How it shows.** An old view changes its meaning with a column's type. An old table keeps its `CURRENT_DATE` at a refresh.

**Cause.** Their notes have neither the types nor the first text.

**Fix.** The client's first query notes the present types for each old view. A change before that query is not noticed.

**Still open.** An old table's text does not tell its `CURRENT_DATE` from a date that was written out, so such a table must be made again.

**Why no fix is possible.** With 6f922d06, one table was made with `CURRENT_DATE`, and again with that day written out. The two notes were the same to the byte, and the parties are sent only what the note has.
A refresh must move the first date and keep the second, so any rule is wrong for one of them. To refuse both would keep every such table from ever being refreshed.

**Test.** `transactions::an_earlier_release_s_view_reads_no_column_as_another_type`, and `earlier_notes::known_issue_a_refresh_leaves_the_current_date_of_an_earlier_release_s_table`.
