# S5352. A patient column of text had none of the checks of identifiers

- **Found by** a model's test of hospitals' files.
- **How it showed.** Lists with `4100234.0`, an en dash or a space at the end exited 0, and withdrew nobody.
- **Cause.** The checks were a part of hashing.
- **Fix.** They belong to the column now, and apply to every patient and key ([the design](../identifiers.md)).
- **Test.** `a_text_is_checked_as_a_hashed_identifier_is`.
