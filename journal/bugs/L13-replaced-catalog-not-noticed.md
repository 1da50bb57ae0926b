# L13. A replaced catalog file was not noticed

**How it showed.** After the folder was restored, uploads were acknowledged into a deleted file, and a standby came to be in charge as well.

**Cause.** The connections kept the old file open, and the fence was in it.

**Fix.** After each read and write the path's inode is compared with the open file's. If they differ, the coordinator starts over, and so does a
standby.

**Test.** `a_file_that_is_replaced_or_deleted_is_noticed` in `store/tests/catalog_in_a_folder.rs`.

**Cost.** One `stat` for each use of the catalog.
