# B6523. A resumed client dropped its finished answer, and blamed a sound party

- **Found by** a model that checked the promises. 0.4.0 does the same.
- **How it showed.** A `query` is stopped for 20 s while its job ends. After it was resumed, most clients exited 3 with "no answer in time".
- **Cause.** The timer had expired, and fired before the sockets were read.
- **Fix.** A wait that has overslept its deadline goes on for as long again, but at most for its own length (`sleep_awake` in `wire/src/activity.rs`). That holds for every call, and for nodes too.
- **Test.** `a_process_that_was_stopped_looks_again_before_it_gives_up`, in that file.
