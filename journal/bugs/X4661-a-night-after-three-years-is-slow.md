# X4661 (open in part). After three years of batches, a takeover and an erasure took minutes

- **Found by** `bench/years`, with 1,095 nights of 100 batches on etcd and S3.
- **How it showed.** A start took 127 to 247 s, and no upload went in meanwhile. An erasure of one patient took 138 s.
- **Causes.** A start listed the whole store four times, and claims and signatures waited for that. Each job of over 200 batches listed the whole store too, and a rewrite claimed its folders one after another.
  Each look at a hospital's batches searched every entry for its refresh.
- **Fix.** A party signs once its timelines and latest batches are there, and one listing runs in the background. A job lists only its own folders. `History` has indexes for the rest. [Three years](../three-years.md) has the figures.
- **Open.** A list rewrites each of its hospital's batches by itself, and lists each in the log again. A start reads all of that. An erasure takes 2.7 times as long as in few batches.
- **Tests.** `after_a_start_no_upload_waits_for_a_listing_of_the_old_batches` and its neighbour in `ledger/tests/many_batches.rs`, and `a_job_s_batches_are_looked_for_without_a_listing_of_the_others`.
  `known_issue_a_start_reads_the_whole_log_into_memory` in `store/tests/log_copies.rs` shows the open part. The new tests were not run on the old code, and none counts the writes at once or the rest of a slow listing.
