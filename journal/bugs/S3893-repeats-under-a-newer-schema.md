# S3893, L3892. A lost change was repeated under a newer schema than its own

**Found by** a model's test of the operator's tools.

**How it showed.** A restore lost a change, and a later change of the schema, which the parties then made again at once.
After `CHAR` to `VARCHAR`, a padded list of patients exited 0 and matched nobody (S3893). After a change of the key, the printed `--update` exited 2 with the same file (L3892).

**Cause.** The files were read and sent under the newest schema. Only the comparison with the receipt used the old one.

**Fix.** A lost batch is read and sent under its receipt's schema, if the log has rows under that (`as_first_sent`). The client looks among its hospital's batches, and then bisects the snapshots.
The parties take no schema that was itself lost. The client then drops the padding of former `CHAR` columns, as their conversion did (`without_padding_of`). It knows the batch by either form. That cannot bring back an old key: see L3910.

**Tests.** `receipts::a_lost_list_names_the_same_patients_after_a_change_of_their_type` and `receipts::a_lost_update_goes_by_the_key_that_it_had`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
