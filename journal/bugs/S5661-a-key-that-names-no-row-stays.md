# S5661 (open). A key that names no stored row outlasts its patient's erasure

**Found by** a model, while it fixed [S5300](S5300-keys-of-an-erased-patient-stayed.md).

**How it shows.** A hospital deletes a patient's row by its key, and withdraws the batch that had the row. Or it sends the deletion after the patient was erased. The key then stays in the shares until the hospital refreshes.

**Cause.** Nothing that is stored links that key to the patient. Take two histories that differ only in whose row the withdrawn batch had: the stores are alike, and in one the entry must go on applying to a replacement. [The design](../erasing-keys.md) has the options.

**Test.** `known_issue_a_key_stays_if_its_row_is_no_longer_stored` in `ingest/tests/timeline/erasing.rs`.
