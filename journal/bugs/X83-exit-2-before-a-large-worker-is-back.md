# X83. A query exited 2, and not 3, if a new coordinator had met only small workers

- **How it showed.** A party had workers of different sizes, and its coordinator started while the large ones were away. A query with a task that needed one was refused as too large.
- **Cause.** The coordinator could not tell that from a party that has no large worker.
- **Fix.** The catalog notes the largest worker, and a new coordinator counts on it for a day after it was last there.
- **Test.** `a_new_query_is_not_refused_for_good_before_a_large_worker_is_back`.
- **Cost.** One write an hour. After a large worker has gone for good, such a query exits 3 until a coordinator starts a day later. A new or lost catalog has no note.
