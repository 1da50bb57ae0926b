# X4821 (open). A large merge waits for a few starved workers, while all others idle

- **Found by** [the run of a billion rows](../a-billion-rows.md#the-second-try), at 93b05b7f, on virtual machines whose hosts took up to 60% of their processors.
- **How it shows.** Of the 512 tasks of a sort's stage, half had settled after 25 s and 90% after 43. The last 12 were started again after 103 s, and then took 5 s. For the 44 s before that, the workers' links were idle in 99% of the samples.
- **Cause,** from the trace of the tasks and by reading. A task of a long job is late only after four times its stage's usual time (`LATE_FACTOR` in `scheduler/src/job/lateness.rs`). That allows for tasks which share a worker, and holds even when nearly all workers are idle.
  The rule for the last twenty-fifth of a stage waits twice as long again. The next stage is an exchange, and needs every task. The trace does not name a task's workers, so we infer from `status` and the samples that they were the starved ones.
- **What to try.** Start the rest of a stage again as soon as idle workers could take all of it. That was not tried.
- **Test.** None yet. The scheduler's simulation could have one, with a few workers at a third of the others' speed.
