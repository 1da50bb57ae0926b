# B11. A change of the schema at one party could not be called off

**How it showed.** That party refused to sign the old schema again, saying that batches held a column that none did.

**Cause.** `network sign` is offline, and compared with the last file and not with the data.

**Fix.** `keys.toml` remembers the schema before the last change, and a file with just that schema can be signed. If the data has followed the change
after all, the coordinators refuse to go back, as for any such file.

**Test.** `a_change_of_the_schema_that_one_party_has_taken_is_called_off` in `trefoil/tests/procedures.rs`.
