# W2110. A kept snapshot took the newest schema when a patient left

- **Found by.** A model's review of the ledger.
- **How it showed.** A count went from 25 to 75.
- **Cause.** A revision was merged under the newest schema, with its public tables.
- **Fix.** It is [merged under its own](../backups-and-rewrites.md). A revision of an earlier release stays as it was signed, until the next list replaces it.
- **Test.** `a_revised_snapshot_keeps_its_own_schema_and_public_tables` in `trefoil/tests/backup/disasters.rs`.
