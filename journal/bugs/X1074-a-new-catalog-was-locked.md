# X1074. A coordinator stopped on a new catalog

**How it showed.** "database is locked", once in 121 starts beside its standby.

**Cause.** The change to WAL mode turns a read lock into a write lock. SQLite does not wait for that, whatever its timeout.

**Fix.** Opening is tried again for a minute.

**Test.** `a_new_file_that_another_coordinator_is_setting_up_is_waited_for`.
