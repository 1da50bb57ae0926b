# X1841 (open in part). Under dense faults a Cox model takes longer than the 120 s that the outside check allows

- **How it shows.** `scripts/promises/run --seed 184012 --minutes 8 --servers --tables`, at `9cad2026`, on eight cores that were 86% busy. A Cox model on 4,096 padded rows took 155 s, 140 of them with no party away (P35).
  Its numbers were right. With no fault it took 11 s, in another run.
- **Cause.** It met 11 faults and two changes of schema, so party 0's coordinator was replaced five times. The job has 260 tasks and a plan of 13 MB, which each successor took 5 to 10 s to make again.
  Of its three further openings, two began from nothing: after a party's death 16 s into it, and after the loss of all three catalogs. It is of [X253](X253-a-study-s-join-is-slow.md)'s kind.
- **Fix.** A plan of over 1 MiB, or one that took over 2 s, is saved among its job's scratch files, under a digest of all the planner's inputs (`jobs/saved_plans.rs`). A successor reads it: 30 ms, where planning took 2.1 s. Its threads no longer [starve](X1842-merges-starve-beside-other-programs.md).
- **Test.** `a_new_coordinator_does_not_make_a_large_plan_again` and `a_small_plan_is_kept_for_the_next_coordinator_only_if_it_took_long`.
- **Cost.** Such a query writes its plan to the store before it runs.
- **Left.** A job without checkpoints still begins again when a whole party dies. So does planning that a takeover interrupts, and that of a merge's running job. That seed has not been run again.
