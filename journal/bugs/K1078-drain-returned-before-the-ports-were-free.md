# K1078. `drain` returned before the ports were free

**How it showed.** A start right after it failed with "Address already in use", in 4 of 12 tries under load.

**Cause.** Linux calls a process a zombie once its first thread has ended. The others still hold its files.

**Fix.** It waits for the last thread.

**Test.** `a_process_is_waited_for_until_its_last_thread_has_ended`.
