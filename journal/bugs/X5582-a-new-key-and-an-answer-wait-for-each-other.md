# X5582. After a restore, a new key and the hospitals' answers waited for each other

- **Found by** a model that tested restores.
- **How it showed.** Since the backups, a hospital had refreshed its repeated keys away, and the schema had gained that key and moved the patient. After the restore every answer was refused, and the network stayed closed.
- **Cause.** `Ledger::admit_change` holds an answer until the move is in force, and the check of [U12](U12-a-new-key-was-not-checked.md) held the move until the answer was in.
- **Fix.** A new key does not wait for a hospital that can answer only by a refresh, as each party sees for itself. No query reads its rows until then. If no receipt shows a loss, `status` has the operators leave the hospital out, which erases nothing.
- **What failed.** To skip every hospital that is awaited is simpler. The model shows that it may then confirm, and keep its repeated keys. To take answers under the pending schema would need one entry for the schema and all of them.
- **Limit.** A researcher who retains a snapshot between the change and the answer keeps the repeated keys in it. No circuit assumes that a key is unique.
- **Tests.** `a_new_key_does_not_wait_for_an_answer_that_needs_its_schema`, and the model's `finds_x5582`.
