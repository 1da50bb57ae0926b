# S5541. A list by a new patient column missed superseded rows

- **Found by** a model that tested the operators' tools.
- **How it showed.** Without a token key, the patient moved to a new column and the hospital refreshed. A list reported an erasure, and a retained snapshot kept the patient.
- **Cause.** The old batch lacks the column, and a mark without a key named no column.
- **Fix.** The list goes in, exits 2, and names each stored batch that lacks its column or may have NULL there ([the design](../token-keys.md#a-list-reaches-the-rows-that-it-claims)).
- **Test.** `after_a_move_no_file_lacks_the_patient_and_no_list_claims_the_rows_that_do`.
