# W5151. `REFRESH TABLE` forgot a `DELETE`

- **Found by** a model that tested the clients.
- **How it showed.** After a code list had grown, a refreshed table had the code that had been deleted from it.
- **Cause.** A `DELETE` whose outcome the earlier sources decided left no trace in the table's text.
- **Fix.** [A table keeps its statements](../tables-as-versions.md), and a refresh decides each `DELETE` again, also on another day.
- **Test.** `refreshed_tables::a_refresh_repeats_a_deletion_that_its_earlier_sources_or_its_day_decided`, and `replayed_tables`.
