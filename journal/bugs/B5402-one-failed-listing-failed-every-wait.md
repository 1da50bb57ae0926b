# B5402. One failed listing failed every later `--wait`

**Found by** a model that tested real processes.

**How it showed.** After one page was cut short, all hospitals' `--wait` exited 3 with that error, on a store whose listing takes over 15 s.

**Cause.** One failure stood for all readings, until a caller collected a success. Each caller gave up before that.

**Fix.** A failure stands only for its own reading, and only while somebody asks for that. The search for an erasure is tried twice before it fails.

**Test.** `a_failure_stands_only_for_whoever_keeps_asking_for_that_reading` in `coordinator/src/ledger/running.rs`.
