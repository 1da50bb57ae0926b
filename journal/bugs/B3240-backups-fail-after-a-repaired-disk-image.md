# B3240. Backups keep failing after a party has gone back to a disk image and is repaired

**Found by** a model's test of the fixes of backups.

**How it shows.** Each exits 2 and names an audit record, until `--accept-loss` is given.

**Cause.** L3043's fix compares bytes, and a record that was copied from the others has other bytes.

**Open.** No fix was tried. It could compare what the records are about.
