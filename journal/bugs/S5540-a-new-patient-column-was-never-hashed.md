# S5540. A table that got a patient column kept its withdrawn patients

- **Found by** a model that tested the operators' tools.
- **How it showed.** Under a token key, a stored column was declared the patient. A list reported an erasure, and the table still had the patient. Corrections by that column missed their rows too.
- **Cause.** The column's stored values had never been hashed. A batch's mark named one column, that of its first table.
- **Fix.** Batches are compared table by table, by their schemas ([the design](../token-keys.md#a-list-reaches-the-rows-that-it-claims)). The list goes in, exits 2 and names the batch. Corrections and new rows of that table exit 2, and `sign` says what the change leaves unreached.
- **A list that was in force before** misses those rows too, since no party can hash them. So a query that reads such a table exits 2 and names the hospitals, until those have sent the rows again. To hold the schema back instead would keep the patient in answers just the same, and to refuse the whole snapshot would stop queries that are right.
- **Cost.** The parties cannot see that a hospital has made its tokens itself, so it has to send those rows again too.
- **Tests.** `no_query_reads_a_table_whose_rows_a_list_in_force_misses_since_it_has_got_a_patient_column`, `rows_whose_new_patient_column_was_never_hashed_are_named_until_they_are_replaced`, and `no_list_silently_misses_rows_whatever_becomes_of_schemas_keys_and_enrolments`.
