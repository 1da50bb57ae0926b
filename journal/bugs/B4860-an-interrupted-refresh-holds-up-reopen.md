# B4860. An interrupted refresh kept a party that was restored alone closed

- **Found by** a model's run of `scripts/promises/run --combined --orders`, with the seed 486003, on 93b05b7f.
- **How it shows.** Party 0 is restored while party 1 restarts, so it needs `reopen --others-kept-their-disks`. A hospital begins a routine `upload --refresh --opt-outs`, and is interrupted.
  `reopen` then exits 2 and names that hospital, although nothing is lost. `batches` tells the hospital to use `confirm`, which exits 3 and says to run it again. No query is answered until the hospital finishes a refresh.
  While the party is closed, the other hospitals' uploads exit 3, where hospitals.md says 2.
- **Cause.** `HospitalRecord::await_refresh` makes a refresh due as soon as one begins, and `Standing::with_losses` counts that as a loss. The client shows only the steps that two parties ask for.
- **Harm.** Time only. No row is lost, and no answer is wrong.
- **To reproduce.** Back up party 0, kill it, empty its disks, restore it, and restart it and party 1. Kill a refresh of 400,000 rows once its folder appears under party 0's `store/uploads`. Run `reopen`.
- **Fix.** A refresh that has only begun is due just if the hospitals are asked. The test is `an_answer_that_is_only_begun_stays_due_just_if_the_hospitals_are_asked`.
