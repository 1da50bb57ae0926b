# B5404. One "503 Slow Down" failed a backup

**Found by** a model that tested real processes.

**How it showed.** `trefoil backup` exited 3 if the question about versioning got a single 503.

**Cause.** That request is made outside the library, and had no retries.

**Fix.** It is tried again for as long as the library's are.

**Test.** `the_question_about_versioning_is_asked_again_of_a_busy_server` in `store/src/s3/hedging.rs`.
