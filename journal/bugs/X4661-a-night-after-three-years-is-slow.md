# X4661 (open). After three years of batches, a night has not been shown to end

- **Found by** `bench/years`, with 1,095 nights of 100 batches on etcd and S3, on three overloaded cores.
- **How it shows.** A night of 100 hospitals had not ended after 240 s, and a start took 247 s. The earlier program gave up after 648 s.
- **Cause,** by reading alone. Each answer to a hospital went seven times through its batches. It now goes once, which has not been timed. A takeover still reads the whole log, and lists all objects.
- **Test.** `known_issue_a_start_reads_the_whole_log_into_memory` in `store/tests/log_copies.rs` counts one cause. Only `bench/years` shows the times. [Three years](../three-years.md) has the run, and what still grows.
