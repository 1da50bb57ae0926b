# W5160. A refresh left the extract out

- **Found by** a model that tested the clients.
- **How it showed.** A table that was made under an extract got all 20 patients for 10, once its view had come to read the network.
- **Cause.** The extract was kept only if the sources of that moment read a table under it.
- **Fix.** [A table keeps its statements](../tables-as-versions.md), each with the extract that was set.
- **Test.** `refreshed_tables::a_table_that_was_made_under_an_extract_reads_no_other_patient`, and `replayed_tables`.
