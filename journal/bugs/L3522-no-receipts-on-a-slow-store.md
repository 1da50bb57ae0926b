# L3522. A large result on a slow store got no receipts

- **Found by.** A model's review of the fixes of saved tables and detached results.
- **How it showed.** A result of 107 MB, at 100 Mbit/s, was lost with one party's file once its batch was withdrawn.
- **Cause.** A party reads its whole file in order to sign for it, and was given 5 s.
- **Fix.** It is given 90 s, as for a loan. A stalled store can delay a detached query's end by that long.
- **Test.** `a_result_outlasts_the_disks_of_a_party_that_is_slow_to_read_it`, in the coordinator.
