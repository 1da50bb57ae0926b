# S5542. A new token key passed the lists of another enrolment

- **Found by** a model that tested the operators' tools.
- **How it showed.** A hospital enrolled again, and the network changed its key. A refresh exited 0, and the patients of a list in force were back.
- **Cause.** Only the profile that sent a batch could read its mark, and rows were not compared with the others.
- **Fix.** The nonce has the key's check value, which any enrolment can read. An older list that cannot be read passes only under the network's first key ([the design](../token-keys.md#a-list-reaches-the-rows-that-it-claims)).
- **Test.** `no_list_silently_misses_rows_whatever_becomes_of_schemas_keys_and_enrolments`.
