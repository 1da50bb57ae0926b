# L3910. A lost correction cannot go by a key whose schema is lost too

It is what remained of L3892.

**Found by** a model, while it fixed L3892.

**How it shows.** A restore loses a change of the schema, an `--update` under that schema, and then a change of the table's key. The repeated update exits 2. Given up and sent anew, it goes by the new key, and may take out fewer rows. The hospital must delete the others by the new key.

**Cause.** The parties go from the backup's schema straight to the network file's, and take no batch under the one between. The same refusal comes if the backup has no rows at all, or if the hospital has no batch under the schema and a revision's entry, which shows an older schema, misleads the bisection.

**Tried.** The client converts the values itself, but a list of the old key's columns has no form under the new key. A fix needs the parties to take a schema that their log never had, which changes the protocol.

**Fix.** [The replay is gone](../after-a-restore.md). A refresh needs no old key.

**Test.** `a_lost_update_is_made_good_although_the_schema_of_its_key_is_lost_too` in `trefoil/tests/after_a_restore.rs`.
