# S3062. Patients whom 6f922d06 had missed still counted as erased

**Found by** a model's test of the core.

**How it showed.** A padded patient was in the answers, left them at `remerge`, and returned when the list was withdrawn.

**Cause.** New matching applied to old lists, while old timelines and rewrites were trusted.

**Fix.** The proposer merges anew after the switch. The first entry of stored format 3 [rematches](../standing-lists.md#when-a-list-comes-to-name-other-rows), and until then such a list cannot be withdrawn.

**Test.** `padded_keys_of_6f922d06_stay_deleted_and_a_patient_whom_it_missed_is_erased` in `trefoil/tests/releases.rs`.
