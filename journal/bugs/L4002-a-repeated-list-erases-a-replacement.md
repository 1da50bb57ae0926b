# L4002. A repeated list that had ended erased a later replacement

- **Found by** a model's test of 2fc72f49.
- **How it showed.** A patient consented again, and a replacement brought the rows. After a restore the advice put it before the ended list.
- **Cause.** The client guessed a hospital's history from local files, and replayed it.
- **Fix.** [The replay is gone](../after-a-restore.md). The list ends before the refresh that counts.
- **Test.** `a_lost_replacement_keeps_the_row_of_a_patient_who_has_consented_again` in `trefoil/tests/after_a_restore.rs`.
