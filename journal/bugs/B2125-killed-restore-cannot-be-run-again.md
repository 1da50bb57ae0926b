# B2125. A killed restore could not be run again, or its late write stopped the party

**Found by** a model's review of backups.

**How it showed.** Killed at its last request, a restore then asked for empty disks. Killed at its first, its mark arrived after the second run, and shut the coordinator out.

**Cause.** Only the absence of a mark said that a restore had ended.

**Fix.** A mark `restored-` voids the mark `restoring-`. A rerun then succeeds and writes nothing, until a node has marked the store `resumed`.

**Test.** `a_finished_restore_outlasts_a_late_mark_and_can_be_run_again_until_a_node_starts` in `trefoil/tests/backup/reruns.rs`.
