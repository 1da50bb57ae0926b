# C11. A true repeat was told to choose another name

**How it showed.** After a change of the schema, the same rows through a pipe, or with the new column empty, were "other rows". So were any with a new
key.

**Cause.** The files were read again under the old schema, and any error meant other rows. The batch's MAC is under the hospital's key.

**Fix.** The rows that were read are decoded from their planes, and encoded under the old schema. `enrol finish` keeps a hospital's replaced keys in
the profile that it replaces, for this MAC alone. If a key is lost, the message says that the batch is in and may be these rows.

**Test.** `a_repeat_is_known_by_its_rows_under_any_later_schema` in `trefoil/tests/uploads.rs`, and
`a_hospital_with_a_new_key_still_repeats_its_batches` in `trefoil/tests/procedures.rs`.

**Cost.** The encrypted spool of the planes is kept until the upload ends. A profile may have `earlier_keys`, which older releases refuse.
