# Why the checks took half an hour

**The problem.** At e31de846 `.ci/run` took 30 minutes on 32 cores, for about 240 processor minutes: three quarters of the machine was idle. `cargo test` runs
one binary at a time, each lasts as long as its slowest test, and there were 84. One changed string in the coordinator cost 755 processor seconds, since
control code was fully optimised.

| remedy | what it gains by itself |
| --- | --- |
| the profile `quick` | that edit takes 20 processor seconds. Unoptimised futures overflow the default stacks, hence `RUST_MIN_STACK` |
| nextest | tests of different binaries overlap, and one that hangs is ended |
| constant counts of random queries | nothing on 32 cores, whose counts they are. A smaller machine used to check less |
| the aged network in a file | with a process for each test, each of 52 would have spent 85 processor seconds on making it |
| the crate `sandbox` | an edit of `plan` or `policy` no longer builds `protocol`, `node`, `scheduler` and `worker` |
| one binary of integration tests in each crate | 42 binaries in place of 89 |

With all of them, on four cores of a loaded machine, a new function in the coordinator reaches a unit test in 12 s and an end-to-end test in 11 s. One in `plan` reaches
a test of the judge in 32 s. Each was timed once.

**Wrong guesses.** Fixed sleeps were no cause: the longest is 15 s. Incremental caches were thought small, and are 3.4 GB for all tests.

**Left as it is.** `protocol` still depends on `operators`, and so on `sql`, for the layout of a result. The judge starts a PostgreSQL for each test.
