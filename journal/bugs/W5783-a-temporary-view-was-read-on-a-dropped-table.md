# W5783. A temporary view was refreshed on a table that it no longer read

- **Found by** a model that tested the new saved tables.
- **How it showed.** A temporary table was made again as a lasting one, and so was the temporary view on it. A refresh read the new view on the dropped table. 0.4.0 does the same.
- **Cause.** A source that is gone is read as it was, and so hid the one that the view reads now.
- **Fix.** Either may be meant, so the refresh is refused.
- **Test.** `refreshed_tables::a_refresh_reads_no_temporary_view_on_a_table_that_it_no_longer_reads`.
