# W3061. A merge anew trimmed keys that 6f922d06 had left padded

**Found by** a model's test of the core.

**How it showed.** Deleted rows returned, and updated ones counted twice, if their key had become a `VARCHAR(n)` before the upgrade.

**Cause.** The fix of W2009 trimmed every raw `CHAR(n)` batch, but the later deletions had been padded to match.

**Fix.** The schema's record counts the changes that have trimmed a column. Old records have none, and such a change now needs stored format 3.

**Test.** `padded_keys_of_6f922d06_stay_deleted_and_a_patient_whom_it_missed_is_erased` in `trefoil/tests/releases.rs`.
