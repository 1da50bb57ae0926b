# W3224. Views and tables of 6f922d06 keep W2220 and W2225

**Found by** a model's test of the fixes of saved tables.

**How it shows.** An old view changes its meaning with a column's type. An old table keeps its `CURRENT_DATE` at a refresh.

**Cause.** Their notes have neither the types nor the first text.

**Fix.** The client's first query notes the present types for each old view. A change before that query is not noticed.

**Still open.** An old table's text does not tell its `CURRENT_DATE` from a date that was written out, so such a table must be made again.

**Test.** `transactions::an_earlier_release_s_view_reads_no_column_as_another_type`.
