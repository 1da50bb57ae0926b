# K1870 (open). Beside large sorts, other queries fail for want of an audit log

- **How it shows.** In [the hour of `held-out-5`](../long-jobs-memory.md#the-whole-hour) at `e63ef87b`, at least three queries exited 3 with "the audit log cannot be written". No fault was in force. Overload should cost only waiting.
- **Cause: a guess.** The logs were not kept. All three parties shared one disk, and each gave its checkpoints 18 GiB, which is 30% of the free space. Together that leaves a tenth, so a query that writes more than its plan says can fill the disk.
- **Next.** Replay that hour with `bench/disk`, and compare each job's files with `peak_output_bytes`. `ohdsi_condition_deciles`, which then listed up to 100 million pairs and did not end, is the first suspect. It no longer lists any.
