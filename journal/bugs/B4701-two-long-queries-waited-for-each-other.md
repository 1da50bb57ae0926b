# B4701. Two long queries could wait for each other

- **Found by** a model's simulation of the busiest hour, with the real plans of `workload/held-out-8`.
- **How it showed.** A query with little work left had no task running, and the smaller ones behind it had one each. With a trial rule for the lane, that lasted 90 s. With the rules as they were, two sorts of 18 and 11 s took 52 s together.
- **Cause.** Processors went by the work left, and room for outputs by the whole size. So the larger query waited for room that was promised to the smaller one, and meanwhile kept the memory for its own next tasks from that one.
- **Fix.** Long jobs stand in one line for both. A job that waits for room keeps no memory from others, which also covers a researcher's turn out of order. See [who goes first](../who-goes-first.md).
- **Test.** `two_long_queries_that_lack_room_for_both_never_wait_for_each_other`.
