# X5582 (open). After a restore, a new key and the hospitals' answers wait for each other

- **Found by** a model that tested restores.
- **How it showed.** Since the backups, a hospital had refreshed its repeated keys away, and the schema had gained that key and moved the patient. After the restore every answer was refused, and the network stayed closed. If the schema gains a column instead, an export in the earlier shape goes in, and a second one must follow.
- **Cause.** `Ledger::admit_change` holds an answer until the move is in force, and the check of [U12](U12-a-new-key-was-not-checked.md) holds the move until the answer is in. 0.4.0 has no such check, and passes.
- **The way out.** `trefoil withdraw --batch` of the batch that repeats the key, at the price of the retained snapshots that have it. No message names that step.
- **Test.** None yet.
