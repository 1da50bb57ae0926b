# T4761. The test of a fork waited for a batch that only some parties had pending

- **Found by** a model's runs of the tests on overloaded cores. It failed 1 run of 2, and then 1 of 23.
- **How it showed.** After `log resolve`, the count of pending uploads never fell to zero.
- **Cause.** A party deletes its record of a pending change a moment after the receipt. The test stopped the nodes at once, and in the one failing run of 23 two parties still had the record. No other run had any.
  Once the fork's other side was chosen, the batch was pending again at those two. It then waits an hour for its hospital, as any interrupted upload does.
- **Fix,** in the test. It waits until no catalog has that record before it stops the nodes. Its assertions are the same.
- **Test.** `a_backup_that_is_copied_over_a_newer_store_is_a_fork_that_operators_decide`.
