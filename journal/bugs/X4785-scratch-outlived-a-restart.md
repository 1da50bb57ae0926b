# X4785 (a limit of the design). A query's scratch outlived a restart of the network

- **Found by** the hour at full size. A query that was cut off had left 18 GB, which were still there 270 s after the restart.
- **Why that is right.** A query with checkpoints may go on after an outage of 15 minutes, and a coordinator that has just started cannot tell whether its client will come back. So it deletes such files 15 minutes after its start.
  An erasure does not wait for that: `no_checkpoint_outlasts_an_erasure`.
- **Test.** No test had shown that they go at all. `scratch_that_a_start_finds_is_deleted_after_the_longest_outage` in `coordinator/src/jobs/tests` does.
