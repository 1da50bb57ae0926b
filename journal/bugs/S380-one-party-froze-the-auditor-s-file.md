# S380. One party could keep the auditor's file from ever moving on, with no alarm

**How it showed.** A party leaves a query out of its log, and says at every audit that it is still restoring ([B300](B300-a-log-not-whole-yet-passed-for-tampering.md)). Each audit exited 3, and did not write `--heads`.
So all that was answered from then on could be lost from the other two logs unnoticed. Had the party not answered at all, the file would have been written.

**Cause.** The file was written only on exit 0.

**Fix.** It is written on exit 3 too. A chain that has an excused gap keeps its earlier end there, and a query is remembered only if two logs have it.

**Test.** `a_gap_in_one_audit_log_does_not_keep_the_auditor_from_remembering_the_others` in `trefoil/tests/breakages.rs`; `what_is_seen_beside_an_excused_gap_forgets_nothing_and_takes_no_one_party_s_word` in `client/src/audit.rs`.

**Cost.** None.
