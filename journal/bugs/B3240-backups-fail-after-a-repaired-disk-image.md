# B3240. Backups keep failing after a party has gone back to a disk image and is repaired

**Found by** a model's test of the fixes of backups.

**How it shows.** Each exits 2 and names an audit record, until `--accept-loss` is given.

**Cause.** L3043's fix compares bytes, and a record that was copied from the others has other bytes.

**Fix.** Where bytes differ, in the catalog or in a full page of the archive, both logs are read. Each query of the old one must be in the new one, and have come as far: asked, planned, stored, released or answered.

**Test.** `backups_go_on_once_the_audit_log_is_repaired` in `trefoil/tests/backup/reruns.rs`.
