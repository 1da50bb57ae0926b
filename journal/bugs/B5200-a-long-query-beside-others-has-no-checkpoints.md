# B5200 (open). Beside other queries, a query of many minutes has no checkpoints

- **Found by** a model's run at full size, on separate machines.
- **How it shows.** Beside 600 queries an hour, a sort of 46 GB had no checkpoint after 100 s, and so exited 3 when a party was cut off. A sort of 90 GB began again when a worker was lost after four minutes of work. Alone, that sort had checkpoints after its first minute, as promised.
- **Cause.** `must_checkpoint` in `scheduler/src/admission.rs` counts the minute on the job's own clock. That clock runs at an eighth of the real speed beside a more urgent job, and stands still behind a long one, which suits its other use of finding late tasks.
- **A fix** is to count the real time since the job began. Checks and merges use the same clock, and by reading a new scheduler starts it at zero.
- **Test.** `known_issue_a_query_of_minutes_beside_others_has_no_checkpoints` in the scheduler's simulation.
