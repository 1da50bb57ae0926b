# S3660. One machine confirmed for a hospital whose other machine had found a loss

- **Found by** a model's test of the operators' tools.
- **How it showed.** After a restore of all three, `batches` exited 0 where the hospital uploads, and 4 where it withdraws patients. `reopen` awaited nobody, and the patient was back.
- **Cause.** S2112's fix told the parties only of success.
- **Fix.** A listing that finds a loss takes the confirmation back. No machine can know of receipts that it lacks, so the manual says to gather them first.
- **Test.** `a_loss_that_a_second_machine_finds_takes_the_hospital_s_confirmation_back`.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
