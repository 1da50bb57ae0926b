# X3300. A process that the simulator had killed kept its locks on files

**Found by** the simulator's test `every_promise_holds_under_faults`, at seed 4.

**How it showed.** Long after the last fault, each upload waited for a minute and exited 3 with "another upload keeps ... locked".

**Cause.** Since W2014, uploads take turns by locking their work folder, and the workload killed one during its turn. Linux frees a dead
process's locks. The simulator only stopped its threads and closed its sockets, so the one real process kept the folder open and locked.
The mistake was in the simulated operating system, and the shipped program is unchanged.

**Fix.** The simulator notes which process has locked which descriptor, and frees those locks when that process ends or is killed
(`system/file_locks.rs`). That covers the clients' locks on notes and claims too. The test's limits, timing, workload, seeds and check are as before.

**Test.** `an_upload_that_is_killed_in_its_turn_holds_up_no_other` waits until an upload has the lock, checks that a pause leaves it held,
kills the upload and repeats it.
