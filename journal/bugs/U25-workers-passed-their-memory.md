# U25. Workers passed `--memory-mib`, and coordinators had no bound

- **Found by** models, in benchmarks and in a test of real processes.
- **How it showed.** Plain nights took a worker of 1,000 MiB to 2,045, and a mixed load one of 200 to 1,186. A coordinator took 5.2 GB in 100 uploads.
- **Causes.** Each read of the store had a thread, and 350 threads' heaps kept 500 MiB. Plans, tapes and stored inputs were not counted. Any worker took tasks of 2 GiB, several at once. The allocator rounded a plane up to twice its size, and looked at the process only every two seconds.
  A coordinator held two objects of every upload, and planned all checks at once.
- **Fix.** [One account of a worker's memory](../one-account-of-memory.md), and bounds on all uploads and checks together.
- **Tests.** `trefoil/tests/memory.rs`, `attempts_that_cross_on_full_workers_all_end_with_at_most_one_beyond_the_limit` and `large_uploads_share_the_room_and_small_ones_never_wait`.
