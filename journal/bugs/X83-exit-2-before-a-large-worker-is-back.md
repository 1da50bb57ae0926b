# X83. A query exits 2, and not 3, if a new coordinator has met only small workers (open)

- **How it shows.** A party has workers of different sizes, and its coordinator starts while the large ones are away. A query with a task that needs one is refused as too large.
- **Cause.** The coordinator cannot tell that from a party that has no large worker. A record of past workers in the catalog would; it was not tried. Detached queries wait (L82).
- **Test.** `known_issue_a_new_query_is_refused_for_good_before_a_large_worker_is_back`.
