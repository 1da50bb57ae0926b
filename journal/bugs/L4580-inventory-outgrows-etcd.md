# L4580. A backup's inventory outgrew etcd, and backups then erased nothing

**Found by** a model's comparison of the code with etcd's limits.

**How it showed.** With etcd's limit on a request lowered, each `trefoil backup` exited 3 before it deleted anything. With weekly lists from 100 hospitals the real limit was 67 weeks away (paper).

**Cause.** The inventory was one cell with a byte for every sharing that the log had ever had.

**Fix.** It has the lengths of runs. Their number is at most twice that of the sharings which the backup holds, whatever the log has had. The old form is written until the log has an entry of stored format 4, and both are read.
A file of over 1 GiB, such as the index with a long log, now goes to S3 in parts.

**Test.** `the_catalog_s_cell_does_not_grow_with_the_sharings_that_a_backup_has_dropped`.
