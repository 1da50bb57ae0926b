# L3881. The replacement of a waiting batch was not checked for missing tables

**Found by** a model's test of the core.

**How it showed.** `--replaces OLD` had no file for one of OLD's tables. OLD went in between the client's last question and its offer. The command exited 0, and that table's 100 rows were erased.

**Cause.** The parties name OLD's tables only once it is in their logs. The client took their silence for a batch with no tables, and left it to them to refuse an unknown batch.

**Fix.** `check_replacement` refuses if two parties lack OLD, and says whether it still waits. Parties of a release that does not tell are treated as before.

**Test.** `a_batch_is_replaced_only_once_two_parties_have_named_its_tables` in `client/src/upload/tests.rs`.
