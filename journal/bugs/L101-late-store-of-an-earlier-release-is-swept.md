# L101. An earlier release's stores were swept if they were mounted late

**How it showed.** All three coordinators ran on empty catalogs and stores. The real stores, as 8b0ad91 had left them, were then put in place. The count stayed 0, an empty entry was made, and every acknowledged batch was deleted.

**Cause.** A running coordinator looked only for the note of the newest receipt, which that release did not write.

**Fix.** A sweep that meets a folder which the log lacks, and which may have been signed for, first looks at the names of all entries in the store. Those that the log lacks are strays, and it is rebuilt from them.

**Test.** `an_earlier_release_s_store_that_is_mounted_late_is_not_swept` in `coordinator/src/ledger/tests/log/lost_logs.rs`.

**Cost.** One more listing in such a sweep.
