# B3953. Self-service masks the counts of some saved ATLAS cohorts

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** Eras are numbered by a running sum of flags. Since 55d86e475 each row whose flag is zero counted as dropped from a total, so the count was masked if a few people had two entries in one era.
- **Fix.** `policy/src/conditions.rs` passes over a window's aggregate of flags if nothing reads it but the keys of a patient's own groups.
- **Test.** `episodes_are_counted_though_only_a_few_have_two_visits_in_one`.
