# S5551. A list was compared with only 400 batches

- **Found by** a model that tested the operators' tools.
- **How it showed.** 400 nights after a change of the token key, a list reported an erasure, and a retained snapshot kept the patient.
- **Cause.** The comparison used the batches that are listed for the check of stale exports.
- **Fix.** The parties list stored batches of every schema, table and state, however old ([the design](../token-keys.md#a-list-reaches-the-rows-that-it-claims)).
- **Test.** `a_batch_is_listed_for_its_naming_however_many_have_followed_it`.
