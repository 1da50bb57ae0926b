# S3890. `reopen` did not await a hospital that had left

- **Found by** a model's test of the operators' tools.
- **How it showed.** A hospital withdrew its batch and left. All three parties were restored from earlier backups. `reopen` said "No hospital is awaited", and the 40 withdrawn rows were in the answers.
- **Cause.** `reopen` awaited only the hospitals of the present network file.
- **Fix.** It also awaits each hospital that has a live batch in the party's log. That hospital is admitted again and repeats its withdrawals, or is named in `--without-hospitals`.
- **Test.** `reopen_awaits_a_hospital_that_has_left_if_its_batches_are_back` in `trefoil/tests/rebuilds.rs`.
- **Since then** `--without-hospitals` [leaves that hospital's rows out](../after-a-restore.md), and the test counts the rows.
